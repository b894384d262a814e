# The target workloads on separate machines

## The question

On one 32-core machine, [the target workload](turn-rate.md) paid 65 people an hour, with every core busy. That cannot tell
whether the protocol or the shared machine is the limit: each newcomer computes her frozen layers, which real laptops do at the same time.
Does the rate reach 600 when laptops, validators and replicas share no cores, disks or page cache? The same question holds for `chat`.
`scenarios/full-size.toml` fits no single machine.

At 600 an hour, a newcomer who needs 100 to 150 s from her start to her verdict implies about 28 laptops at once.
So the smallest cluster has 28 of them, five replicas, three validators, and one machine each for the harness, the cheaters and the light clients.

## The target workload

**The rate is 416, so the protocol's serial path is the limit, and not the shared machine.** That machine had since reached [367](turn-rate.md).

One run of `scenarios/real/target.toml` at 9f156511 with the fix of [F1660](bugs/F1660-split-dataset-on-machines.md), on Tiny ImageNet with seed 1. It had 39 AMD EPYC
virtual machines in three sites, 70, 110 and 150 ms apart: 28 laptops and five replicas of four cores, and three validators of eight. Their traffic used their own cores, and such
machines differ in speed by up to a factor of 2. `time_limit_seconds` was 840. The frozen blocks' large matrices were rounded to bfloat16, to make the files smaller.

| | Separate machines | One machine |
|---|---|---|
| Paid honest accounts an hour | **416**: 101 in 873 s | **367** |
| Test accuracy, % | 44.3 to 68.5 | 44.5 to 68.9 |
| Gap between versions: median, p99 and longest, s | 7.2, 16.2, 18.2 | 7.7, 18.2, 39.1 |
| Mean follow, step, encoding, upload, commit and gate, s | 0.85, 1.05, 0.87, 1.27, 0.37, 3.17 | 1.14, 1.37, 1.04, 1.12, 0.33, 3.70 |
| Honest turns: paid, without a reward, refused, dropped | 101, 10, 4, 2 | 107, 9, 7, 4 |
| Wasted uploads | 254 of 369 | 231 of 354 |
| Validators' CPU time over the honest contributors' | **61%** | **56%** |
| A replica's growth; the largest download | 41 GB a day; 254 MB | 35; 217 |
| Promise violations; honest credits lost | 0; 0 | 0 |

The first 20 versions took 5.2 s each, and the next 80 took 6.4 to 9.1 s in blocks of 20. All three `flipped-class` turns were paid, 43 credits in all.
600 an hour needs a mean gap of about 5.3 s. The gate alone is 2.7 s above its roofline on one machine, so a cheaper verdict for doubtful turns is the next step.

## All 200M parameters

One run of `scenarios/full-size.toml` on CIFAR-10, with the same code and sites, 14 laptops, and no ideal relay. **It made 29 versions in the 883 s after its first,
or 118 an hour, against a target of 200 paid people.** It was stopped before its report, so these figures are from its log, and neither accuracy nor promises were checked.

All 30 versions were honest, and no honest turn was refused. Of the 21 that had settled, 20 were paid. The first 17 versions took 21 s each, or 170 an hour.
Then gaps of 60 to 90 s appeared, whose cause was not examined. Preparing version 0 and the gate's limits took 30 minutes on eight cores.

## Wrong guesses

- Busy cores were blamed for the wasted uploads ([F1541](bugs/F1541-missed-slots.md)). With four cores for each laptop, the share is the same, so the slot of 4 s is too short by itself.
- Twice the gate's threads were expected to halve its time. It fell by a seventh.
- The rehearsal on one machine used an unsplit dataset with ten classes. So it missed F1660 and [F1501](bugs/F1501.md), and a first cluster was held for an hour without a turn.

## Not run

`chat` on separate machines, faults at this rate, and a second seed.
