# F1731: Ctrl-C at the prompt of `--reset-selection` selected everything

**Found by** an independent, model-run test of the contributor's client. The service restarted, and its next accepted turn had only photos that had
been excluded.

**Cause.** The empty selection was saved before the prompt, and an empty selection means that the user was never asked.

**Fix.** A reset and `--include` stay in memory until the answer, and are saved with it in one write. `--exclude` is saved first and survives an
interruption, because rolling it back would restart the service on the files that the user has just named.

**Cost.** None.

**Test.** `test_interrupted_reset_changes_nothing` in `tests/contributor/test_lasting_decisions.py`, and `test_selection_model.py`.
