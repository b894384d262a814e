# Stream plan

## Problem

A turn of 200M parameters is 56 MB, or 22 s on a 20 Mbit/s uplink, which would idle the chain for a ninth of its time. Bytes that are uploaded during training cost no time, but they miss the later steps, and each extra segment pays the quantizer's loss again. Utilization shows neither loss.

The design prototypes sent 1 + 1 + 0.25 bits and lost about 12% of the turns over a long chain, with a constant learning rate. Their final segment took 2.4 s to upload.

## Method

`benchmarks/streaming.py` trains one chain per plan on the same shards, and reports how many more turns it needs than a lossless chain to reach the same test loss. The tuning runs below have 80 turns, seed 1, and models of 2.2M (images, SGD) and 0.8M parameters (tokens, AdamW). Each cell is one run. Similar plans differ by up to 3 points on images, so smaller differences are noise. The first six rows used segment format 1.

| Bits per parameter (progress) | Images | Tokens |
|---|---|---|
| 1 (100%) | +14.1% | +17.1% |
| 2.25 (100%) | +4.2% | +2.2% |
| 4 (100%) | -0.7% | +0.2% |
| 2.14 (86%), 0.08 (100%): the first planner | +5.7% | +6.3% |
| 2.16 (87%), minimum | +5.8% | +5.3% |
| 1 (87%), 1 (93%), 0.25 (100%): the prototypes | +3.8% | +4.0% |
| 1.5 (85%), 0.75 (95%), minimum | +1.7% | +4.3% |
| 2 (81%), 1 (93%), minimum | +1.1% | +2.9% |
| 3.8 (76%), minimum | +8.9% | +8.8% |
| 2.6 (76%), 1.2 (92%), minimum | +3.6% | +2.2% |
| 2.6 (76%), 1.2 (92%), 0.09 (100%) | +0.6% | +2.0% |
| 3 Mbit/s: 0.75 (60%), 0.25 (90%), minimum | +29.5% | +35.0% |
| 3 Mbit/s: 1.3 (30%), 0.45 (82%), minimum | +37.1% | +47.3% |
| 3 Mbit/s: 0.9 (30%), 0.6 (66%), 0.25 (90%), minimum | +25.2% | +29.1% |

## Decisions

- **Split early uploads.** I expected one large segment to win, because splitting raises the squared error by half. But missing steps cost more than noise: 3.8 bits at 76% of the turn were worse than 2.25 bits in two later parts. Before 90% of the turn, a segment therefore takes 60% of the bytes that can still arrive in time.
- **A final segment of the minimum size.** The first planner gave it 0.5% of the turn, or 0.09 bit. In three of four pairs of runs that gained at most 0.2 points, and in one it gained 3. It costs 0.8 s to upload, 0.4-0.7 s to encode and 0.1 s to apply, all within the handoff. The last 6% of the steps hold 0.4% of the learning rate's sum. They count as utilization but reach only small tensors and buffers, and the extra turns include that loss.
- **Keep 2.25 bits.** In the tuning runs 3 bits gained about one point, within the noise, for a third more bytes to store for ever and to download.
- **Slow links start at 35%**, with up to four segments, after the best of the three slow plans. Their turns are still worth much less.
- **One segment on fast links**, where a second encoding costs more than the upload that it hides.
- **Wait at most a tenth of a turn after a late start.** From 1 to 2.25 bits, one segment gains about 12% of a turn, and takes 7% of one at 20 Mbit/s. Beyond that a bit gains 2% and costs 6%.

A wrong design that the tests missed at first: the planner knew only the seconds left. A machine that trains much faster than it uploads looked like a late start, so it would have sent most of its budget after the first step, and then a minimal final segment. The planner now takes the progress, and sizes the final segment by the steps that no segment has carried.

An estimate that is ten times too high still costs 110 s in the planner's simulation, because an encoded segment cannot shrink. Replacing it would need the previous published weights, which are overwritten.

## Check on new seeds

[docs/weights.md](../docs/formats.md) has the results on seeds 101 and 102, with the constants fixed. At 20 Mbit/s the plan costs 5-7% of the turns, more than the 2-4% of the tuning run that it was chosen on, so part of that gain was selection. The tuning run also had its second segment at 95% of the turn, not at 92-94%. 3.8 bits, or 95 MB at full size, gain 2-4 points on the new seeds, where the tuning run showed at most 2. The default was not changed on these seeds. Slow links cost more than in the tuning run too.

Every fifth turn went through the self-check and the gate, with thresholds calibrated on single segments. On images all 32 turns of each plan were accepted. On tokens the gate accepted every turn that passed the self-check: 9 of 32 lossless ones, 13 at 20 Mbit/s and 19 at 3 Mbit/s. The others failed it for their buffer change or harm, and a contributor would halve them, which this benchmark does not do. Streaming thus caused no additional refusals, and calibration keeps its single segment.

## The training loop

At 200M parameters with four threads, a step took 1.33 s, and a run of seven steps had 3.6 million page faults, since gradients are allocated anew. With `THP_MEM_ALLOC_ENABLE=1`, which `load_task` now sets, it took 0.65 and 0.76 s, with 0.1 million faults (single runs, load average 29). At 4.5M parameters there was no measurable difference. Matrix products are then 88% of a step and the fused SGD update 8%, so the loop has little left to give. Streaming needs no snapshot, because the encoder reads the model's own memory between two steps.
