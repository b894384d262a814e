# F1732: a declined or unconfirmed directory was trained on

**Found by** an independent, model-run test of the contributor's client. After the answer "n", 120 labelled photos were published. With a pending
turn, the question was never asked.

**Cause.** A label exempted its path from the confirmation, even for another photo. The question was part of the indexing, which a pending turn omits.

**Fix.** Declined directories are stored, and override labels. A label exempts only its own photo. The question precedes every turn, and a submitted
turn no longer omits the list of skipped files.

**Cost.** The question can outlast the lease of a resumed turn, which then expires at no cost. A turn that resumes in training still prints no list of
skipped files.

**Test.** `test_declined_directory_overrides_its_labels` in `tests/contributor/test_lasting_decisions.py`, and
`test_pending_turn_does_not_omit_the_question`.
