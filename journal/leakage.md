# What a delta reveals, on the built-in tasks

The privacy notice quoted [prototypes with other models](bugs/U33-understated-leakage.md): over half of the photos, and 3 of 4 passages. `benchmarks/leakage.py` now attacks
the product's own turns, after the codec. **With the new defaults, it recognizes every photo and every conversation.** The notice says so.

## Attacks

Four turns start from version 0, on disjoint random examples. So each row has 4 n members and 12 n pairs of a turn and another example, for one seed.

| Attack | Features of a candidate |
|---|---|
| Loss | The change in its logarithmic loss |
| Cosine | For each matrix, the cosine of its gradient with the delta, in the public metric |
| Orthogonalized | The same, after the delta's singular values are flattened |
| Whitened | The same, in a stronger metric that the attacker measures on 512 other examples |
| Span | The share of its gradient in the delta's leading subspace, for the last three matrices |
| All | All of those |

Each feature also appears minus its mean over two turns that lack the candidate. A linear discriminant is fitted on half of the candidates, and scores the other half.

## Results

Cells are the percentage of members recognized at 1% false positives.

| Task, default recipe | Loss | Cosine | Orthogonalized | Whitened | Span | All | Highest AUC |
|---|---|---|---|---|---|---|---|
| DINOv2-Small, 3 blocks, CIFAR-100 | 93 | 100 | 100 | 100 | 100 | 100 | 1.00 |
| SmolLM2-135M, 7 blocks | 99 | 100 | 100 | 100 | 25 | 100 | 1.00 |
| Whisper-Tiny with a window of 2 s, 2 blocks | 11 | 17 | 33 | 30 | 32 | 34 | 0.81 |
| Classifier, preset `mini` with 2 blocks | 4 | 10 | 30 | 47 | 31 | 54 | 0.91 |
| Masked photos, likewise | 3 | 2 | 2 | 7 | 2 | 4 | 0.65 |
| `next-byte`, 2 blocks | 64 | 69 | 71 | 77 | 2 | 83 | 0.99 |

An earlier run compared optimizers, with a metric of rank 128 and strengths 30 and 3, a calibrated head, and `natural`'s rate for both preconditioned ones:

| Strongest attack (AUC) | `natural` | `whitened-muon` | AdamW at 0.0002 | Epsilon 8 |
|---|---|---|---|---|
| Photos | 90 (0.98) | 94 (0.99) | 83 (0.97) | 13 (0.78) |
| Speech | 12 (0.64) | 27 (0.77) | 14 (0.61) | |

For the noise of epsilon 8, no attack can exceed 22% or an AUC of 0.87.

**`whitened-muon` leaks more, and is the default all the same.** The rule was to prefer less leakage within half a point of accuracy. It is
[1 to 6 points better](preconditioned-recipe.md) on speech, chat and ten skewed classes. It ties only on CIFAR-100, where both reveal nine photos in ten.

I had expected AdamW to be much safer on photos, as its 17% under the loss attack suggests. Orthogonalizing its delta raised that to 79%.

## Not measured

Later versions, larger turns, skewed collections, the export alone, reconstruction, and the difference of two uploads (F1106). The rise on photos from 94 to 100%
came with several changed defaults, and was not isolated.
