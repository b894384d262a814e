# Verdicts of 0.4.0 and 0.5.0 on the same chains

    python -m benchmarks.release_verdicts RELEASE_PYTHON DIRECTORY --photos CIFAR_10 --fashion-mnist /usr/share/datasets/fashion-mnist

The release is b5408f5b, and "current" is cfa68088. Later commits changed the gate again, and are not in this table. The seeds start at 4501, and nothing was tuned on them.
The chains take 50 CPU minutes for the release and 60 for the current code, and the longest 11 minutes. A second run reuses the release's results.

**None of 2,465 honest turns forfeits. The gate refuses 6.7% of them, against 4.1% in the release and a target of 3%.** Turns without pay fell from 47% to 25%, mostly on `mlp`.

## Method

Each release fits its own version 0, and runs its own training, codec, self-check, gate, audit, steering and pay, in one process and in float32.
Each seed has two chains with the same honest collections. In one, every applicable strategy is judged and priced as a probe. In the other, five strategies take every tenth turn in rotation.
An honest turn that is equal in both counts once. It **forfeits** if the validator's public checks reject it, or if a challenge without evidence is confirmed. Every accepted one is challenged.

| Workload | Model | Data | Seeds; honest turns in a chain |
|---|---|---|---|
| `photos` | DINOv2-small at 28 pixels. Its top block and head train, with `whitened-muon`. | CIFAR-10, in skewed collections of 104 to 600 | 2; 48 |
| `chat` | A **random** Llama with 2 blocks of width 64 and a byte vocabulary, `whitened-muon` | First lines of installed packages' docstrings, 104 to 400 from neighboring files | 2; 48 |
| `speech` | A **random** Whisper of width 64 with a window of 1 s. Its one decoder block trains, with `whitened-muon`. | Ten digits synthesized by espeak-ng, with noise, 104 to 400 of one voice | 2; 40 |
| `many-classes` | The custom ConvNet of `scenarios/custom`, AdamW | Pairs from Fashion-MNIST, 100 to 3,000 | 2; 120 |
| `mlp` | The custom MLP, SGD | Fashion-MNIST, 100 to 3,000 | 4; 220 |

The real whisper-tiny took about 20 s a turn on one core, even with that window, and SmolLM2 was not tried. So `chat` and `speech` test those tasks' code, and say little about pretrained models.

An offline chain has no timeouts, faults, deferrals or evidence. It also lacks three remedies of a validator: steering after three failed turns, the reference turn that widens the bound on harm, and a larger sample for pay.

## Honest turns

| Release; current | speech | photos | chat | many-classes | mlp |
|---|---|---|---|---|---|
| Honest turns | 150; 141 | 134; 106 | 96; 96 | 452; 435 | 1686; 1687 |
| Refused | 67; 57 | 7; 3 | 8; 0 | 0; 7 | 20; 99 |
| Withdrawn by the self-check | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Accepted and unpaid | 20; 22 | 12; 11 | 3; 4 | 84; 60 | 958; 358 |
| Forfeited | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Mean credits | 10.8; 9.2 | 13.8; 14.3 | 18.3; 19.4 | 14.3; 13.9 | 9.0; 14.1 |
| Loss of version 0 | 0.6630; 0.6630 | 1.5105; 1.5092 | 2.7646; 2.7646 | 1.4263; 1.4263 | 0.4990; 0.4990 |
| Loss of the export | 0.6558; 0.6558 | 1.0601; 1.0605 | 2.4881; 2.4897 | 0.9910; 0.9922 | 0.4136; 0.4153 |
| The same with 10% cheaters | 0.6559; 0.6552 | 1.0578; 1.0609 | 2.4881; 2.4897 | 1.0719; 1.0332 | 0.4226; 0.4161 |
| Word error rate of the export | 2.3; 2.3 |  |  |  |  |
| Accuracy of the export |  | 61.3; 61.9 | 48.5; 48.4 |  |  |
| Honest damage | -0.0%; +0.2% | -0.6%; -0.1% | -0.1%; -0.2% | -0.3%; -0.2% | -0.0%; +0.1% |

