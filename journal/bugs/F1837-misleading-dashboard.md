# F1837: the dashboard showed false states

**Found by** an independent, model-run test of the dashboard in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A version was "no longer contained" after 0% of it was subtracted. `status` said so too. | Any inverse counted as whole. | A turn's page has `remaining_percent`, and only 0 counts as undone. |
| A deferred account saw position 1 and no wait, while 49 turns went first. | A position counts only the tickets that exist now. | Replies carry the deferral, and the wait names its remaining time or turns. |
| A retracted undo was listed as in force, and a revert named nothing that it discarded. | Each entry was described alone. | The list marks discarded undos and versions. |
| At version 216, the newest quality was of version 96. | An evaluation yielded to every audit. | It waits only for earlier audits. A newer version inherits its queue time, or a long backlog would restart the wait forever. |
| A closed network was "Stalled" and advertised rewards. Used-up hourly sponsorships were offered. | The page did not read those states. | It does. |
| The badge was "Live" for 6 s without a majority. | It waited for the replicas' timeouts. | It counts the reachable replicas. |
| "No turn yet" beside 57 turns; a sponsored deposit among "Vouchers"; the focus fell to the body. | Labels, and a removed link. | Other labels, and the section's heading takes the focus. |

**Cost.** Replies have new fields. A saturated validator now spends one evaluation on every 16 versions, as an idle one did.

**Tests.** `dashboard/test_true_states.py`, `scheduling/test_evaluation_order.py`, `scheduling/test_waiting.py`.
