# The rate of the target workload

## Problem

The target is 600 paid honest accounts an hour with DINOv2-large at 112 pixels and 25M trained parameters, and 300 with SmolLM2-360M.
The first run of `scenarios/real/target.toml` gave 65 and never reached its report. **The timed run gives 367, so the target is missed.**
[Another entry](rate-on-separate-machines.md) has the runs that share no cores.

All runs used a virtual 32-core AMD EPYC with bfloat16 instructions. Each ran once. Rehearsals used CIFAR-100, and the timed run
Tiny ImageNet, on which nothing was tuned before it.

## The timed run

    mirelay simulate scenarios/real/target.toml --data TINY_IMAGENET --seed 1 --initial-model MODEL

Commit bb5b99fd, with three validators of four threads. It had 26 cores, and other programs used up to three of them. `MODEL` came from
the same scenario and seed at 3db2a1f0. After version 40, the preparing threads were changed by hand from nice 19 to `SCHED_IDLE`, and
a profiler sampled the contributors for one minute.

| Figure | Measured | Target |
|---|---|---|
| Paid honest accounts an hour | **367**: 107 in 1,048 s | 600 |
| Test accuracy of the export at versions 0, 20, 40, 60, 80, 100 and 120, % | 44.5, 55.0, 62.3, 66.7, 66.8, 68.6, 68.9 | |
| Gap between versions: median, p99 and longest | 7.7, 18.2 and 39.1 s | p99 within 3 medians |
| Validators' CPU time, of the honest contributors' | **56%** | 25% |
| A replica's growth | 35 GB a day, or 57 scaled to 600 an hour | 100 |
| A contributor's download beyond the backbone: median and largest | 152 and 217 MB | 300 |
| Promise violations | 0 | 0 |

Of 127 honest turns, 107 were paid, 9 earned nothing, 7 were refused and 4 were dropped while they waited. Five of the refusals named one class, within two minutes.
Of 14 cheating turns, four were accepted: two `small-sign-flip` for nothing, and two `flipped-class` for 21 credits. Honest turns earned 1,834.
The test set has 2,048 photos, so an accuracy has a standard error of one point. No run at depth 4 with large deltas exists for comparison.

### The serial path

| Part, s | Mean | Median | Roofline | Basis of the roofline |
|---|---|---|---|---|
| Follow: learn of the version, download, apply, rebase | 1.14 | 0.53 | 0.25 | 1.8 MB at 100 Mbit/s, and a round trip. The mean includes waits for a ready member. |
| Last step | 1.37 | 1.27 | 0.1 | 8 photos of 10 GFLOP, on four cores of 230 GFLOPS |
| Update and encoding | 1.04 | 1.27 | 0.2 | The design's budget. Some updates fall into the last step. |
| Upload | 1.12 | 1.06 | 0.8 | 1.8 MB at 20 Mbit/s, and a round trip |
| Commit | 0.33 | 0.19 | 0.15 | Two round trips |
| Gate | 3.70 | 2.64 | 0.45 | 128 photos of 3.3 GFLOP, on four cores |
| Sum | 8.7 | | 2.0 | |

| Versions | Median gap, s | Median gate, s | State |
|---|---|---|---|
| 2 to 6 | 4.5 | 1.1 | Few newcomers were preparing yet. |
| 7 to 40 | 7.2 | 2.2 | Every core was busy. |
| 42 to 120 | 7.8 | 3.9 | Turns gained less, so more gates were doubtful. |

With 200 classes, a gate evaluates 128 photos. A doubtful one also evaluates a midpoint and the parent on up to 512, which makes 1,152 passes and 9 s.
Steering had raised the learning rate by a factor of 4 to 5 at that time. Whether that caused the doubt was not tested.

A delta had about 1.8 MB of its 3 MB, because a member sends only what fits the rest of its slot of 4 s. On busy cores, it submitted after
about 4 s, so further slots started, and 231 of 354 uploads were wasted.

