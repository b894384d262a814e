# F1970: deleting an earlier DATA directory hung every later turn

**Found by** an independent, model-run test of the fixes of F1735 and F1737, which had introduced it.

**How it showed.** A user had once confirmed `Old`, and deleted it while `contribute Pictures` ran. Each later turn trained, never uploaded, and expired.
Two Ctrl-C did not end the process.

**Cause.** `TurnExampleCheck` cached the selection by the stamps of the decision files. A selection also depends on which other directories exist, and on
the targets of links. The cached one never equalled a fresh one again, so the check reloaded `DATA` without end.
The same cache let an upload pass after a link's new target had brought other confirmations.

**Fix.** The check has no cache. `Worker.read_selection` keeps its own, because its callers read only the excluded ids, which the decision files determine.

**Cost.** Each check parses the decision files two or three times. Not measured.

**Tests.** The first two of `tests/contributor/test_other_data_paths.py`.
