# F826: removing a text file during a reload ended `contribute`

**Found by** an independent, model-run test of changes to `DATA`.

**How it showed.** A user deleted four of 1,000 text files a second while her device was called. The first deletion started a reload, and a later one ended the process with `cannot read ... No such file or directory`.

**Cause.** The loader scans all files, and then reads each one. Any error of a load was final.

**Fix.** The text loader skips a file that has vanished. For every task, a failed load is tried up to three times while the files have changed since its start, which covers a file that was being saved.
The case now ends with an accepted turn, after 240 deletions.

**Cost.** Invalid data that also keeps changing is loaded three times before its error. A custom task whose files vanish during three loads in a row still ends the run.

**Tests.** In `tests/contributor/test_changes_during_loading.py`, the tests of the removed text file and of the repeated load fail without the fix.
