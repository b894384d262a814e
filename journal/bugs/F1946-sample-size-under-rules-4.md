# F1946: under rules 4, a larger sample lasts one audit (open)

**Found by** an independent, model-run test of pay, at 3ae508e2.

**Symptom.** On an upgraded network before `activate-rules`, short turns went through this cycle 5 times in 40 audits: pay is suspended, one audit
reads over 20,000 examples and earns nothing, the finding disappears, and six audits on 1,024 examples pay 5 credits for a level that noise often
reaches.

**Cause.** Validators ignore the counts of audits under rules 4, because 0.4.0 reported more examples than a score used. The ledger still ends the
history of scores at the one large count.

**Why it is open.** An audit of rules 4 can have no field that tells the two releases apart, since replicas of 0.4.0 must read it. Nothing was tried.
`activate-rules` ends the state.

**Test.** `validator/test_sample_size.py::test_larger_sample_stays_under_rules_4`, expected to fail.
