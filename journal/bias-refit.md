# Refitting the class biases

Skewed collections and relabelled examples shift a classifier's output biases, and one forward pass over the secret examples can measure that.
But 200 classes have about 20 of 4,096 secret examples each. By the usual estimate, a plain fit of 200 values then adds 200 / (2 x 4,096) = 0.024 to the test loss, which is more than the shifts of an honest chain cost.

**Decision: each offset is shrunk by its own sampling variance.** The prior variance is what all classes' offsets have beyond their noise. A class whose offset is an outlier gets its own excess instead,
so one relabelled class is restored although the others need nothing. No constant was tuned. Only this form was run on chains.

| Test accuracy (loss), without the gate | Running average | Refitted |
|---|---|---|
| Tiny ImageNet, the default recipe | 61.9 (1.503) | 62.1 (1.498) |
| `natural` at 1.3, with the former label prior of 0.3 | 59.8 (1.577) | 61.0 (1.553) |
| The same with a prior of 3 | 60.6 (1.525) | 60.7 (1.521) |
| The same, and every tenth collection has one class | 61.1 (1.538) | 60.9 (1.528) |
| CIFAR-10, the default recipe | 81.7 (0.532) | 81.8 (0.531) |

On honest chains the refit is nearly neutral: it raised the loss in none of them, and moved the accuracy by up to a point. Its use is [against relabelling](export-average.md).
The [method](fixed-rate.md#method) is that of the recipe's runs. Language models have no trained output bias, and get no refit.
