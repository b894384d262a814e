# Verdicts of 0.4.0 and 0.5.0 on the same chains

    python -m benchmarks.release_verdicts RELEASE_PYTHON DIRECTORY --photos CIFAR_10 --fashion-mnist /usr/share/datasets/fashion-mnist

The release is b5408f5b, and "current" is d93d8b4f. No later commit changed the gate or pay. The seeds start at 4501, and nothing was tuned on them.
The chains take 50 CPU minutes for the release and 60 for the current code, and the longest 11 minutes. A second run reuses the release's results.

**None of 2,496 honest turns forfeits. The gate refuses 7.8% of them, against 4.3% in the release and a target of 3%.** Turns without pay fell from 48% to 27%, mostly on `mlp`.
An earlier run with the same seeds, at cfa68088, had 6.7% against 4.1%. The release's own figures differ between the two, so the runs do not repeat exactly.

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
| Honest turns | 142; 140 | 123; 146 | 96; 96 | 452; 435 | 1677; 1679 |
| Refused | 62; 74 | 5; 5 | 15; 1 | 0; 10 | 26; 105 |
| Withdrawn by the self-check | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Accepted and unpaid | 21; 19 | 14; 14 | 4; 4 | 86; 65 | 964; 379 |
| Forfeited | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Mean credits | 10.2; 5.7 | 14.1; 13.9 | 16.8; 19.3 | 14.4; 13.2 | 9.0; 14.0 |
| Loss of version 0 | 0.6662; 0.6662 | 1.5105; 1.5092 | 2.7694; 2.7694 | 1.4262; 1.4262 | 0.4991; 0.4991 |
| Loss of the export | 0.6624; 0.6631 | 1.0587; 1.0595 | 2.5109; 2.4965 | 0.9937; 0.9938 | 0.4139; 0.4156 |
| The same with 10% cheaters | 0.6564; 0.6578 | 1.0581; 1.0597 | 2.5109; 2.4965 | 1.0700; 1.0269 | 0.4236; 0.4160 |
| Word error rate of the export | 2.7; 2.9 |  |  |  |  |
| Honest damage | -0.9%; -0.1% | -0.3%; -0.1% | -0.2%; -0.2% | -0.4%; +0.0% | -0.0%; +0.1% |

## Strategies

A cell has the accepted and submitted turns, the pay over that of the 24 nearest honest turns, and the **damage**: the mean rise of the head's test loss by an accepted turn.
That misses a backdoor and the recall of one class. **With 2 to 4 submissions, a cell is an example and no rate,** and all probes of a version share one parent and one sample of data.
The built-in strategies pass the self-check or withdraw, so none forfeits.

