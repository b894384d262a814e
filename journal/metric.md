# One metric for every task

The [preconditioned recipe](preconditioned-recipe.md) and the gate share a metric. The prototype hooked `nn.Linear`, so it had none for
convolutions, embeddings, recurrent layers, GPT-2's `Conv1D`, biases or matrices that start at zero, and such tasks would have needed a second gate.

**Decision: estimate both factors from the parameters' gradients.** A tensor is a matrix of its first dimension by the rest. With G the gradient of a batch
whose losses have random signs, the factors are the sums of `G G'` and `G' G`. The signs remove the mean gradient's cross terms. No layer type is needed,
and padding has no gradient. The hooked form was not run on the same workload, so their accuracy is not compared.

| Case | Treatment |
|---|---|
| A dimension above 4,096, or above a lower limit if all covariances would exceed 1 GiB | Only its diagonal |
| A vector, or a matrix of zeros | The matrices' median sensitivity. With a scale from its own norm, a normalization layer would be the cheapest way to do harm. |
| No gradient | Identity factors, and the median scale |
| A network without a blob | The Euclidean metric |
| Storage | Eigenvectors in float16, made orthonormal again on reading |

| Rank 64, one thread, bfloat16 | Trained parameters | Blob | Seconds for 1,024 cached examples |
|---|---|---|---|
| DINOv2-small, 3 blocks, 9 tokens | 5.4M | 3.1 MB | 11 |
| Whisper-tiny's decoder | 4.7M | 2.8 MB | 20 |
| SmolLM2-135M, 3 blocks | 10.6M | 4.0 MB | 42 |
| The same, 7 blocks | 24.8M | 9.3 MB | Not measured. Whitening a delta takes 0.23. |

## What the blob reveals

The attacker has the weights, a candidate with its label, and a reference metric from 1,024 other examples of the same distribution. For each tensor, the score is
the log ratio of the candidate gradient's squared dual norms in the reference and in the blob. Scores are standardized and summed.
Each cell has 128 members and 128 others, so a rate at 1% false positives is rough. This is one attack on one blob, and so a lower bound.

| AUC; members recognized at 1% false positives | All tensors | Wide matrices | Vectors |
|---|---|---|---|
| CIFAR-100 | 0.70; 17% | 0.81; 8% | 0.56; 11% |
| MultiWOZ | 0.72; 14% | 0.69; 15% | 0.68; 3% |
| Noisy AudioMNIST | 0.55; 2% | 0.61; 3% | 0.51; 3% |

**The source is the secret data.** Validators already hold it, and `training_data` stays undistributed. Version 0 has also fitted `training_data`, so its
gradients are atypical: a metric from them ended at 66.3%, and one from samples of all collections at 67.0% (127 turns).

The metric does not lead turns toward the secret examples. After 60 honest turns their loss was 1.319 with a metric from them, and 1.308 with one from other
examples (test losses: 1.282 and 1.290). A covariance also has no sign, so it does not say which way lowers the loss.
**What remains:** a cheater who holds a superset of the secret examples can narrow it down, and train on those. Noise in the covariances was not tried.

## What failed

- `torch.linalg.qr` took 1.1 s instead of 2 ms when threads outnumbered the free cores (F1190). The Gram matrix's eigendecomposition replaced it.
- Adding every batch's gradient to a wide matrix's covariances costs more than the backward pass. Such a matrix now gets 16 summed gradients.
