# F1719: a concurrent `network link` undid `--sponsor 0`

**Found by** an independent, model-run check of the clients' record.

**Symptom.** With a round trip of 100 ms, `link --sponsor 0` reported no remaining deposit, while a concurrent `link --credit-value` put 500 back.

**Cause.** The command read the whole enrollment and wrote it back, and the ledger applied that unconditionally.

**Fix.** `SetEnrollment` has a revision, like parameters and recipes, and the command reads again after a conflict. A hash of the previous enrollment
would let a late copy apply after a later revocation had restored that content.

**Cost.** It needs rules 5. Rules 4 refuse the field as malformed, as replicas of 0.4.0 do.

**Test.** The last two tests of `tests/ledger/test_sponsorship.py`. The reproduction's 12 revocations now hold.
