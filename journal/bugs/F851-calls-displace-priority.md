# F851: called accounts displaced the holder's priority

**Found by** a model-run audit of the suspected bugs (promise S20). It is the remainder of [F27](F27-successors-block-upload.md).

**Symptom.** A real replica had room for 500 connections, and 100 idle accounts were called. When the table filled, it evicted the holder's connection, which had
proved its turn 1.5 s earlier. With 20 called accounts it did not. By reading, a download in progress on that connection would also be paced.

**Cause.** The 49 most recently active accounts had priority. That covers every turn and 2K + 1 calls, but skipped calls continue, and since [F26](F26-idle-calls.md) their number has no limit.

**Fix.** The main process drops the least recently active account without a turn. The same case then kept the connection.

**Rejected.** Priority for every called account: hundreds of unpaced downloads could fill the link that consensus needs.

**Cost.** Up to 17 lookups of a pending turn for each displacement. Called accounts still displace each other. Workers have no ledger, and keep the old rule,
but they get no connection that claims turn traffic, as the stock client's do.

**Test.** `tests/replica/serving/test_quota_routes.py::test_holder_keeps_priority_beside_any_number_of_calls` fails without the fix.
