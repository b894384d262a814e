# F1749: deleted and private photos were trained on

**Found by** a reading of the journal and the known issues. A split export, a deletion during the turn, and names such as `Private stuff` and
`mypassport.jpg` were all missed.

**Cause.** A sidecar applied only to its own directory. Files were checked only at the start of a turn. Names matched only as whole words.

**Fix.** For contributors, a sidecar applies to every directory of the same name in `DATA`. The check of F1735 covers deletions. Terms may follow
"my", and the list has more phrases. "Private" alone as a word was rejected, because it matches `Private beach`. No list of names is complete, and no
real export was tested.

**Cost.** None measured. An operator's secret data is selected as before.

**Test.** `test_sidecar_applies_to_another_part_of_a_split_export` in `tests/contributor/test_lasting_decisions.py`, and
`test_private_names_are_skipped_for_contributors_only`.
