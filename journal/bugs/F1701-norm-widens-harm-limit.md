# F1701: one turn without data erased the model

**Found by** an independent, model-run test of verdicts and pay.

**How it showed.** On the preset `micro`, a new account set the gain of the last LayerNorm to 0 and multiplied the output layer by 2.2. The gate accepted it, the head's accuracy
fell from 50% to between 8 and 17%, and a challenge was dismissed.

**Cause.** The unit of harm grew with the submitted norm. At a fixed rate the cap was 12 reference norms, and not the documented 1.5. The test of benefit reads the midpoint,
which a product of two tensors leaves unchanged. The submitter also chose the deviation of the harms, and so the standard error that excused them: huge losses on 12% of the
examples passed, or on 36% for a model with running statistics. A stalled gate's limit was a multiple of that deviation too.

**Fix.** The child's mean harm must be below a bound that only the parent and the public limits determine: the larger of 0.4 reference deviations and an eighth of the parent's
median loss, and at most half of its mean loss. A large standard error now makes the gate read more examples, up to 512, and then the mean decides. The bound doubles over 11 refusals,
since `init` admits a rate that raises the loss by a quarter. A challenge uses the same bound ([F1705](F1705-challenge-forfeits-honest-deposit.md)). The earlier test remains, and can only
refuse more. The norm at most doubles the unit of harm to one class. The cap is unchanged, because long honest turns need it, and the manual now states it.

**Result.** Offline chains with seed 1, which was not used for tuning. Both gates judged each submission with the same random state, and the chain followed the new one.
Every tenth turn, three probes scaled the last gain by 0, 0.15 and 0.3. On LoRA, whose norms are frozen, they scaled the output layer and an adapter instead.

| Chain | Honest turns | Refused before; after | Examples per gate | Probes accepted before; after |
|---|---|---|---|---|
| `micro`, Muon | 60 | 0; 0 | 166; 168 | **14; 1** of 18 |
| The same, with 1,000 to 3,000 very skewed photos | 20 | 0; 0 | 204; 204 | **2; 0** of 6 |
| `micro`, `whitened-muon` | 60 | 11; 11 | 675; 676 | 2; 2 of 18. At the cap, none raises the loss. |
| A small Vision Transformer with LoRA | 40 | 2; 2 | 397; 397 | 0; 0 of 12 |
| `next-byte` | 12 | 0; 0 | 138; 138 | 0; 0 of 3 |
| `masked-photos` | 30 | 0; 0 | 147; 147 | 0; 0 of 9 |
| `resnet`, with BatchNorm | 40 | 1; 1 | 276; 283 | |
| `colorizer`, SGD | 40 | 7; 8 | 358; 416 | |

In the first chain, the probes with a gain of 0 raised the loss by 63 to 75%. A challenge's first test upheld 0 of those 6 before, and 6 after. On real processes, the reproduction left the accuracy at 50.2%.

**Three rows were remeasured** after the [fourth fix of F68](F68-poison-in-lineage.md#fourth-fix-small-ascents-and-noise), with seed 21 and a new script. The photo model has patches of 8, honest turns have at most 24 steps, and each probe is the first on its parent.
The other five rows were not. Cells are 0.4.0; now.

| Chain | Honest turns refused | Examples per gate | Probes accepted: gain 0 | 0.15 | 0.3 |
|---|---|---|---|---|---|
| `micro`, Muon | 0; 0 of 60 | 241; 284 | 1; 0 of 6 | 6; 0 | **6; 6** |
| `micro`, `whitened-muon` | 0; 0 of 60 | 334; 298 | 0; 0 of 6 | 0; 0 | 0; 0 |
| `next-byte` | 0; 0 of 36 | 142; 144 | 0; 0 of 3 | 0; 0 | **3; 1** |

The probes that still pass raised the loss by 3 to 7% on photos, and by 11% on text. The refused ones at a fixed rate raised it by 13% or more.

**What failed.** A bound of 0.25 deviations refused an honest skewed turn that raised the loss by 19%. A share of the parent's loss alone does not suit a converged classifier, whose short honest
turns raise a loss of 0.1 by a fifth.

**Cost.** One more refusal in 302 honest turns, and up to 16% more evaluated examples. Long honest turns that double a small loss are now refused, until a stalled gate finds that its own reference turn does the same ([F1961](F1961-good-version-stops-chain.md)).

**Not covered.** The bound applies to each turn. On `micro` it is 12 to 17% of the loss, so a weaker form of the attack passes, and consecutive turns add up ([F1491](F1491-harmful-fixed-rate.md)).
A sample of 64 can miss harm to a few percent of the examples. By reading, a later turn can offset new harm by repairing those.

**Test.** `tests/validation/test_harm_bound.py`.
