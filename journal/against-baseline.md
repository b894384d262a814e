# This release against its baseline, in alternating runs

**Both targets are missed.** On a reduced workload, this release paid fewer people than [the baseline](round-baseline.md), 6de63dd6, and never
reached its accuracy. All runs used seed 1 on an otherwise idle virtual 32-core AMD EPYC. Each commit calibrated its own version 0 once.
The photos are the first 40,000 of Fashion-MNIST (Xiao, Rasul and Vollgraf, 2017), at 32 pixels, because that machine could not get CIFAR-10.

## The reduced workload

The baseline's harness cannot load a transformers model. So this is `fine-tuning.toml` with timm's pretrained ViT-Small, all 21M parameters trained,
at 48 pixels, with unscaled links, 14 contributors of two threads, validators of four, `cpu_spread = 0.5`, `step_count = 40` and
`time_limit_seconds = 180`, on 24 cores. Both have turns of 20 s, not the baseline's 180. No layer is frozen, so the prefix cache gains nothing.

| | Baseline | 881db849 |
|---|---|---|
| Paid honest turns an hour | 471; 494; 461 | **366; 325** |
| Accuracy of version 0, % | 81.7 | 82.6 |
| Final accuracy, % | 88.1; 88.3; 87.8 | **85.5; 85.3** |
| Seconds to 85% | 52; 71; 91 | 187; 115 |
| Honest turns that expired | 0 | **9; 10** |
| CPU s of a run, with `classification` on the other 8 cores | 3,946; 3,666; 3,678 | 8,697; 8,054 |
| Seconds in which virtual cores waited for the host | 2 to 3 | 321; 138 |

The third run of 881db849 exceeded the time limit. **No cause is established.** Its median last steps took 4 s, encoding 0.8, the upload 1.1 and the gate 1.4,
so members probably [missed their slots](bugs/F1541-missed-slots.md). The doubled CPU time was not profiled. Smaller deltas and the steered
rate may explain the accuracy, and were not tested. The host's load disturbed only these runs, and may be their effect.

## Progress efficiency

The four scenarios ran at once, on 8 cores each, with `time_limit_seconds = 90` and the scenario's rate for the ideal relay. `text` has its documented
data and `turn_timeout_ms = 13083`. These figures cannot be compared with the baseline's earlier ones, which used CIFAR-10.

| | `classification` | `fine-tuning` | `masked-photos` | `text` |
|---|---|---|---|---|
| Baseline | 2.03; 2.30; 2.27 | 0.94; 0.90; 0.88 | 2.47; 2.43; 2.71 | 2.04; 2.19; 2.11 |
| ff3cecd3 | 1.50; 1.68; 1.79 | 0.61; 1.39; 0.85 | 2.31; 2.57; 2.30 | 1.58; 1.73; 1.83 |
| Loss of version 0: baseline, ff3cecd3 | 0.707, 0.633 | 0.462, 0.387 | 0.225, 0.220 | 2.421, 2.113 |
| Median final loss | 0.533, 0.529 | 0.332, 0.299 | 0.182, 0.188 | 1.810, 1.765 |
| Median paid turns an hour | 1,705, **219** | 1,395, **505** | 1,684, 1,578 | 2,041, 1,891 |

All four medians fell. A better version 0 also lowers the loss to be reached. Three of the baseline's twelve runs exited with 1 after their report.
Beside the reduced workload, `classification` gave 2.39, 1.96 and 2.23 for the baseline, and 1.99 and 2.15 for 881db849, with 5 and 11 expired honest turns.
The collapse of pay led to the filtered score of bc2ccb8d. **None of these runs has that fix.**
