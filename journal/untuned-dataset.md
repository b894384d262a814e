# The recipe on a dataset that it was not tuned on

**The check failed.** `scenarios/real/classification.toml` on Fashion-MNIST (Xiao, Rasul and Vollgraf, 2017; the 60,000 training
images, resized to 32 pixels) had a progress efficiency of 0.67 on seed 2, against 7 on CIFAR-10. It ended at 80.0%, and the ideal
relay at 80.6%. The fix below was chosen on Fashion-MNIST, so **that is no longer an untuned dataset**, and no third one was tried.

## Cause

The augmentation, a shift of up to 4 pixels and mirroring, is out of distribution for centered objects that all face one way.
These are chains of `benchmarks/overlapped_chain.py` on 80 collections of seed 31. The efficiency is at half of the ideal relay's
run. That relay has the rate 8e-5 and starts from the version 0 of the bold row. The other rows train their own version 0.

| Shift | Mirroring | Efficiency | Loss | Accuracy | [Membership AUCs](membership-inference.md) |
|---|---|---|---|---|---|
| 4 (strong) | Yes | Not reached | 0.623 | 75.8% | 0.532; 0.531 |
| 2 | Yes | 1.0 | 0.519 | 81.0% | 0.548; 0.547 |
| 1 | Yes | 1.9 | 0.466 | 82.6% | 0.562; 0.567 |
| 0 | Yes | 2.1 | 0.463 | 83.6% | 0.584; 0.594 |
| **1 (weak)** | **No** | 2.3 | 0.437 | 83.6% | 0.574; 0.575 |
| 0 | No | 2.6 | 0.451 | 83.4% | 0.599; 0.608 |

The first idea, no augmentation, leaks more than the released recipe. One pixel has the same accuracy.

| Seeds 31 to 33 | Efficiency | Mean accuracy | Mean AUCs |
|---|---|---|---|
| Strong | Not reached | 74.8% | 0.533; 0.531 |
| **Weak** | 2.3, 3.6, 2.6 | 82.6% | 0.564; 0.569 |
| Released recipe, released rate of 2e-4 | | 78.4% | 0.569; 0.577 |
| Released recipe at 8e-5, the ideal relay | 1 | 79.0% | 0.558; 0.559 |

So the weak augmentation leaks no more than the released defaults, and up to 0.01 more than their tuned rate. Seeds differ by 0.02.
Fine-tuning on 50 collections of seed 31 went from 86.1% to 88.5%, and its AUCs from 0.523; 0.543 to 0.566; 0.592.
Its ideal relay, at the rate tuned on CIFAR-10, had 84.9% and 0.560; 0.571. **That efficiency rose only from 0.5 to 1.1.**

The other suspects were wrong guesses. Each row changes the bold row of seed 31.

| Change | Efficiency | Loss | Accuracy |
|---|---|---|---|
| No input whitening | 2.3 | 0.444 | 83.4% |
| PyTorch's default initialization | 1.7 | 0.472 | 83.2% |
| Half the learning rate | 2.2 | 0.458 | 82.4% |
| More steps in small turns (`full_epoch_example_count = 200`) | 2.3 | 0.427 | 83.9% |

## Choosing without the operator

`fit_recipe` trains 32 steps with the weak augmentation, in 5 to 14 s of one core, and discards the weights. It then divides the
increase of the held-out loss under the strong augmentation by the loss, or by 1 if the loss is lower. Above 0.25, it records
`uses_strong_augmentation = false`.

| Increase | 2,048 examples, seeds 1 to 3 and 31 to 33 | 300 examples, seeds 31 to 33 |
|---|---|---|
| CIFAR-10, classification | 0.01 to 0.08 | -0.01 to 0.03 |
| CIFAR-10, fine-tuning | -0.03 to 0.07 | -0.04 to 0.06 |
| Fashion-MNIST, classification | 0.94 to 1.14 | 0.28 to 0.83 |
| Fashion-MNIST, fine-tuning | 0.43 to 0.99 | 0.27 to 0.62 |

Fewer examples give a shorter trial and a smaller increase, so the error is toward the strong augmentation, which is the more private.
In both CIFAR-10 scenarios, a turn has the same weights hash before and after this change. `masked-photos` has its own augmentation,
which was not examined.

## On the network

One `mirelay simulate` run of 64 turns on seed 4 chose the weak augmentation. Its **progress efficiency was 4.85** (4.41 at a
quarter of the ideal relay's run, and 3.84 at its end). It reached 82.5% in 88 s, and the ideal relay 81.7% in its whole 280 s.
That relay's rate, 8e-5, is the middle of its best range, 4e-5 to 1.6e-4, and was not tuned again. The failed run had another
seed and machine, so only the offline chains are a paired comparison.
