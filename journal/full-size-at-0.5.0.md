# Release 0.5.0 at full size

These figures are the starting point of the work on [the member's slot](member-slot.md), the transport, [the gate](bounded-gate.md) and pay.
**The network paid 253 honest people an hour, and only 73 at the end. A version took 8.9 s, where the hardware needs 1.5.**

## The run

It is one run of `scenarios/real/target.toml` on separate machines, at cf149dd0 with seed 1: DINOv2-large with 25M trained parameters, Tiny ImageNet, home links and 2,000 waiting clients.
Its time limit stopped it at version 234. Three sites were 70, 110 and 150 ms apart. The 32 virtual AMD EPYC machines shared their hosts, and had 130 cores:
20 laptops with four, five replicas with three, two validators with eight, and five machines for the harness, the cheaters and the waiting clients. A laptop reached 698 to 1,601 GFLOP/s in bfloat16.

No promise was violated, no process crashed, and no honest credit was lost.

## Duration and limit

The 234 versions took 2,137 s, which is 6.0 times the limit. Half of them existed after 982 s, and 90% after 1,902 s. [The rate's entry](turn-rate.md) counts the GFLOP.

| Limit | Basis | Seconds |
|---|---|---|
| **The serial path**, 1.51 s a version | Download of 2.1 MB at 100 Mbit/s with a round trip, 0.21. The member's 80 GFLOP at 854 GFLOP/s, 0.09. Upload at 20 Mbit/s with a round trip, 0.87. Two commits, 0.14. The gate's 128 photos of 3.3 GFLOP at 2,067 GFLOP/s, 0.20. | **354** |
| The 20 laptops | Each of 257 newcomers downloads 102 MB, and computes 190 photos of 46 GFLOP. | 237 |
| Admission, a parameter | One member in 4 s | 936 |

| Turns, with the time since the preceding verdict | Count | Seconds | Share |
|---|---|---|---|
| Honest and paid | 150 | 1,027 | 48% |
| Honest, accepted, unpaid | 73 | 616 | 29% |
| Honest and refused | 33 | 262 | 12% |
| Cheating, accepted | 11 | 126 | 6% |
| Cheating, refused | 14 | 106 | 5% |

Outside those 2,137 s were 274 s for version 0, 150 for accounts and directories, 100 for settling, 241 for scoring and 88 for merging the records.

## Phases

Gaps between versions were 8.1 s at the median, 15.2 at 90%, 24.7 at 99% and 29.9 at most. Each of the eight longest had a refusal.

| Part of 222 honest handoffs, s | Mean | Median | 90% | Longest | Its cause |
|---|---|---|---|---|---|
| Refused submissions on that head | 1.58 | 0 | 8.24 | 19.7 | Two consecutive honest refusals |
| Following | 0.42 | 0.38 | 0.60 | 4.2 | The first slot was a `late-submission` cheater's. |
| Last step | 0.97 | 0.73 | 2.03 | 5.9 | That cheater, during whose slot three steps ran |
| Encoding, up to the upload | 1.43 | 1.29 | 2.63 | 8.9 | The wait for the end of that slot |
| Upload | 1.37 | 1.31 | 1.76 | 2.7 | A leader 150 ms away |
| Commit | 0.28 | 0.23 | 0.36 | 1.6 | The leader had just been killed. |
| **Gate** | **2.89** | 2.26 | 5.50 | 11.8 | 11.6 s of computation |

| Phase of 223 accepted newcomers, s | Median | 90% | Longest | Its cause |
|---|---|---|---|---|
| Joining and loading | 4.9 | 9.5 | 16 | A process's first account imports torch. |
| Snapshot | 9.1 | 10.3 | 13 | 8.2 s for the link, and 20% steal time |
| Frozen layers and practice | 27 | 56 | 171 | 721 photos, and 37% steal time |
| Ticket to call | 3.2 | 25 | 85 | The 20 laptops started together. |
| **Call to assignment** | **69** | 96 | 133 | The partition |
| Assignment to last step, of which steps are 9.3 at the median | 35 | 58 | 91 | Eleven earlier members |
| Last step to verdict | 6.6 | 10 | 18 | A `late-submission` cheater |
| Acceptance to audit | 15 | 47 | 119 | Gates moved to its validator, and paused its audits. |
| Audit to settlement | 88 | 99 | 102 | The window of 100 s |
| Total | 267 | 317 | 414 | The 721 photos |

| Request, ms | Answered | Median | 99% |
|---|---|---|---|
| Poll of a waiting client, as far as recorded | 170,040 | 161 | 639 |
| Status, by a contributor | 3,334 | 53 | 606 |
| Signed request of a contributor | 716 | 231 | 800 |
| Range of a blob | 6,964 | 242 | 1,048 |
| Range of an upload | 681 | 483 | 1,399 |
| Range of a snapshot | 1,098 | 2,442 | 3,126 |
| Status, by a validator | 6,260 | 7 | 35 |
| Signed request of a validator | 545 | 159 | 233 |

## Shares of time

The states come from one sample of `/proc` a second. A runnable thread counts as computing, then one in state D as disk, then a recorded transfer as network. For a replica, a transfer is a second with over 1 MB of traffic.

| Percent | Computing | Network | Disk | Waiting | CPU s | GB written | Peak GB |
|---|---|---|---|---|---|---|---|
| The 20 contributors | 32 | 10 | 0.1 | 58: 34 called, 17 as members, 4 queued, 3 other | 29,090 | 56 | 6.8 |
| The validator with 75 gates | 76 | 0.5 | 0 | 24, for jobs | 6,691 | 2.6 | 7.5 |
| The validator with 206 gates | 89 | 0.9 | 0 | 10, for jobs | 9,657 | 3.1 | 7.9 |
| One replica | 28 to 41 | 28 to 49 | 0.1 to 0.2 | 14 to 44, for requests | 611 to 891 | 2.2 to 2.4 | 0.7 |

The laptops mostly waited for the serial path, so adding some would have gained nothing. Validators spent 850 s on gates, 1,949 on audits, 341 on evaluations and 2,232 on 20 steering jobs.
The longest of those took 419 s, and the rate measured at version 35 took effect at version 83.

A profile at 20 Hz covered the 600 s from version 55 to 126. Each time includes the function's callees.

| On the serial path | Function | Seconds |
|---|---|---|
| 88 gates of 233 s | `_check_benefit`, which evaluates the midpoint | 80 |
| | `_test_in_float32`, below half a reference norm | 62 |
| | `find_harmed_group` | 12 |
| | `_check_harm_bound` | 5 |
| | `decode_thumbnail`, within those, in spite of cached frozen layers | 19 |
| Five handoffs of 21 s, to the end of the upload | `get_live_weights`: a pending update, 3.9, and `check_frozen_parameters`, 1.4 | 5.4 |
| | `run_step` | 3.6 |
| | The scenario's CPU throttle | 2.6 |
| | `check_result` | 1.0 |
| | `encode_result` | 0.5 |
| | The rebase | 0.3 |

The codec is thus a small part of "encoding". In two contributors' whole profiles, `get_live_weights` had 46 s, and `encode_result` 8.

## By block

| Versions | 1 to 50 | 51 to 100 | 101 to 150 | 151 to 200 | 201 to 234 |
|---|---|---|---|---|---|
| **People paid an hour** | **395** | **346** | **300** | **145** | **73** |
| Versions an hour | 449 | 412 | 416 | 345 | 356 |
| Honest turns | 49 | 60 | 52 | 57 | 39 |
| Paid | 44 | 42 | 36 | 21 | 7 |
| Accepted without pay | 5 | 4 | 12 | 26 | 26 |
| Refused with `group_harm` | 0 | 14 | 2 | 0 | 0 |
| Refused with `no_benefit` | 0 | 0 | 2 | 9 | 6 |
| Scaled down by the client | 10 | 0 | 25 | 26 | 27 |
| Wasted uploads, of all | 11 of 60 | 9 of 69 | 28 of 80 | 32 of 88 | 27 of 66 |
| Gate, s: mean; median; 90% | 2.7; 1.2; 8.7 | 2.4; 2.6; 4.5 | 2.9; 1.9; 5.2 | 3.7; 3.0; 6.3 | 3.7; 3.6; 6.2 |
| Validators' CPU s a version | 64 | 68 | 63 | 80 | 75 |
| As a share of the contributors' | 61% | 58% | 49% | 60% | 53% |
| Final test accuracy, from 45.3%, with a standard error of 1 | 64.9 | 70.1 | 71.1 | 72.4 | 73.8 |
| Final test loss, from 3.256 | 1.558 | 1.253 | 1.244 | 1.173 | 1.179 |

The last 14 versions earned nothing, because 1,024 secret examples no longer measured a turn. The 88 scaled turns needed 1.9 s to encode instead of 1.2, and caused 90 of the 107 wasted uploads.
Two laptops rejected bfloat16, and their last steps took 1.5 s.

## Faults

Each ran once.

| | SIGKILL of the leader after version 152, for 30 s | Partition after version 191, for 60 s |
|---|---|---|
| Cut off | One replica | The leader, another replica, seven laptops, a third of the waiting clients, and the validator without gates |
| Until a new leader; until the next event, s | 1.0; 1.3 | 1.4; 4.0 |
| The gap before, s | 7.0 | 10.7 |
| **The gap with the fault**, s | **8.4** | **15.3**, including a refusal |
| The next gaps, s | 7.2, 8.7, 8.9, 8.1 | 7.1, 7.3, 5.3, and 24.4 with two refusals; 9.6 and 7.5 after it ended |
| Lost turns | 0 | One, voided and refunded |
| Recovery | A follower 3.3 s after its restart | The validator's next audit ended after 10 s. |
