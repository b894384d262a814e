# F440: a long challenge window slowed the chain

**Found by** an independent, model-run test of the ledger, once. A developer reproduced it on a real replica with a scripted holder and validator, and a window of one day.

**Cause.** Each step of the leader read every open turn, about ten times: for payments, refusals, the audit backlog, the jobs and the rules version.

**Fix.** The state keeps the open turns without an audit, and the window ends in sorted order. The rules read those, and give the same events.

| Open turns | Versions a second, before | After | Share of a core while idle, before | After |
|---|---|---|---|---|
| 445 | 11.3 | 10.5 | 17% | 7% |
| 4,005 | 2.4 | 13.3 | 55% | 10% |

Each column is one run on a shared machine.

**Cost.** Two fields of the state. `GET /v1/status` still lists every open turn, and a client needed 0.5 s for 4,005.

**Test.** `tests/ledger/test_long_windows.py`, whose first test fails without the fix.
