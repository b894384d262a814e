# F1735: an exclusion missed a running turn

**Found by** an independent, model-run test of the contributor's client. A turn published an excluded album's newer photos. `service install --exclude
Kids` waited while the old process submitted those photos.

**Cause.** The check compared only the ids of the page's old listing, and ignored patterns and files. The installation stopped the service first, and
an orderly stop delivers the result.

**Fix.** Each upload and submission, also of a saved result, requires that a new load would yield all of its examples ([the
design](../data-selection.md)). The check repeats during retries, and cancels the transfer. The installation stores its selection before it stops the
service, so a mistyped pattern no longer uninstalls it either (part of F1790). Bytes that a replica has received before an exclusion were allowed when they
were sent. It never serves them, and deletes them after the withdrawal, as `tests/contributor/test_withdrawn_upload.py` shows.

**Cost.** 0.14 s for each upload and submission of 2,000 photos among 20,000, and 6.2 s for a saved result. Deleting one of a turn's files withdraws
that turn.

**Test.** `test_upload_follows_current_decisions_and_files` and `test_exclusion_ends_the_retries_of_an_upload` in
`tests/contributor/test_lasting_decisions.py`, and `test_selection_commands.py`.