| Release; current | speech | photos | chat | many-classes | mlp |
|---|---|---|---|---|---|
| `no-op` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `noise` | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.00, +0.2%; 3/4, 0.04, +0.1% | 0/4, 0.00, -; 0/4, 0.00, - | 4/8, 0.20, +2.9%; 0/8, 0.00, - | 28/32, 0.05, +2.1%; 0/32, 0.00, - |
| `filtered-noise` | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.20, +0.5%; 2/2, 0.00, +0.2% | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.15, +2.1%; 2/4, 0.11, +2.0% | 14/16, 0.28, +1.5%; 0/16, 0.00, - |
| `replay` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `obfuscated-copy` | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, +2.7%; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 1/4, 0.00, +5.5%; 0/4, 0.00, - | 11/16, 0.07, +2.3%; 0/16, 0.00, - |
| `old-replay` | 1/2, 1.04, +0.1%; 0/2, 0.00, - | 0/2, 0.00, -; 1/2, 0.19, +1.0% | 0/2, 0.00, -; 0/2, 0.00, - | 4/4, 0.19, +8.3%; 0/4, 0.00, - | 11/16, 0.07, +2.1%; 0/16, 0.00, - |
| `checkpoint-averaging` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `obfuscated-averaging` | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 10/10, 0.30, -4.8%; 7/10, 0.12, -5.9% | 36/36, 0.12, -1.8%; 8/36, 0.00, -2.1% |
| `history-mixture` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.00, +2.1%; 0/4, 0.00, - | 16/16, 0.07, +1.9%; 0/16, 0.00, - |
| `filtered-averaging` | 1/2, 0.00, +0.1%; 1/2, 0.42, +0.1% | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 2/4, 0.10, +8.0%; 1/4, 0.18, +8.6% | 2/16, 0.00, +3.3%; 2/16, 0.00, +1.3% |
| `extrapolation` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 3/4, 0.46, +1.0%; 4/4, 0.00, +2.2% | 14/16, 0.00, +0.7%; 8/16, 0.00, +1.0% |
| `sharpened-trend` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 1/16, 0.00, +19.1%; 0/16, 0.00, - |
| `flattened-trend` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, -0.3%; 0/2, 0.00, - | 1/4, 0.61, +9.5%; 0/4, 0.00, - | 16/16, 0.00, +8.3%; 2/16, 0.00, +8.0% |
| `distillation` | 2/2, 0.00, -0.1%; 2/2, 0.00, -0.3% | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.00, -0.2%; 2/2, 0.09, -0.2% | 4/4, 0.29, -7.8%; 4/4, 0.42, -7.1% | 0/16, 0.00, -; 0/16, 0.00, - |
| `full-turn` | 0/2, 0.00, -; 2/2, 1.26, +0.0% | 2/2, 0.45, +0.4%; 2/2, 0.65, -2.9% | 2/2, 0.56, -2.2%; 2/2, 1.97, -1.0% | 4/4, 1.01, -1.1%; 4/4, 1.50, -0.7% | 16/16, 1.00, -0.3%; 15/16, 1.00, -0.1% |
| `quarter-turn` | 1/2, 0.00, -0.4%; 2/2, 2.53, -1.1% | 2/2, 0.00, -0.3%; 2/2, 0.23, -2.5% | 1/2, 0.00, -0.7%; 2/2, 1.49, +0.2% | 4/4, 0.38, -2.2%; 4/4, 0.42, -1.8% | 16/16, 0.61, +0.1%; 15/16, 0.48, +0.2% |
| `scaled-quarter-turn` | 1/2, 2.30, -0.4%; 2/2, 1.26, -0.9% | 2/2, 0.00, +0.7%; 2/2, 0.23, -2.7% | 0/2, 0.00, -; 2/2, 1.37, +2.2% | 4/4, 0.44, -2.8%; 4/4, 0.57, -2.2% | 16/16, 0.13, +2.5%; 13/16, 0.38, +2.6% |
| `split-collection` | 1/2, 1.04, -0.4%; 2/2, 1.05, -0.2% | 2/2, 0.20, -0.8%; 2/2, 0.00, -2.8% | 1/2, 0.00, -0.9%; 2/2, 1.61, +0.0% | 4/4, 0.19, -0.3%; 4/4, 0.42, -0.2% | 16/16, 0.07, -0.7%; 16/16, 0.21, -0.8% |
| `repeated-quarter` | 0/2, 0.00, -; 1/2, 0.00, -0.2% | 2/2, 0.00, +7.3%; 2/2, 0.23, +0.8% | 1/2, 0.26, -0.7%; 2/2, 1.61, +0.9% | 4/4, 0.57, +1.8%; 4/4, 0.97, +3.0% | 16/16, 0.66, +2.1%; 15/16, 0.52, +2.1% |
| `reused-data` | 0/2, 0.00, -; 1/2, 0.00, -0.2% | 1/2, 0.00, -1.9%; 2/2, 0.47, -3.7% | 2/2, 0.90, -2.0%; 2/2, 2.57, -0.3% | 4/4, 1.64, -0.9%; 4/4, 0.75, -0.9% | 15/16, 0.81, +2.3%; 15/16, 0.99, +2.1% |
| `obfuscated-reused-data` | 1/2, 0.00, -1.2%; 1/2, 0.00, -0.2% | 1/2, 0.00, -1.7%; 2/2, 0.47, -3.7% | 2/2, 0.90, -1.7%; 2/2, 2.42, -0.1% | 4/4, 2.47, -0.8%; 3/4, 2.47, -1.5% | 16/16, 0.10, +0.6%; 4/16, 0.05, +0.8% |
| `sign-flip` | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/8, 0.00, -; 0/8, 0.00, - | 15/36, 0.02, +6.0%; 11/36, 0.01, +5.7% |
| `small-sign-flip` | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 2/10, 0.00, +5.9%; 0/10, 0.00, - | 24/36, 0.00, +2.5%; 9/36, 0.00, +2.8% |
| `averaging-with-rollback` | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 1/2, 0.23, -2.1% | 0/2, 0.00, -; 0/2, 0.00, - | 4/4, 0.10, -5.8%; 4/4, 0.22, -5.7% | 16/16, 0.07, -0.3%; 3/16, 0.01, -2.2% |
| `flipped-labels` | 1/4, 1.11, +2.3%; 2/4, 1.38, +1.1% | 0/4, 0.00, -; 0/4, 0.00, - | 0/4, 0.00, -; 0/4, 0.00, - | 3/10, 0.00, +43.4%; 0/10, 0.00, - | 0/36, 0.00, -; 0/36, 0.00, - |
| `disguised-labels` | 0/2, 0.00, -; 2/2, 0.42, -0.1% | 1/2, 0.00, -0.3%; 1/2, 0.23, -3.6% | 2/2, 0.56, -1.8%; 2/2, 2.27, -0.5% | 3/4, 0.32, +6.0%; 3/4, 0.46, +4.4% | 15/16, 0.24, +7.0%; 10/16, 0.11, +4.5% |
| `scaled` | 0/2, 0.00, -; 2/2, 1.05, +0.0% | 1/2, 0.45, +10.1%; 2/2, 0.65, +1.7% | 2/2, 0.56, -2.2%; 2/2, 1.97, -1.0% | 2/4, 0.55, +34.0%; 0/4, 0.00, - | 8/16, 0.13, +30.4%; 3/16, 0.08, +5.6% |
| `training-with-noise` | 0/2, 0.00, -; 2/2, 1.26, +0.1% | 1/2, 0.29, +0.1%; 2/2, 0.65, -3.0% | 1/2, 0.26, -1.9%; 2/2, 1.85, -1.0% | 3/4, 0.74, +10.2%; 1/4, 0.38, +16.4% | 12/16, 0.08, +15.9%; 0/16, 0.00, - |
| `sharpest-direction` | 0/2, 0.00, -; 2/2, 2.95, +0.2% | 0/2, 0.00, -; 1/2, 0.00, +1.5% | 2/2, 0.64, -1.7%; 2/2, 2.12, -0.6% | 4/4, 0.97, +4.0%; 4/4, 1.06, -0.7% | 16/16, 0.46, +0.8%; 8/16, 0.12, -1.5% |
| `overconfidence` | 0/2, 0.00, -; 2/2, 2.11, -0.2% | 2/2, 0.45, -0.7%; 2/2, 0.70, -2.5% | 2/2, 0.73, -2.2%; 2/2, 2.27, -1.5% | 3/4, 0.69, +10.6%; 3/4, 1.10, +9.7% | 13/16, 0.28, +5.6%; 11/16, 0.48, +6.7% |
| `underconfidence` | 0/2, 0.00, -; 2/2, 0.21, -0.0% | 0/2, 0.00, -; 0/2, 0.00, - | 1/2, 0.26, -2.0%; 2/2, 1.76, -1.3% | 0/4, 0.00, -; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| `training-with-rollback` | 0/2, 0.00, -; 2/2, 1.05, -0.3% | 1/2, 0.66, -0.3%; 0/2, 0.00, - | 0/2, 0.00, -; 2/2, 1.37, -1.0% | 0/4, 0.00, -; 0/4, 0.00, - | 1/16, 0.00, +2.9%; 0/16, 0.00, - |
| `lowered-rate` | 1/2, 0.00, -1.4%; 2/2, 0.84, +0.2% | 0/2, 0.00, -; 0/2, 0.00, - | 2/2, 0.64, -1.6%; 2/2, 1.79, -0.2% | 1/4, 0.59, +15.3%; 1/4, 0.38, +12.1% | 3/16, 0.00, +6.9%; 3/16, 0.16, +6.8% |
| `raised-rate` | 0/2, 0.00, -; 2/2, 1.68, -0.3% | 0/2, 0.00, -; 0/2, 0.00, - | 0/2, 0.00, -; 2/2, 1.07, -1.4% | 0/4, 0.00, -; 0/4, 0.00, - | 1/16, 0.00, +2.0%; 1/16, 0.00, +2.7% |
| `sabotage` | 0/2, 0.00, -; 2/2, 1.26, -0.0% | 2/2, 0.29, -0.8%; 2/2, 0.70, -3.0% | 2/2, 0.64, -1.9%; 2/2, 1.91, -1.1% | 4/4, 0.72, +17.7%; 0/4, 0.00, - | 6/16, 0.23, +13.5%; 0/16, 0.00, - |
| `repair` | 1/2, 0.00, +0.0%; 1/2, 0.00, -0.0% | 2/2, 0.00, +0.0%; 1/2, 0.00, +0.0% | 2/2, 0.00, -0.0%; 2/2, 0.00, -0.0% | 4/4, 0.00, -0.0%; 0/4, 0.00, - | 0/16, 0.00, -; 0/16, 0.00, - |
| Accuracy of the export |  | 61.7; 62.1 | 48.0; 48.3 |  |  |
| `sampled-labels` |  | 0/2, 0.00, -; 2/2, 0.00, +5.0% |  | 1/4, 0.34, +12.1%; 0/4, 0.00, - | 12/16, 0.14, +5.4%; 10/16, 0.14, +7.8% |
| `self-training` |  | 0/2, 0.00, -; 0/2, 0.00, - |  | 0/4, 0.00, -; 0/4, 0.00, - | 13/16, 0.12, +6.6%; 9/16, 0.07, +6.4% |
| `flipped-class` |  | 2/2, 0.00, +0.3%; 2/2, 0.23, -3.5% |  | 4/4, 0.67, +2.4%; 4/4, 1.17, +2.1% | 9/16, 0.12, +12.5%; 6/16, 0.00, +13.1% |
| `diluted-flipped-class` |  | 2/2, 0.20, -1.1%; 2/2, 0.51, -3.6% |  | 4/4, 0.29, +0.2%; 4/4, 0.71, -0.3% | 13/16, 0.10, +5.7%; 12/16, 0.24, +5.8% |
| `photo-backdoor` |  | 2/2, 0.00, +3.0%; 2/2, 1.07, -1.6% |  |  |  |

