# F1911: `--exclude Kids` depended on the working directory

**Found by** an independent, model-run test of the clients (promise K5).

**How it showed.** In `Pictures/airplane`, the pattern became `./airplane/Kids`. An accepted turn trained on the three other `Kids`.

**Cause.** Any pattern that existed in the working directory, and not at the top of `DATA`, was taken for a path that the shell had completed.

**Fix.** Inside `DATA`, only `./`, `../` or an absolute path anchors a pattern. Outside, so does a path that leads into `DATA`.
A path that exists from both the working directory and the top of `DATA` is refused, with both meanings.

**Cost.** That error is new. A pattern that 0.4.0 stored with an anchor stays so, and each command prints it.

**Tests.** The last two of `tests/contributor/test_relocated_data.py`.
