# F1767: with a long challenge window, ordinary reads deposed leaders

**Found by** an independent, model-run stress test.

**Symptom.** With a window of a day, 14,000 turns are open. `/v1/status` had 12.7 MB and took over a second in the consensus loop. One validator and
two contributors caused 8 to 11 elections a minute.

**Cause.** The status, the overview, each statement, the metrics, `close` and `mirror archive` loaded every open turn. Above 4,096 the cache is
emptied after each step, so each was decoded again.

**Fix.** The status lists the earliest open turns, the unaudited ones and the newest 128, and counts the rest. The state keeps each account's locked
deposits and the ids of deferred turns. The archive's limit needs only the turns that began before the oldest one submitted, since no turn has a
parent below the head of its start. Clients read their own turns from their statement and page.

**Cost.** `open_turns` is incomplete above 128 turns, which `unlisted_turn_count` shows. A client of 0.4.0 whose only open turn is unlisted and whose
credits are locked gets `insufficient_funds` instead of waiting. The first start replays the log, because the state has new fields.

**Test.** `tests/ledger/test_bounded_reads.py`.
