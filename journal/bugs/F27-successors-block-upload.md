# F27: successors blocked the holder's upload

**Found by** an independent, model-run test of the HTTP layer (promise S15).

**How it showed.** Eight successors each started eight chunks and withheld the last byte. The stock holder could not upload, and paid a fee of 100.

**Cause.** All turns shared 64 slots for buffered chunks, and the sender decides how long a slot is held.
Priority connections had the same mistake: the table kept 16 accounts, and a deep pipeline has up to 49 with a turn or a call,
so their polls could evict the holder's priority.

**Fix.** The total does not apply to the holder's turn. It still applies to successors, because waiving it for every turn
would let them buffer 128 MiB. The priority table has room for every turn and call.

**Cost.** Up to 8 MiB more for each holder whose chunks are in progress.

**Tests.** `test_exhausted_upload_chunks_spare_the_holder` in `tests/replica/serving/test_quota_routes.py`, and
`test_holder_keeps_priority_beside_all_successors_and_calls` in `test_connections.py` beside it.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_exhausted_upload_chunks_spare_the_holder`, `test_holder_keeps_priority_beside_all_successors_and_calls`.
`replica/serving/test_quota_routes.py::test_exhausted_upload_chunks_leave_one_for_each_turn` and
`::test_holder_keeps_priority_beside_any_number_of_calls` cover it now.
