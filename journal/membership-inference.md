# What a version reveals about its examples

Every version and its parent are public. Whoever holds a candidate example can compute how much its loss
fell. `benchmarks/overlapped_chain.py` ranks up to 128 of a turn's examples against unused ones of the same
class or source, in every fourth turn. An AUC of 0.5 is chance. A calibrated attack would do better.

| Mean AUC, seeds 1 to 3 | Classification | Fine-tuning | Masked | Text |
|---|---|---|---|---|
| Released recipe, released defaults | 0.63 | 0.65 | 0.53 | |
| Released recipe, as tuned for the ideal relay | 0.58 | 0.62 | 0.53 | 0.77 |
| New recipe, collections of 100 to 3,000 | 0.66 | 0.65 | 0.53 | 0.83 |
| Only its turns of at most 128 | 0.65 | 0.68 | 0.53 | 0.98 |
| New recipe, every turn of 100 | 0.64 | 0.62 | 0.54 | 0.95 |
| New recipe, `epoch_limit` of 2, or 1 for text | 0.62 | 0.57 | | 0.78 |

The target was no worse than the released recipe, also for the smallest turn. **Classification misses it by
0.03, and so do small fine-tuning turns.** Two epochs meet it, but cost 4 to 5 accuracy points, and a third
to a half of the speed.

- **Fewer epochs for a small turn** (`full_epoch_example_count`) took small turns from 0.65 to 0.62 in
  classification, and from 0.65 to 0.57 in fine-tuning, on seed 0. It costs about one accuracy point, and is the
  default. Distillation and higher rates, which came later, gave part of that back.
- **A small text turn cannot be protected that way:** a single epoch on 100 sequences has 0.95 or more. So
  `next-byte` requires 1,024 sequences. The 12 sampled turns of that size had 0.73. The text scenario still
  includes the smaller collections.
- Augmentation lowered classification from 0.73 to 0.67. Mixup took off up to 0.03 more, and raised the loss.
- A wrong guess was that coarser quantization hides examples. One bit per parameter raised the AUC from 0.63 to 0.67.

## The mix of classes, and what contributors are told

An earlier prototype of the recipe was attacked with a regression on public outputs and output weights, on
32 turns of 512 CIFAR-10 photos per row. It was not repeated with the final recipe.

| Most frequent class found (chance is 10%) | Full training | Last layer only |
|---|---|---|
| No prior offset | 81% | 78% |
| Prior offset, 1 to 6 epochs | 44% to 56% | 22% to 28% |
| DP-SGD with epsilon 3 or 8, which is not offered | 75% | 88% to 94% |

Against unused photos of all classes, the mix raised the membership AUC to between 0.62 and 0.72. `check` and
the first `contribute` print the whole ranges, because an operator can change the recipe and the task.
