# F41: the checkpoint's fsync blocked the heartbeats

**Found by** a suspicion in the journal, confirmed by an independent, model-run test of the record of clients' requests.

**Symptom.** One fsync of `index.json` that took 5 s cost the lease and a fee.

**Cause.** The event loop wrote the file.

**Fix.** A thread writes it. That alone is not enough, because the next poll waits for the reply, and the reply for the disk. So while a write is in progress, the
poll is repeated as a heartbeat whose reply no caller sees. After the write, a response is compared with the client's index again, since a newer one may have passed it.

`device.json` had the same defect, at every 4,096th poll. A process now reserves 2^30 sequence numbers at its first poll. The files of replaced replicas are
still written by the event loop, once for each replacement.

**Rejected.** Returning the reply before the fsync. A crash could then let the client accept an older version than it has shown.

**Cost.** One thread switch for each new ledger index. A disk that stays slow until the deadline is still the contributor's own failure.

**Test.** `client/test_slow_paths.py::test_heartbeats_continue_while_a_reply_waits_for_its_checkpoint`, which fails without the fix.
