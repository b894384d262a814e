# F504: the documented upgrade replaced the files of running replicas

**Found by** an independent, model-run attempt to break the fix of [F501](F501-unchanged-version-number.md) (the reproduction `install_breaks_running_replicas`).

**How it showed.** After the install, a replica of 6b06b76 lost its rebuild child and started the new one. It exited on that child's first heartbeat. Nothing was lost.

**Cause.** The manual installed before it restarted. Child processes and late imports then come from the new release.

**Fix.** The procedure stops a machine's services before the install.

**Rejected.** Sending heartbeats only on request would keep this one pair of releases working, and no late import.

**Cost.** Each machine is down during its install.

**Test.** `tests/releases/test_upgrade_steps.py` requires the order stop, install, start in each documented upgrade, and fails on the earlier documents. It runs no process.
The reproduction follows the old procedure, and would still fail. The new one was followed on live networks ([F683](F683-upgrade-omits-operator-machine.md)).
