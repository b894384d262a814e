# Where the time goes

**34 versions of 190M trained parameters took 1,791 s, or 2.7 times the limit of 668 s, and broke no promise.** Every long gap was a wait for newcomers, who download the model and then train.
This is one run at 21e9e3c1, on **one machine with 8 cores of a shared host**, the largest size available. Its Intel Xeon has no fast bfloat16. A process stands for a machine.

## What ran

A copy of `scenarios/full-size.toml` on CIFAR-10, without `remote_replicas`, `[machines]` and the ideal relay. It kept the model's size, the five replicas, the home links, the turn of 55 s and the cheaters.

| Key | Original | Here | Why |
|---|---|---|---|
| `honest_count`, `thread_count` | 14, 4 | 3, 2 | Cores and memory |
| `validator_count`, `validator_thread_count` | 3, 8 | 1, 4 | Two validators and four contributors exceeded the run's 60 GB at version 6. |
| `task.options.image_size` | 128 | **32**, the photos' own size | At 128, all cores evaluated 21 photos a second, so the validator's passes alone would have taken over 40 minutes. |
| Light clients: registered, online, reads a second | 40,000, 2,000, 2,000 | 4,000, 200, 50 | Cores |
| `turn_count`, `scoring_interval`, `calibration_thread_count` | 60, 1, 4 | 34, 17, 8 | Time |

**An example therefore costs a thirteenth of the original's arithmetic.** Everything that depends on the weights' size is unchanged. A step took 4.3 CPU s.

## The limit

| Resource | Count | Least time |
|---|---|---|
| **Three downlinks of 100 Mbit/s** | Each turn is a newcomer's. 31 snapshots of 759 MB follow the first assignment, so one link carries 11. | **668 s** |
| Eight cores, at a measured 139 GFLOP/s each | A pass has 1.9 GFLOP. 448 kept steps of 96 passes, and [1,602 passes](bugs/F1270-validator-cpu-time.md) to validate a version. | 166 s |
| The serial path | 34 times an upload of 8.9 MB at 20 Mbit/s, and its download | 145 s |

## Phases

Preparing version 0 took about 590 s. The first assignment came 145 s after the start, and the promise check took about 110 s.
From that assignment, half of the versions existed at 875 s, 90% at 1,634 s and the last at 1,791 s. Their pay followed at 977, 1,694 and 1,851 s. The work is a chain, so that tail is only three more versions.

| Seconds of the 34 accepted newcomers | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Joining and practice steps | 22 | 32 | 51 | The first three loaded torch and practised at once, beside the validator's start. |
| Downloading the snapshot | 64 | 65 | 66 | The link |
| Catching up, until the assignment | 9 | 15 | 16 | More work: the snapshot was 16 versions old. |
| Training, with the wait for a slot and encoding | 55 | 76 | 80 | Waiting for another member's version, and then a further step |
| Upload and submission | 3.4 | 6.6 | 16 | Waiting: the gate of a cheater's noise came first. |
| Gate | 3.9 | 7.8 | 13 | More work: a doubtful gate takes larger samples. |
| From acceptance to the audit | 47 | 117 | 196 | Waiting for an evaluation and earlier audits, which shared cores with the first steering job |

| Milliseconds | Requests | Typical | Slowest 1% |
|---|---|---|---|
| A light client's read | 89,711 | 4.0 | 20 |
| A light client's poll | 26,053 | 8.1 | 64 |
| A validator's signed request | 76 | 17 | 90 |
| A contributor's signed request, on its link | 102 | 96 | 338 |
| One range of an upload | 340 | 469 | 596 |
| One range of a snapshot | 859 | 2,741 | 3,103 |

## Up to the 90%

The shares are of 1,633 samples of each process. A process that computes during a transfer counts as computing.

| Share of the time, % | Computing or runnable | Only sending or receiving | Disk | Waiting | CPU s | Seconds in the run queue | GB written | Peak GB |
|---|---|---|---|---|---|---|---|---|
| Three contributors | 57 | 35 | 0.0 | 8 | 2,791 | 1,045 | 47 | 5.7 |
| The validator | 80 | 0.1 | 0.0 | 20, for a version | 3,524 | 2,600 | 2.2 | **20.7** |
| Five replicas | 29 | Not separated | 0.1 | 71, for requests and links | 1,192 | 1,152 | 5.6 | 0.9 |
| The cheaters | 23 | 16 | 0.0 | 61, mostly for their release | 270 | 177 | 3.5 | 11.9 |
| The harness, with the links' proxies | 31 | Not separated | 0.0 | 69 | 263 | 217 | 5.0 | 26.7, while scoring |

- Contributors waited 2.8% for the gate, 2.5% while joining, and 1.6% within their turns. No process read from the disk: the page cache had every file.
- The cores were 79% busy, idle for 21%, and waited for the disk for 0.2%. A fifth of the busy time was outside the run: the samplers, and other programs.
- The validator's threads were in an audit or evaluation in 58% of the samples, in steering in 58%, in a gradient in 35%, sketching a delta in 19%, and in a gate in 12%.
  A median audit took 30 s. Steering took 129 to 143 s, and 355 and 425 s with a new metric. No gate waited for them.

## Each gap

The median gap was 22 s. Eleven took 87 to 153 s, about every third, because the three contributors moved in step and each needs 159 s for a newcomer. Five of them came before version 17.
Each gap is assigned to what the next version's author was doing:

| Joining | Snapshot | Catching up | Training | Upload | Gate |
|---|---|---|---|---|---|
| 4% | 32% | 6% | 40% | 9% | 8% |

Nothing stalled at versions 16 and 32: the next gaps were 22 and 117 s, and the snapshots of version 16 took 63 to 66 s like the others.
Contributors never download and train at once, and that is most of the distance to the limit. With 14 of them the handoff limits the rate instead, so [F1787](bugs/F1787-gaps-at-full-size.md) has another cause.

## Method

    mirelay simulate COPY.toml --data PHOTOS --directory run --initial-model model --report report.json

- Phases, gaps and latencies are from `run/history`. A newcomer's phases end at its first and last `exchange` for weights, `turn_assigned`, `turn_sent.encoded_s`, `turn_submitted`, `version_accepted` and `turn_audited`. Job durations are in the validator's log.
- Each second, a script read every thread's `stat` and `schedstat` under `/proc/PID/task`, each process's `io` and resident size, and the eight cores in `/proc/stat`. A sample is computing if any thread is in state R,
  else disk if one is in state D, else sending if an `exchange` of weights, a blob, a segment or a probe spans it, and else waiting. Run-queue seconds are summed over threads.
- Every 2 s, `py-spy dump --nonblocking` recorded the validator's stacks.
- To fit 25 GB of disk, a script replaced equal snapshots by hard links, 68 times. The run then peaked at 17 GB.
