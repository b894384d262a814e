# F1834: a corrected label silently reverted

**Found by** an independent, model-run test of the contributor's client, and one of the review page. After a photo manager wrote a rating, 60
relabelled photos were trained on with their directory's class. A stale tab overwrote a label, and sorted photos were offered as unlabelled.

**Cause.** A label was tied to a path, a size and a modification time. The server did not distinguish a confirmed suggestion from a label.

**Fix.** A label stores its photo's id. Before each load, files with a labelled path or size are hashed, and receive the label. A label covers the
photo's copies. A suggestion replaces no label. Unconfirmed and ambiguous photos are offered with their directory's class. A photo that is both moved
and retagged between two loads is not found.

**Cost.** One more scan before each load.

**Test.** `test_label_follows_its_photo` and the two tests after it in `tests/contributor/test_lasting_decisions.py`.
