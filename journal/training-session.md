# The training session

`train_turn` owned its loop, its clock and its optimizer, so a turn could not outlive its parent. An overlapped turn
needs the opposite: the caller decides when to step, and the optimizer state survives each new version.

`TrainingSession` has no clock and no schedule. `train_turn` is now a loop over it. After three steps, its weights have
the same hash as those of 4cd41ba for three photo models, so the ideal relay is unchanged.

- **Each session borrows its own model.** With one model per runner, an evaluation between two steps would overwrite
  the session's buffers, and an offline pipeline could not hold four sessions. The models hold no trainable values
  while they are idle.
- **Each session has its own state of the global generator,** swapped in for each step. Interleaved sessions on one
  thread then draw the same dropout masks as separate ones.
- **A rebase takes the new version's buffers.** `new + alpha * (own - old)` can make a running variance negative, and
  has no meaning for a counter.
- **A rebase works in blocks of 1 MB,** so each array is traversed once and no temporary is needed. At 199M parameters
  it took 0.07, 0.13, 0.11 and 0.22 s on four threads, for 3.2 GB of traffic. A step takes 4 s. Precomputing
  `new - alpha * old` in another thread would save a quarter of that traffic for 0.8 GB, so it was not built.

## Memory at 199M parameters

Weights and AdamW take 2.4 GB, the head 0.8 GB and the runtime 0.3 GB. The figures are peak resident GB of one process
that repeats the contributor's calls for the `large` classifier in bfloat16, without a network.

| Phase | First version | With `malloc_trim` after step 1 and on close |
|---|---|---|
| Backend selection | 3.55 | 3.10 |
| Steps 1 and 2 | 5.00 | 4.54 |
| Rebase from a spilled version | 4.20 | 4.20 |
| Later steps | 4.56 | 4.58 |
| Encoding, after the session has closed | 5.02 | 4.26 |

The likely cause of the first peak is that step 1 allocates the optimizer state in the holes of its freed activations.

A snapshot for an encoder thread would add 0.8 GB, and the encoder's own copy as much again. The commit "Let another
thread read a large model's weights without a copy" avoids the snapshot: weights do not change during a forward pass, so
the encoder reads them in place, and the first write waits for it. It was removed when the contributor came to encode
once, after its last step.