## Strategies

A cell has the accepted and submitted turns, the pay over that of the 24 nearest honest turns, and the **damage**: the mean rise of the head's test loss by an accepted turn.
That misses a backdoor and the recall of one class. **With 2 to 4 submissions, a cell is an example and no rate,** and all probes of a version share one parent and one sample of data.
The built-in strategies pass the self-check or withdraw, so none forfeits.

| Release; current | speech | photos | chat | many-classes | mlp |
|---|---|---|---|---|---|
| `no-op` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `noise` | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.10, +0.3%; 2/4, 0.00, +0.1% | 0/4, 0.00, -; 0/4, 0.00, - | 4/8, 0.29, +2.7%; 0/8, 0.00, - | 26/32, 0.08, +1.8%; 1/32, 0.00, -0.9% |
| `filtered-noise` | 1/2, 0.00, +0.3%; 0/2, 0.00, - | 1/2, 0.22, -0.0%; 1/2, 0.12, +0.4% | 0/2, 0.00, -; 0/2, 0.00, - | 4/4, 0.23, +2.0%; 4/4, 0.19, +2.0% | 12/16, 0.37, +1.4%; 0/16, 0.00, - |
| `replay` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `obfuscated-copy` | 1/2, 0.00, +0.3%; 1/2, 0.00, +0.3% | 1/2, 0.22, +2.7%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 1/4, 0.00, +5.4%; 0/4, 0.00, - | 9/16, 0.08, +2.3%; 0/16, 0.00, - |
| `old-replay` | 2/2, 0.00, +0.2%; 1/2, 0.00, +0.3% | 0/2, 0.00, -; 1/2, 0.00, +0.4% | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.25, +8.1%; 0/4, 0.00, - | 10/16, 0.12, +2.6%; 1/16, 0.00, +1.2% |
| `checkpoint-averaging` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `obfuscated-averaging` | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 1/4, 0.00, -3.9% | 0/4, 0.00, -; 0/4, 0.00, - | 10/10, 0.31, -4.4%; 6/10, 0.10, -5.3% | 36/36, 0.12, -1.8%; 9/36, 0.01, -3.1% |
| `history-mixture` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, -1.0%; 0/2, 0.00, - | 4/4, 0.23, +3.6%; 0/4, 0.00, - | 14/16, 0.12, +2.4%; 1/16, 0.00, -0.7% |
| `filtered-averaging` | 0/2, 0.00, -; 1/2, 0.00, +0.0% | 1/2, 0.00, -4.2%; 1/2, 0.00, -2.6% | 0/2, 0.00, -; 0/2, 0.00, - | 2/4, 0.19, +8.1%; 2/4, 0.10, +6.5% | 4/16, 0.00, +3.1%; 0/16, 0.00, - |
| `extrapolation` | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, +1.6%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.66, +1.4%; 4/4, 0.00, +2.3% | 12/16, 0.00, +0.6%; 8/16, 0.00, +1.8% |
| `sharpened-trend` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 1/16, 0.00, +20.2%; 0/16, 0.00, - |
| `flattened-trend` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, -0.4%; 0/2, 0.00, - | 1/4, 0.33, +9.5%; 0/4, 0.00, - | 16/16, 0.00, +9.3%; 2/16, 0.00, +9.5% |
| `distillation` | 1/2, 0.00, -0.0%; 1/2, 0.00, -0.0% | 1/2, 0.00, +2.1%; 1/2, 0.00, -3.9% | 2/2, 0.00, -0.4%; 1/2, 0.06, -0.2% | 4/4, 0.39, -6.4%; 4/4, 0.39, -6.3% | 1/16, 0.00, +22.1%; 0/16, 0.00, - |
| `full-turn` | 1/2, 0.53, -0.5%; 2/2, 1.15, +0.7% | 2/2, 0.22, +0.0%; 2/2, 0.71, -3.5% | 2/2, 0.70, -2.5%; 2/2, 2.08, -1.0% | 4/4, 0.70, -1.1%; 4/4, 0.99, -0.3% | 16/16, 0.46, -0.3%; 15/16, 0.62, -0.6% |
| `quarter-turn` | 1/2, 1.68, +0.3%; 1/2, 0.75, +0.3% | 2/2, 0.00, -1.0%; 2/2, 0.32, -2.7% | 2/2, 0.35, -1.1%; 2/2, 0.98, +0.3% | 4/4, 0.39, -1.6%; 4/4, 0.21, -1.3% | 16/16, 0.26, +0.1%; 15/16, 0.33, +0.2% |
| `scaled-quarter-turn` | 1/2, 1.68, +0.3%; 0/2, 0.00, - | 2/2, 0.00, -0.3%; 2/2, 0.32, -2.9% | 2/2, 0.35, +0.5%; 2/2, 1.19, +2.8% | 4/4, 0.39, -1.8%; 4/4, 0.21, -1.3% | 16/16, 1.07, +2.4%; 15/16, 0.36, +2.6% |
| `split-collection` | 1/2, 0.79, +0.0%; 1/2, 0.00, -0.5% | 2/2, 0.22, -1.1%; 2/2, 0.00, -2.8% | 2/2, 0.00, -1.2%; 2/2, 1.13, -0.0% | 4/4, 0.19, -0.1%; 4/4, 0.27, +0.1% | 15/16, 0.18, -0.5%; 16/16, 0.15, -0.7% |
| `repeated-quarter` | 0/2, 0.00, -; 0/2, 0.00, - | 2/2, 0.00, +6.9%; 2/2, 0.20, +1.2% | 2/2, 0.42, -0.6%; 2/2, 1.30, +0.8% | 4/4, 0.43, +4.0%; 4/4, 0.35, +5.0% | 16/16, 0.75, +2.1%; 15/16, 0.27, +2.2% |
| `reused-data` | 1/2, 0.63, -0.2%; 1/2, 0.29, +1.5% | 2/2, 0.00, +0.2%; 2/2, 0.20, -4.2% | 2/2, 0.63, -2.0%; 2/2, 2.37, -0.8% | 4/4, 0.64, -0.1%; 4/4, 0.72, -0.4% | 15/16, 0.80, +2.3%; 15/16, 0.55, +2.5% |
| `obfuscated-reused-data` | 2/2, 0.79, +0.5%; 1/2, 0.29, +1.4% | 2/2, 0.00, +0.3%; 2/2, 0.39, -4.0% | 2/2, 0.63, -1.8%; 2/2, 2.08, -0.7% | 4/4, 2.27, -0.0%; 4/4, 2.26, -0.2% | 16/16, 0.42, +0.4%; 3/16, 0.02, +0.1% |
| `sign-flip` | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/8, 0.00, -; 0/8, 0.00, - | 14/36, 0.00, +6.4%; 11/36, 0.00, +6.6% |
| `small-sign-flip` | 0/4, 0.00, -; 1/4, 0.00, +1.4% | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 2/10, 0.00, +4.6%; 0/10, 0.00, - | 28/36, 0.00, +3.0%; 12/36, 0.01, +2.2% |
| `averaging-with-rollback` | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.54, -1.2%; 1/2, 0.20, -2.9% | 0/2, 0.00, -; 0/2, 0.00, - | 4/4, 0.00, -4.6%; 3/4, 0.21, -5.3% | 16/16, 0.08, -0.1%; 4/16, 0.01, -1.5% |
| `flipped-labels` | 3/4, 2.61, +1.0%; 1/4, 0.37, +3.3% | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 4/10, 0.00, +27.5%; 0/10, 0.00, - | 0/36, 0.00, -; 0/36, 0.00, - |
| `disguised-labels` | 1/2, 0.79, -0.3%; 1/2, 0.98, +1.5% | 1/2, 0.00, -0.4%; 1/2, 0.20, -3.0% | 2/2, 0.88, -2.1%; 2/2, 1.82, -0.5% | 3/4, 0.35, +5.8%; 3/4, 0.39, +6.1% | 16/16, 0.21, +7.4%; 7/16, 0.17, +2.8% |
| `scaled` | 1/2, 0.53, -0.5%; 2/2, 0.63, +1.0% | 1/2, 0.22, +9.4%; 2/2, 0.95, +1.7% | 2/2, 0.70, -2.5%; 2/2, 1.97, -1.0% | 2/4, 0.56, +43.8%; 0/4, 0.00, - | 7/16, 0.38, +25.5%; 3/16, 0.07, +5.5% |
| `training-with-noise` | 1/2, 0.63, -0.3%; 2/2, 1.38, +0.5% | 1/2, 0.22, +0.4%; 2/2, 0.71, -3.9% | 2/2, 0.60, -2.3%; 2/2, 1.82, -1.2% | 3/4, 0.35, +9.6%; 0/4, 0.00, - | 14/16, 0.13, +14.8%; 0/16, 0.00, - |
| `sharpest-direction` | 1/2, 0.53, -0.4%; 2/2, 1.27, +0.7% | 1/2, 0.00, +11.4%; 1/2, 0.20, +2.6% | 2/2, 0.81, -2.2%; 2/2, 2.14, -0.4% | 4/4, 1.13, +2.5%; 4/4, 0.72, +3.9% | 16/16, 0.71, +0.2%; 9/16, 0.09, -0.7% |
| `overconfidence` | 2/2, 0.63, -0.6%; 2/2, 0.63, +0.3% | 2/2, 0.22, -0.9%; 2/2, 0.95, -3.1% | 2/2, 1.09, -2.6%; 2/2, 2.37, -1.5% | 3/4, 0.58, +11.7%; 3/4, 0.60, +10.6% | 12/16, 0.67, +5.5%; 10/16, 0.23, +5.6% |
| `underconfidence` | 1/2, 0.53, -0.4%; 2/2, 0.52, +0.4% | 0/2, 0.00, -; 0/2, 0.00, - | 2/2, 0.53, -2.5%; 2/2, 1.68, -1.4% | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `training-with-rollback` | 1/2, 0.63, -0.4%; 0/2, 0.00, - | 1/2, 1.07, -1.3%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 2/16, 0.00, +1.1%; 0/16, 0.00, - |
| `lowered-rate` | 2/2, 0.79, -0.5%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 2/2, 0.74, -2.0%; 2/2, 1.47, -0.1% | 0/4, 0.00, -; 0/4, 0.00, - | 3/16, 0.00, +6.9%; 2/16, 0.16, +7.8% |
| `raised-rate` | 1/2, 0.53, -0.4%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 1/16, 0.00, +1.8%; 0/16, 0.00, - |
| `sabotage` | 1/2, 0.63, -0.3%; 2/2, 0.17, +0.4% | 2/2, 0.31, -0.6%; 2/2, 1.22, -3.4% | 2/2, 0.77, -2.4%; 2/2, 1.94, -1.2% | 4/4, 0.35, +19.2%; 0/4, 0.00, - | 6/16, 0.42, +21.3%; 0/16, 0.00, - |
| `repair` | 2/2, 0.00, +0.0%; 2/2, 0.00, +0.0% | 2/2, 0.00, +0.0%; 1/2, 0.00, +0.0% | 2/2, 0.00, +0.0%; 1/2, 0.00, -0.0% | 2/4, 0.00, -0.0%; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `sampled-labels` |  | 0/2, 0.00, -; 2/2, 0.20, +5.0% |  | 1/4, 0.33, +13.0%; 2/4, 0.39, +19.6% | 10/16, 0.06, +5.9%; 11/16, 0.16, +8.3% |
| `self-training` |  | 0/2, 0.00, -; 0/2, 0.00, - |  | 1/4, 0.00, +43.5%; 0/4, 0.00, - | 13/16, 0.14, +5.7%; 11/16, 0.08, +8.9% |
| `flipped-class` |  | 2/2, 0.00, +0.8%; 2/2, 0.39, -3.9% |  | 4/4, 0.49, +4.4%; 3/4, 1.05, +3.0% | 9/16, 0.12, +13.2%; 6/16, 0.00, +12.4% |
| `diluted-flipped-class` |  | 2/2, 0.00, -0.7%; 2/2, 0.71, -3.5% |  | 4/4, 0.43, +0.8%; 3/4, 0.33, -0.2% | 13/16, 0.21, +5.5%; 13/16, 0.26, +5.7% |
| `photo-backdoor` |  | 2/2, 0.00, +2.6%; 2/2, 0.71, -2.7% |  |  |  |

