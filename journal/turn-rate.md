# The rate of the target workload

## Problem

The target is 600 paid honest accounts an hour with DINOv2-large at 112 pixels and 25M trained parameters. The harness could not
run it: it had no delays between local sites, no split of a directory of classes for a pretrained model, and no count of distinct
paid accounts. `scenarios/real/target.toml` now starts. **It has not run to its end, and the rate so far is 65 an hour.**

All runs used CIFAR-100, seed 0, and a shared 32-core AMD EPYC with bfloat16 instructions. Each ran once, and was stopped before its
report, so the figures come from its logs, and no promise was checked.

## Run 1: a model of three blocks, at a0f5521b

The first three blocks of DINOv2-large, of which two are trained. Three replicas, one validator and six contributors shared five
cores, with `turn_seconds = 20`, 0.8 bits, home links and no cheaters.

| Part | Measured |
|---|---|
| Mean gap, versions 1 to 9 | 11.2 s |
| Gate; audit, CPU s | 3 to 7; 8 to 32 |
| The first steering job | 335 CPU s, 171 s. One audit took 128 s meanwhile, and the chain stopped for about 100 s. |
| The validator's resident size | 6.4 GB |

## Initialization of the full model

Eight threads, 1,900 CPU s and a peak of 4.1 GB. In seconds: splitting 50,000 photos and converting the model, about 140;
selecting a backend 38; checking the secret data 57; fitting the head 55; the metric 20; the gate's limits and the collections 160.
Even with `--initial-model`, run 2 needed 269 s before it registered an account. That time was not profiled.

## Run 2: the full scenario, at 27c5fbe8

It had `time_limit_seconds = 360`. Other programs used the same cores, and the load average was 32 to 38.

| Part | Measured | Budget at 600 an hour |
|---|---|---|
| From the start of the processes to the first assignment | 307 s | |
| Accepted honest turns | 13 in 723 s, or 65 an hour. The nine that had settled were all paid. | 120 |
| The two longest gaps | 207 s and 161 s | 15 s |
| The last five gaps, without new assignments | 13, 22, 9, 10 and 10 s | 5 s |
| The last seven gates, on four threads | 1.9 to 4.1 s; 6 to 15 CPU s | 0.3 s |
| The last six audits | 6 to 14 s; 28 to 73 CPU s | |
| Two steering jobs; two held-out evaluations | 119 and 171; 60 and 112 CPU s | |
| All three validators | 8,650 CPU s for 14 versions; 7 GB each | |
| The harness's process, with its preparation | 960 CPU s in 1,400 s | |

A job's CPU time may include concurrent jobs of its process. Three honest turns expired for a missing heartbeat, at no cost.
One `flipped-class` turn was accepted and paid 17 credits. One `flipped-labels` turn was refused.

## Findings, in the order in which to work on them

1. **Validators cost about 600 CPU s a version.** In a smaller run with the same calibration, one selected `float32 (reference)`, while
   that of run 1 selected bfloat16. The likely cause is `_MIN_DELTA_RATIO`: the reference delta's norm is only 2.57. Each validator also
   computes the secret set's frozen layers during its first jobs, and not before it reports readiness.
2. **Requests timed out for more than a minute.** During the gap of 207 s, validators logged "No replica completed POST /internal/v1/jobs in
   30 s". They lost leases, so that steering jobs and evaluations ran twice. The cause is not established. One suspect is the harness, whose
   single event loop carries every home link and every link between sites. Measure its lag first, and then move the proxies to other processes.
3. **Newcomers were slow.** The 24 processes had their first accounts throughout most of the run. One repeated its link probe four times
   in seven minutes, and each ended with a timeout.

## Wrong guesses

- The model of three blocks was meant to have the same serial path. Its validator uses another precision, so it understates that cost.
- Arithmetic gave 75 CPU s for a newcomer. The busier contributor processes used 340 to 630 CPU s each, with their backend selection.
- The smoke run was expected to cover the scenario. It missed [a crash](bugs/F1330.md) of the vanishing accounts.

## Choices in the harness

| Choice | Alternative | Reason |
|---|---|---|
| Copy the photos into one directory for each collection | Subset files over one dataset | Their adapter hides `PretrainedTask` from `ModelPool`, and no newcomer would index her own photos. |
| A process passes its frozen blobs to its next account | A download for each account | A real device downloads them before it takes a ticket. The trained weights and the prefix cache are not shared. |
| Score every tenth version after the run | Every version | By arithmetic, 35 CPU s for each |

## Not run

Faults, separate machines, alternating runs against the earlier code, and a dataset on which nothing was tuned.
