# F2235: the steps of a recovery omitted two cases

**Found by** an independent, model-run test that followed the manual.

**Symptom.** One surviving disk with a damaged blob of an accepted version blocked the recovery from an intact backup, and no printed remedy worked. After a complete recovery,
a closed network ran again, a reverted version was the head, and a revoked link gave deposits.

**Cause.** The newest log wins, also if it can never vote. The list of commands to repeat looked complete, and followed the start of the validators.

**Fix.** The remedy and the manual name the step that the test had verified: move that `data/` aside. The manual and `accept-restore` ask for every lost command, before the validators start.

**Test.** None: only text changed.