### CPU time

One core reaches 230 GFLOPS in bfloat16 and 85 in float32. The 22 frozen blocks take 36 GFLOP for a photo, or 0.16 s. They measure 0.23 s, 82% of it in matrix products.

| Role | Cores | CPU s per version | Main parts |
|---|---|---|---|
| Honest contributors | 11 | 100 | The frozen blocks for a mean of 240 photos, 55; training, 19; two practices, a check of the precision, and wasted updates |
| Validators | 6.9 | 60 | Audits with their gradients, steering, gates and evaluations, in the ratio 9 : 4 : 2 : 1 |
| Cheaters | 1.6 | 14 | Each computed the frozen blocks for the same 256 photos. |
| Replicas and their workers, the harness, 2,000 waiting clients | 2.2 | 19 | |

That is about 190 CPU s. 600 paid accounts need about 670 versions an hour, for which 32 cores have 170 CPU s each. **One machine is therefore short of
cores even without a serial path.** Real newcomers bring their own. The large parts are near the processor's limit, so only less work helps.

## Chat, on eight cores

`scenarios/real/target-chat.toml` **has not run at its own size**. This run had eight cores, eight contributors' processes, one validator of six threads,
`turn_count = 50` and `time_limit_seconds = 780`. It used Schema-Guided Dialogue, with one service in each collection, and seed 1. Its code was that of 7f06a9d3, less a few
unrelated commits. Version 0 and the limits predate the change to Muon in bb5b99fd.

| Figure | Measured | Target |
|---|---|---|
| Paid honest accounts an hour | **130**: 29 in 803 s. Two more earned nothing, and two were refused. | 300 |
| Test loss; token accuracy | 2.267 to 2.058; 53.3% to 55.4% | |
| Gap between versions: median and p99 | 14.5 and **106 s** | p99 within 3 medians |
| The gap of versions 2 to 8, while prepared newcomers were waiting | 7.7 to 9.4 s | 10 s |
| Mean encoding, upload, commit and gate | 1.7, 1.7, 0.2 and 3.0 s | |
| Validator's CPU time, of the honest contributors' | **97%** | 25% |
| A replica's growth; the largest download | 28 GB a day; 189 MB | 100; 300 |
| Promise violations; accepted cheats | 0; 0 of 5 | |

The long gaps were waits for a prepared newcomer, who got under three of the eight cores. The serial path would permit about 400 versions an hour.
Two findings are open:

- The validator evaluated in float32, where a gate took up to 23 s and an early audit about 50 CPU s.
- All 31 accepted turns exceeded the norm's cap and were scaled down, which repeats the encoding on the serial path. The cause is not established.

## Changes

Few changes ran alone at full size, because one run takes the whole machine for 35 minutes.

| Change | Evidence |
|---|---|
| Accounts share one download of the frozen blobs, by hard links | Before, 24 processes and each scripted account fetched 1.2 GB through two proxies in the harness's event loop. In a rehearsal afterwards, that loop's median lag was 5 ms. |
| The split records its collections' sizes, so that the harness does not index them | From the start to the registrations, with a saved model: 269 s before and 46 s after, on CIFAR-100 |
| The test set is loaded after the run | Not timed. It computed the frozen blocks in float32 before any contributor started. |
| No pause for a scripted account until two minutes before the end | By reading: the network would have paused at version 71 until the last cheater had prepared. |
| OpenMP threads wait passively, and a contributor has four | Not timed alone |
| A wide update orthonormalizes its subspace by `eigh` instead of `qr` | Twelve calls on four busy threads: 0.66 s before, 0.10 s after. On one thread: 0.04 and 0.09. `qr` had synchronized its threads too often. The results differ by 2e-5 in float32. |
| Two bugs of the harness | [F1500](bugs/F1500.md) and [F1501](bugs/F1501.md) |
| bfloat16 in validators, a longer lease, and a split last step | [validator-scaling.md](validator-scaling.md). Validators fell from 600 to 60 CPU s a version. |

