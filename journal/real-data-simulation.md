# Simulating on real data

## Problem

`simulate` required `write_synthetic_dataset`, so it refused the photo tasks. Its honest contributors were
a few permanent accounts with unlimited data and a warm cache, where the target workload has first-time
contributors with small, skewed collections. Its ideal relay called the product's training code, so a better
recipe would have improved both sides of `progress_efficiency`, and left the ratio unchanged.

## Giving a process a part of a dataset

A task can read a dataset, but need not be able to write one. These options were compared by reasoning.

| Option | Finding |
|---|---|
| Link files into a directory for each contributor | Needs the task's file format |
| Store the tensors of `load_batch` | Assumes that their first dimension is the example. `flip_labels` also requires the task's own type of dataset. |
| Let every client and validator read a file of indices with a source path | The public set comes from the network, so an operator could make a client open any local path. |
| **A task that adapts another to such files** | Chosen. Clients and validators are unchanged, and load it only when told to trust it. |

The price is that each process opens the whole dataset, so the indices and not the file system keep the test
set apart, and that the public set's download is unrealistically small.

A task at an import path is executed anew on each load. A cache in the adapter's module would therefore
never be hit, and a cached dataset would belong to an earlier copy of a custom task's classes. The task and its
source are cached together, in another module.

## Skew without running out

The usual split draws Dirichlet shares for one collection after another, and takes what is left.
With 100,000 examples in 10 equal classes, the default sizes (210 to 254 collections) and three seeds:

| Concentration | Collections after the first class ran out | Classes in the last five collections | The same, with fitting |
|---|---|---|---|
| 0.3 | 64; 46; 31 | 3; 2; 3 | 10; 10; 10 |
| 1 | 32; 41; 24 | 4; 2; 2 | 10; 10; 10 |

The export averages the last eight versions, so the final score would have measured that artefact. The split
instead scales the matrix of all draws to both the collections' sizes and the classes' totals, by iterative
proportional fitting. That takes under 0.1 s.

The first version also repaired each collection's rounding error. Deleting that code failed no test:
cutting the ordered examples at the required sizes already moves the few excess ones to a neighbour.

## The pool

Importing torch costs more than a short turn, so a process serves many contributors. A shared work queue
would need a channel between machines, so the assignment is fixed. Only collections that cover a turn advance
the rotation; otherwise a run would end with one process, whose downloads nothing overlaps. A refused
contributor never gets a ticket, so the ledger's turns cannot show that the data is exhausted. Each process
announces its end by a voucher, as machines announce their stages.

Three processes served 300 contributors (229 turns, 71 refusals) in 206 s, with a model of 98,024
parameters. They held 401 to 420 MB after 30 s, and the peak was 457 MB.

## The baselines

The ideal relay has its own copy of the training loop of 4cd41ba, which is a deliberate duplication. Against
that commit's `ModelRunner`, with the `mini` preset and 30 steps, alternately on a loaded machine:

| Task | Runner, s | Baseline, s | Weights |
|---|---|---|---|
| `photo-classes` | 22.7; 21.4; 18.9 | 25.1; 19.2; 20.2 | Bit-identical |
| `masked-photos` | 8.8; 7.7; 9.4 | 7.2; 7.4; 9.1 | Bit-identical |

The loop fixes the schedule, the precision and the new optimizer of each turn. The type of optimizer and the
augmentation belong to the task. Whoever changes their defaults must keep the released ones behind task options,
and name those in `[reference]`.

| Question | Rejected | Chosen |
|---|---|---|
| The end of the ideal relay | The network's final loss, which ties it to one run | Its own turn count, so that it can be stored and reused |
| A slow CPU | Sleeping, as the contributors do | Dividing the measured time by the speed, which takes no longer than a fast CPU |
| A loss that the network never reaches | The ratio to the run's length, which is an upper bound and rewards a short run | Efficiency 0, and no time |
| Pooled training's examples | Those that a run read, which differ between runs, and hide the data that a network wastes | All collections, or optionally the ideal relay's examples |

## First run

CIFAR-10 with the `micro` preset, 50 collections, 36 steps in 1.5 s, home links, unequal CPUs, 20% cheaters and
5% vanishing holders; one seed, untuned, on a shared machine. The client refused 21 collections, and the lineage
read 4,608 of 19,005 photos. Efficiency was 0.45, 0.40 and 0 at the three losses. Accuracy was 39.2%, against 39.8%
for the ideal relay and 46.2% pooled. Half of the honest steps reached the lineage, and 5 honest turns paid a fee.

Both sides take one turn on each collection, so a network with the released recipe rarely reaches the ideal
relay's final loss. Expect 0 at 100% until the recipe is better.
