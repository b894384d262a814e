# F1523: gates moved to another validator after a refusal

**Found by** reading the validators' logs of a timed run of the target workload.

**How it showed.** Between turns 91 and 130, gates changed their validator three times, each time directly after a refusal. The new
validator had not evaluated the parent and began to compute gradients, and the audits moved as well.

**Cause.** After a verdict, the validator evaluated the next sample for about a second before it polled. After a refusal, the next
submission can arrive at once, and a gate is reserved for only 250 ms.

**Fix.** The validator polls while it evaluates that sample.

**Test.** `tests/validator/test_polling.py`.