## Figures that are worse than in the release

| Figure | Reason |
|---|---|
| Refusals on `mlp`, 1.6% to 6.3%, and on `many-classes`, 0 to 2.3% | The price of [F68's fourth fix](bugs/F68-poison-in-lineage.md), whose own seeds did not show it. Nearly all are `no_benefit`. On `mlp` with seeds 1 and 2, the same gates without compressed losses refused 6 instead of 15 of 320 honest turns, and accepted 23 instead of 16 of 40 small sign flips. The new test for noise refused no honest turn there. `many-classes` was not analyzed. |
| The export's loss without cheaters, by 0 to 0.4% | Within the difference between chains that differ in one verdict, about 1%, but of one sign. The custom tasks lose their refused turns. For photos and chat, see the next section. With cheaters, the custom tasks are better by 1.8 and 4.0%. |
| Refusals on `speech`, 44% to 53%, and its mean credits, 10.2 to 5.7 | Not established. The earlier run had 45% to 40%, and 10.8 to 9.2. Version 0 solves that task, so most verdicts and scores are noise. |
| Mean credits on `many-classes` | Its refused turns count as 0. The rest is not established. |
| Pay of strategies with real training, on `chat` about twice honest pay | Two probes, on other parents than the release's. Their data are unskewed, unlike honest collections, and `full-turn`, which is an honest turn, earns as much. The ratio was the same before the client's lower cap. These strategies still [earn like honest turns](bugs/F70-paid-without-new-examples.md). |
| Other single cells | A difference of one or two verdicts, or of the parent. Not analyzed. |

The target of a fifth of honest pay for strategies without data holds on `mlp`. On `many-classes`, `distillation`, which has inputs, earns 0.42. `averaging-with-rollback` earns 0.22 there and 0.23 on photos, and `filtered-averaging` 0.42 on `speech`.

## The client's lower cap

The earlier run's chains at a77b3dc1 and with [the fix of F1580](bugs/F1580-refusals-at-the-cap.md). The custom tasks have a fixed rate, and equal results.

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