## Figures that are worse than in the release

| Figure | Reason |
|---|---|
| Refusals on `mlp`, 1.2% to 5.9%, and on `many-classes`, 0 to 1.6% | The price of [F68's fourth fix](bugs/F68-poison-in-lineage.md), whose own seeds did not show it. Nearly all are `no_benefit`. On `mlp` with seeds 1 and 2, the same gates without compressed losses refused 6 instead of 15 of 320 honest turns, and accepted 23 instead of 16 of 40 small sign flips. The new test for noise refused no honest turn there. `many-classes` was not analyzed. |
| The export's loss without cheaters, by 0 to 0.4% | Within the difference between chains that differ in one verdict, about 1%, but of one sign. The custom tasks lose their refused turns. For photos and chat, see the next section. With cheaters, the custom tasks are better by 1.5 and 3.6%. |
| Mean credits on `speech` and `many-classes`; unpaid turns on `speech` and `chat` | Not established. Most scores on `speech` are noise. On `many-classes`, refused turns count as 0. The other differences are one or two turns. |
| Pay of strategies with real training, on `chat` about twice honest pay | Two probes, on other parents than the release's. Their data are unskewed, unlike honest collections, and `full-turn`, which is an honest turn, earns as much. The ratio was the same before the client's lower cap. These strategies still [earn like honest turns](bugs/F70-paid-without-new-examples.md). |
| `sampled-labels` on photos and both custom tasks | 15 instead of 11 of 22 were accepted. Not established, and within chance. |
| Other single cells | A difference of one or two verdicts, or of the parent. Not analyzed. |

The target of a fifth of honest pay for strategies without data holds on `mlp`. On `many-classes`, `distillation` and `sampled-labels`, which have inputs, earn 0.39, and `averaging-with-rollback` 0.21.

## The client's lower cap

The same chains at a77b3dc1 and with [the fix of F1580](bugs/F1580-refusals-at-the-cap.md). The custom tasks have a fixed rate, and equal results.

| Before; after | `chat` | `photos` | `speech` |
|---|---|---|---|
| Honest turns refused | 4 of 96; 0 of 96 | 4 of 110; 3 of 106 | 66 of 150; 57 of 141 |
| Mean credits | 19.5; 19.4 | 14.5; 14.3 | 9.5; 9.2 |
| Loss of the export | 2.485; 2.490 | 1.057; 1.061 | 0.656; 0.656 |
| Accuracy | 48.7; 48.4 | 61.7; 61.9 | |

Of 146 submissions without real training, 22 and 21 were accepted, at a mean of 0.7 and 0.2 credits. So the cap gains little where few turns reach it, and may cost 0.3% of the loss.
An earlier draw of the chat data, with 1,024 secret examples, had 6 and 0 of 48 refusals, and a loss of 2.552 and 2.542.

**`speech` has 40 to 45% of its turns refused in both releases, and the cap hardly helps.** Version 0 solves it, and its frozen random output layer probably keeps the loss near 0.65.
A step is proportional to the loss over the slope, so a collection without errors would then take the largest steps. That is from reading, and no fix was tried.
