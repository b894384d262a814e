# F683: the changelog's upgrade from 0.2.0 left rules version 2 active

**Found by** a developer who followed the changelog on live networks, with one virtual environment for each machine.

**How it showed.** Step 4 printed "Rules version 2 is already active" and exited with 0. `network status` exited with 0 too. The network kept every bug that rules version 3 fixes.

**Cause.** The steps installed the release only on the machines of replicas and validators. `activate-rules` activates the version of the command's own release.

**Fix.** Both lists name the operator's own machine, and step 4 names the expected output. With that, networks of 4cd41ba and of 6b06b76, each with the manual's custom task and with
photos, paid turns under rules version 3. The released command cannot be changed.

**Cost.** None.

**Test.** `tests/releases/test_upgrade_steps.py`, which reads the documents.
