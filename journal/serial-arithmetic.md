# The arithmetic of a handoff

Between two versions, the holder applies and hashes the parent, rebases, takes a last step, encodes, hashes and checks. At 25M trained parameters, that may take about 0.7 s on four cores.

**Decision: clip 128 singular values of a matrix wider than 512, run the metric's products on oneDNN, and reuse the memory of freed versions.**

`OMP_NUM_THREADS=1 python benchmarks/codec.py 25000000 --repeat-count 3`, at 0.8 bits in bfloat16, alternating three times with a0f5521b on a busy EPYC.
Cells are median CPU milliseconds. The last batch's forward and backward passes are not included.
Rooflines use one core's measured 350 GFLOP/s in bfloat16 and 170 in float32, and 5 ms for a pass over 100 MB.

| Operation | Before | After | Roofline | Change |
|---|---|---|---|---|
| Update | 3,025; 2,800; 2,636 | 741; 715; 698 | About 250 | Clipping, and oneDNN; not timed apart |
| Norm in the metric | 569; 553; 450 | 134; 119; 129 | 50 | Two products instead of four, oneDNN, and reused memory |
| Apply, into a new version | 514; 504; 84 | 62; 53; 67 | 10 | Reused memory alone |
| Encode | 242; 251; 292 | 180; 244; 210 | 20 | Reused memory. The sparse layer's gathers and the step search are unchanged. |
| Hash | 25; 25; 22 | 24; 21; 23 | 19 | |
| Rebase | 21; 18; 15 | 15; 20; 18 | 15 | |

- **Page faults were as large as the arithmetic.** A new array of 100 MB took up to 0.5 s on this virtual machine. Before it reused memory, the new norm took 334 to 831 ms.
  A process now keeps up to two unused arrays of at most 256 MiB.
- MKL's float32 products reached 59 to 79 GFLOP/s, OpenBLAS's 81 to 89, and oneDNN's 117 to 176.
- A follower no longer writes each version to a file below 256 MiB. **At 200M it still does,** because a contributor already peaks at 4.9 of 5 GB. Applying a segment in place
  to both the head and the session would remove that, but would serialize following with steps. It was not built.

## Clipping

Three Newton-Schulz iterations amplify small singular values by 41, and saturate the others. They cost 386 GFLOP here. Lowering the largest 128 to a common value costs about 20.
The chains are those of [bits and depth](bits-and-depth.md), at width 384, 2.25 bits and depth 4, with a prototype of the clipping.

| Direction | Accuracy (loss) |
|---|---|
| Newton-Schulz | 59.9 (1.434) / 59.5 (1.425); 60.3 (1.405); 59.4 (1.447) |
| 64 clipped | 59.3 (1.432) / 59.4 (1.438) |
| 32 clipped | 58.2 (1.442); 60.7 (1.403); 58.5 (1.446) |
| 128 clipped, and the others dropped | 59.0 (1.437) |

The loss ties, and the accuracy may be half a point lower. So matrices up to width 512, where the iterations are cheap, keep them.
At width 1,024, the product reached 60.6 (1.455), against 60.5 (1.464) with the iterations and one quantization step. Chat and speech were not run with clipping.
