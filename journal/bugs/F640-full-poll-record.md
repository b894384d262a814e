# F640: unknown keys could fill the record of cut-off polls

**Found by** a model-run review of the fix of [F273](F273-late-minority-partition.md), by reading. A developer reproduced it on real replicas.

**Symptom.** 1,024 new keys polled a follower that was cut off. A holder who had registered during the partition then polled it too, and her fee was never returned.

**Cause.** The follower cannot tell a key without an account from an account that registered after its last entry. It recorded 1,024 accounts, and then only known ones.

**Fix.** The follower notes the overflow, with the id of the next turn. Once it has caught up, it requests a refund for every unsubmitted turn of an account that had no turn before that one.

**Rejected.** A quota for each address fails behind a NAT, or with many IPv6 networks. Requiring a priority token would exclude released clients, whose polls have none.

**Cost.** A flood during a partition also waives the fees of newcomers who really dropped out. It gains nothing for its own accounts, each of which could have polled instead.

**Test.** `tests/end_to_end/test_cut_off_follower.py::test_fee_returns_after_unknown_keys_have_filled_the_record` fails without the fix. An earlier account's dropout still pays in it.

**Removed tests.** Commit d3444513 ("Port the server tests to slots, and test competing members") removed
`test_fee_returns_after_unknown_keys_have_filled_the_record`.
