# U24: one example with a non-finite loss ruined every turn

**Problem.** One row of 2,000 had an empty loss mask, so its loss was 0/0. Every turn that read it ended with NaN weights.
`contribute` failed three turns and named only a tensor.

| Option | Result |
|---|---|
| Evaluate all examples before the queue | Not built: it costs a pass over the data, and misses losses that depend on the weights or on a random mask |
| Average only the finite losses | Not built: the backward pass multiplies 0 by NaN, and batch statistics are already NaN |
| Skip the whole step | Not built: with 2% of such examples, half of the batches of 32 are lost |
| Check the losses before the backward pass, restore the buffers, and replace the example with the next one | Chosen. For a deterministic loss, the weights are bit-identical to those without the example. |

With batch normalization, one NaN input makes every loss NaN. Each example of such a batch is therefore run alone, as a pair
of copies. If replacements give no finite batch, the weights are the likely cause. The step then runs as before and names no
example, because the rate search and the practice on placeholder weights need to see the divergence.

Each step now copies the buffers and reads the losses on the host. That cost was not measured on an accelerator.

**A finite loss with a non-finite gradient,** such as `sqrt(0)`, still failed the self-check. A hook now sums each gradient before it is accumulated, and ends the backward pass if the sum is not finite.
Each example is then run alone, with its gradient discarded, and replaced as above. That reads every gradient once more, which was not timed.
The first form also applied to private turns, where one example then changed which others were read. A test of their sum found that. They drop such a gradient themselves.

**Limits.** With early updates or a preconditioned optimizer, the layers that precede the first non-finite gradient can receive that batch twice. Pretrained models are not checked, because their loss is a cross-entropy and the
check stalls an accelerator. A NaN input in a turn's first batch leaves Muon without whitening for that turn.

**Test.** `tests/tasks/test_non_finite_losses.py`.
