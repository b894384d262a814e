# F852: a rollback of a single replica's whole directory can repeat a payment

**Found by** reasoning in the journal, and reproduced on a real replica by a model-run audit of the suspected bugs.

**Symptom.** Batch 1 paid 777 credits. The replica's directory returned to an earlier copy, and nobody ran `network accept-restore`. After a withdrawal of 6, a second
operator directory exported a batch 1 of 783.

**Cause.** The write counter is rolled back with the log. This is the remainder of [F14](F14-accepted-rollback.md).

**Why no fix seemed possible.** The replica and that directory have exactly the files of a history in which batch 1 was never exported, and in which the export must succeed.
A directory that saw a lost entry refuses, and so does an output path with the batch ([F480](F480-output-of-lost-batch.md)).

**Fix.** That argument assumed that the command has no other input. Every export now [subtracts the payment system's rows](../payout-export.md#one-rule-without-state),
so the rollback need not be detected. The second directory pays 6.

**Test.** `tests/end_to_end/test_payouts.py::test_unreported_rollback_repeats_no_payment`.
