# F481: a restore by root left the ledger without a leader

**Found by** an independent, model-run test of the operator's tools (the reproduction `restore_by_root_keeps_write_counter`).

**How it showed.** The replicas ran as their own user, and root restored a backup on all three, without a reboot. Each reported
lost entries, nobody led, and the status advised the restore that had just been done.

**Cause.** `backup restore` cleared the write counter of its own user. The service's counter survived, and contradicted the log.

**Fix.** The restore leaves `data/restored`. The next start clears its own counter, and removes that file. This also covers a
directory that was restored on another machine.

**Rejected.** Ignoring the counter for a log without write ids: a restored log that later loses its write-ahead log looks the same,
and there the counter is right. An accepted `LogLoss` would also let the replica abandon blobs.

**Cost.** One empty file until the next start.

**Test.** `tests/end_to_end/test_restore_by_other_user.py`.
