# F936: an outage after a promotion made the holder send her smallest segment

**Found by** an independent, model-run test of the core (promises T13 and K6).

**How it showed.** The only replica was killed 80 ms after an acceptance, and restarted 3 s later. After 3 of 32 restarts, the holder sent 4 kB instead of 27 kB. The gate refused that as `no_benefit`, and she paid 10, although ledger time had 4.4 s left.

**Cause.** The client's estimate of ledger time runs on during an outage, while ledger time stands still. If the head's download ended before the next poll reply, the estimate was past the deadline. It then chose the fewest steps and bytes.

**Fix.** The estimate is stale if the last reply is older than a poll interval or an eighth of the slack, either at the first step on the head or once the estimate passes the middle of the slack. The holder then sends an immediate poll, and does not end her training before a reply. The estimate's other uses decide nothing in a turn: the displayed progress, and when a settlement is read again. Withdrawals already needed a reply.

**What failed.** With this fix alone, none of 23 promoted turns was small, but 5 of 131 others were, and two paid. That led to [F937](F937-outage-during-probe.md). With both fixes, none of 174 turns was small, over 27 restarts.

**Cost.** Two more polls after a slow download or in a late turn. If her own link is down then, the holder encodes only once it is back.

**Tests.** `tests/contributor/test_stale_time.py`. 2,000 seeds of the deterministic simulator passed.

**Superseded.** Without fees, this code and its tests were [deleted](../contributor-under-slots.md).

**Removed tests.** Commit c3b9c73a ("Load changed data once in a turn, and probe the uplink once") removed `test_stale_time.py`.
