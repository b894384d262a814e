# F62: undone deltas were paid twice

**Found by** an independent, model-run test of the gate and pay.

**How it showed.** A cheater challenged its own backdoor for 200. Another account resubmitted the 17 undone deltas, and earned 408.

**Cause.** Undone turns keep their pay, and the copy detector forgot them so that their authors could train on the same examples again.

**Fix.** `validation/undone.py` removes the span of the last 64 versions from a delta and from the undone deltas. It then measures the
share of the delta outside the span of the undone ones, relative to the median share of each undone delta outside the others.

- Below 0.2, against other accounts' undone deltas, the gate refuses the turn.
- Below 0.75, against all of them, the audit scores 0. It also does if one cosine exceeds the gate's usual limit.

So only a nearly exact copy costs a fee, and an author never pays one for repeating their own turns.

**Rejected.**
- Keeping the undone versions in the detector: honest retraining has a cosine of up to 0.97, and would be fined.
- Exempting the author altogether: a cheater would train the undone turns itself. Its copies cannot be told from retraining, so both are unpaid.
- Single cosines: the sum of 64 deltas had 0.26 to 0.40, and honest turns reached 0.37.
- Refusing an overturned turn's author. This was built, and an existing test failed, because the stock client trains again after an overturn.
  The author can therefore submit a backdoor again, without pay and at the risk of another deposit.

**Measurements.** Offline chains of 64 versions on five setups (an MLP, an autoencoder, the tiny synthetic classifier with uniform and with skewed
data, and CIFAR-10) were each reverted to six versions. On seed 1, which set the limits, the ratio was at least 0.85 for honest turns, at most 0.11 for
copies and sums, and 0.53 to 0.66 with noise of the same norm, at the four versions inspected. The table has seed 2, and three chains of 300 to 1,000
versions with seed 3. It shows these two tests alone, as if all undone turns were another account's. The scripts were not kept.

| Submission | Refused | Unpaid | Passes both |
|---|---|---|---|
| Honest, on new examples | 0 | 2 | 766 |
| Copy, half a copy, or a sum of 2, 8 or all | 240 | 0 | 0 |
| Copy with noise of the same norm | 0 | 48 | 0 |
| Sum of 8 with such noise | 0 | 38 | 10 |
| Undone examples, trained in another order | 0 | 64 | 32 |

The ten sums followed reverts of nearly 1,000 versions, on models of about 10,000 parameters. [F262](F262-old-undone-deltas.md) has what remains open.

**Cost.** An honest author earns nothing for a turn that repeats undone examples, even if the first turn earned little, and its receipt only
says that it added too little. For 288 versions after a revert, each gate and audit takes 7 ms more with 16 undone versions, 0.07 to 0.3 s with
256, and about 1 s with 1,024. Each takes 128 KiB.

**Tests.** `tests/validator/test_copy_flows.py::test_undone_delta_is_paid_once`, in which the halved copy earns 100 without the fix, and
`tests/validator/test_following.py`. The reproduction `undone_deltas_are_paid_twice` had 0 of 17 copies accepted in each of three runs.

**Regression, fixed.** An independent, model-run attempt to break this fix found honest children of version 0 unpaid after a revert: four earned 100, 0, 0 and 0.
Siblings share their parent's gradient, and version 0 has no ancestors whose span removes it. Such a child scores 0 only if less than 0.3 of it lies outside the undone deltas. That value
was checked only on the reproduction `honest_turn_after_revert_is_unpaid`. So each revert to version 0 can get one noisy copy paid, for at most 100, against the 200 of a self-challenge.
`tests/validator/test_audits.py::test_sibling_of_an_undone_first_version_is_paid` fails without the change.

**Removed tests.** Commit ca8f1255 ("Measure a score's standard error at the gradient's anchor, and test the auditor and the pay scale") removed
`test_following.py`.
