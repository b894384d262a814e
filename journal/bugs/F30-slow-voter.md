# F30: a majority with one slow disk never elected a leader

**Found by** an independent, model-run test of consensus and disks, with the reproduction `slow_disk_voter_prevents_election`.

**Symptom.** Two connected replicas of three, one with an fsync of 1.5 s, went through 58 terms in 60 s without a leader.

**Cause.** The slow voter granted pre-votes while it was storing its vote. So the candidate entered a new term at each
timeout, and each term discarded the vote that was being stored.

**Fix.** A replica refuses pre-votes while it stores a vote, so the term advances only when a quorum has finished storing.
And a candidate keeps requesting and counting the term's votes after its timeout, beside the next round of pre-votes. A
longer election is safe, because no rule of safety depends on a timer, and an append ends it before the log can change.

**Rejected.** Refusing pre-votes alone: the candidate has discarded its election when the vote arrives. A capped backoff of
the election timeout: the bug returns for a disk that is slower than the cap, and other elections get slower.

**Cost.** A pre-vote can wait for one write. A candidate without a quorum sends two requests per heartbeat instead of one.

**Tests.** `tests/consensus/test_disk_delays.py` requires a leader in the first term, with writes of up to 3 s and up to 60 s.
See also the [schedule](../fault-schedules.md) `slow_disk`.