These followed the timed run, and **the photo scenario has not been timed with them on one machine**:

| Change | Expected, by arithmetic |
|---|---|
| Two validators with eight threads | One gradient fewer, or 12 CPU s a version, and half the duration of a doubtful gate |
| The cheaters share one prefix cache | 7 CPU s a version |
| A large model is scored in bfloat16, 16 examples at a time | Less than half of the 437 s that scoring took on eight cores |

## What the harness does not charge

| Choice | Reason and effect |
|---|---|
| The backbone's download is not shaped or counted. | A real device has it before it takes a ticket. Each account still hashes it, and downloads the trained weights over its own link. |
| A process selects its backend once, for all its accounts. | A real device does it once, in the queue. It would add up to 68 CPU s to each newcomer. |
| A newcomer computes her frozen blocks before her ticket, at idle priority and at full speed. | A real device does it among the 256 most senior tickets. The time still falls into the run. The first 20 accounts prepare before it, and the unused last ones within it. |
| The 2,000 waiting clients decline calls. | They load the replicas. Only 20 processes take turns, each with one new account after another. |

## Start-up and end

| Phase | Seconds | Cores |
|---|---|---|
| The first index of 100,000 photos, which is then cached | 250 | About one, because of the interpreter lock |
| Version 0, the metric and the gate's limits | 230 | 8 |
| Splitting the photos, converting the model and writing the network | 80 | 1 |
| Registering 40,000 accounts | 42 | 1 |
| Until every process has its first ticket | 255 | 8, then 26 |
| Settling; scoring; checking the replicas and reporting | 110; 437; 85 | 8 |

## Earlier runs

The first run, at 27c5fbe8, accepted 13 honest turns in 723 s, with gaps of up to 207 s. Its three validators evaluated in float32, and its lease was 3 s.
Its requests timed out for more than a minute, and the harness's lag was not recorded then. The same symptom returned with F1500, when one client saturated
the event loop that also carries the replicas' links. So that loop can cause it. In the timed run, its largest lag was 0.3 s, and the proxies stayed in it.

That was 68 versions an hour, at a load average of up to 40, and the first version came only after 647 s (F1492). At least three honest turns lost their lease, and each validator used 2.5 to 3 cores.
With a three-block model of the same trained size, a gate took 3 to 7 CPU seconds, an audit 15 to 30, and one steering job 335, which blocked an audit and stopped the chain for 100 s.
Of the changes that were then waiting, only early slots under attack (2999381e, b372e861) stayed unmerged ([F1541](bugs/F1541-missed-slots.md)).

A rehearsal with six processes on eight cores made versions 2 to 6 at gaps of 7 to 12 s, and then had no prepared newcomer for a minute.

## Wrong guesses

- `SCHED_IDLE` was expected to restore the gaps of the idle machine. The median time from a version to the next submission fell from 4.6 to 3.8 s,
  but longer gates outweighed that. Other things changed too, so this is no controlled comparison.
- The gate's cost was taken from the first versions, where no turn is doubtful. It more than tripled.
- A model of three blocks was meant to have the same serial path. Its validator chose another precision, and it has no cost for newcomers.
- Arithmetic gave 75 CPU s for a newcomer. It omitted the practices and the wasted updates.
- The smoke run was expected to cover the scenario. It missed [F1330](bugs/F1330.md), F1500 and F1501.

## Next

1. Evaluate the parent on a gate's further samples while the validator waits for the submission. That removes 384 of the 1,152 passes from the serial path, for more CPU time.
2. Share a gradient between validators, or audit on one.
3. Derive the slot and the admission interval from measured handoffs, so that slow gates cause neither early slots nor dropped members.

## Not run

Faults at this rate on one machine, a second seed, and depth 4 with large deltas.
