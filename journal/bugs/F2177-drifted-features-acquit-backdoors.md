# F2177: plain backdoors survive their true trigger in a deep perceptron (open)

**Found by** an independent, model-run test of verdicts, at 55d2b118. The test that causes it is in 0.4.0 too.

**Symptom.** On real processes, a custom perceptron of 3 layers had 100 versions. Of 12 plain backdoors, 6 survived their trigger as dormant, and 4
before the search for an early ancestor. With 4 layers, 5 of 6 survived. After 8 versions, none of 6 did.

**Cause.** [F505](F505-dormant-backdoor.md)'s test requires a fifth of the trigger's rise on every older version. That limit was set on
`synthetic-images`. Under AdamW, hidden features drift, and the survivors kept 0 to 17% at a quarter of the lineage.

**Why it is open.** No fix was tried. A framed honest turn also keeps under a fifth there, so a lower limit or nearer versions would take honest
deposits, which matter more than a cheater's forfeit. The challenger's bond returns, and the operator can run `network undo`.

**Test.** `validation/test_drifted_features.py`, expected to fail. One such chain acquitted 3 of 12 backdoors, and 8 with other processor kernels.
