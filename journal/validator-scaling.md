# Validators at a version every 5 s

With DINOv2-large at 112 pixels and 25M trained parameters, three validators used about 600 CPU s a version ([turn-rate.md](turn-rate.md)).
In the first timed run after these changes they used 60, with their start, or 56% of the contributors' CPU time. **The budget of 18 is
missed, and so is a gate of 0.3 s:** its mean was 3.7 s. The passes are at 70 to 90% of their roofline, so only fewer secret examples
would close the gap, and each of those cuts weakens a verdict.

The other figures are single measurements on four threads of a shared AMD EPYC, with CIFAR-100, seed 0 and 1,024 secret examples.

## The roofline

One core multiplies 225 GFLOP/s in bfloat16. The two trained blocks need 3.3 GFLOP for an example, or 14.6 ms. A pass takes 16 to 21 ms.
The 22 frozen blocks take 0.23 CPU s in bfloat16 and 0.36 in float32, once for each example and precision.

| Job | Passes, with a backward pass as two | Roofline, CPU s | Measured | For one version |
|---|---|---|---|---|
| Gate; half is done before the submission | 256 | 3.7 | 3.3 to 4.8 | 4 |
| Audit | 384 | 5.6 | 5.9 to 8.8 | 7 |
| Secret gradient, twice in 8 versions | 4,096 | 60 | 69 to 77 | 18 |
| Steering, once in 8 | 2,048 | 30 | 43 | 5 |
| Metric, at versions 4, 16, 64, ... | 3,072, and 3.3 TFLOP | 70 | 105 | 3, over 120 versions |
| Evaluation, once in 16 | 1,024 | 15 | 17 to 21 | 1 |
| Decoding and sketching, on three validators | | | 0.5 and 0.4 | 3 |
| Averaging versions, HTTP | | | Not measured | |

The rows add up to 41, and a doubtful gate takes up to 17 instead of 4. Steering, decoding and sketching were timed with two classes.

## What each change gains alone

| Change | Gain |
|---|---|
| Validators evaluate in bfloat16 ([F1520](bugs/F1520-validators-in-float32.md)). | A gate takes 3.9 CPU s instead of 9.2, an audit 7.2 instead of 15.7, and a gradient 69 instead of 141. |
| The prefix cache is filled before the first poll, and kept across restarts. | It moves 237 CPU s of each validator out of its first jobs, which took up to 280 s. |
| Reference turns use the evaluation's backend. | By arithmetic, they avoid a second prefix cache in float32, at 0.36 CPU s an example. |
| Only the gating validator refreshes a gradient in the background, and blocks of 8 audits go to one other. | By count, 9 CPU s a version with three validators, and 9 more for each further one. |
| The backends are timed again only if the required precision changes. | Before, a gate waited for a selection whenever steering changed the rate by half. Not timed. |
| A model of 50M parameters selects and verifies its training backend on 8 examples instead of 32. | By arithmetic, 9 CPU s of each newcomer's float32 prefix. A selection still took 51 CPU s beside other processes. |
| Steering may outlast the gate's timeout ([F1521](bugs/F1521-repeated-steering.md)). | Two or three validators had run each slow job. |
| The metric's covariances use oneDNN. | Not timed alone. In float32, torch's default product reached 50 GFLOP/s a core, and whole passes with oneDNN 120. |
| A gate pauses other threads at each linear layer. `max_audit_backlog` is 32 instead of 5. The delta history keeps 512 directions. | Not timed. |

## Does bfloat16 change a verdict?

Six consecutive honest turns at 0.8 bits, and three variants of two of them, were judged in both precisions with equal seeds.

| Deltas | Gate, bfloat16 | Gate, float32 | Scores, bfloat16 | Scores, float32 |
|---|---|---|---|---|
| Honest | 6 accepted | 6 accepted | 0.10, 0.10, 0.12, 0.13, 0.11, 0.12 | 0.10, 0.10, 0.10, 0.12, 0.13, 0.09 |
| A quarter of the size | 2 accepted | 2 accepted | 0.10, 0.05 | 0.06, 0.08 |
| Half the size, negated | 2 refused | 2 refused | 0, 0 | 0, 0 |
| Random signs | **1 of 2 refused** | 2 refused | 0, 0 | 0, 0 |

The slopes differ by at most 0.0002, of about 0.035. The scores differ through the estimated deviation, probably because the two
gradients order their examples differently and so draw other samples. bfloat16 adds a noise of 0.007 to one example's change in loss.
That is 5 to 10% of an honest turn's deviation, but it raises that of a delta with random signs from 0.015 to 0.018, and from 0.018
to 0.0195. The gate's limit for noise is near these values, so **such a delta passes more often**. It earns nothing.

## Wrong guesses

- That the first six turns are typical. As the scores fell from 0.12 to 0.03, most honest gates became doubtful, and took up to 1,152
  passes and 9 s. Gates also moved between validators ([F1523](bugs/F1523-gates-moved-after-a-refusal.md)). Evaluating the parent
  on all 512 examples beforehand would save 384 of those passes on the serial path, and add them to every other gate's CPU time. It was not tried.
- That the last block needs only its class token. The classifier of DINOv2 also reads the mean of the patches, after a normalization.
- That copies of the weights and dense decoding matter. They are a tenth of the cost.
- That the precision explained the 600 CPU s. It explains a factor of 2.2. The logs show jobs that computed the frozen layers, and jobs that ran twice.

## Rejected

- A gradient every 16 versions for the gate, with a maximum age of 32, would save 4.5 CPU s. Commit a1588841 has it. Its effect on
  the gate was not measured, so the gate keeps 8 and 24.
- Gates and audits on one validator would share one gradient, but need 21 CPU s a version there.
- Sharing a gradient needs an encrypted transfer of 50 MB for each block, because blobs are public.
- Keeping the activations of the gradient's calibration pass would save a quarter of it, and need about 9 GB.
