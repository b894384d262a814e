# The handoff's transport

With a tiny model, a version took 0.88 s, although its round trips and bytes need 0.25. [Channels](channels.md), [streamed uploads](streamed-uploads.md) and
[pipelined commits](pipelined-commits.md) have the decisions. **The goal of 0.5 s is missed: the mean is 0.57 s, and was 0.93.** The median is below it unless the leader is in the farthest site.

## Method

`mirelay simulate` ran five replicas in sites 70, 110 and 150 ms apart, two validators in the first two sites, and honest devices on links of 100/20 Mbit/s and 40 ms, at depth 8.
The synthetic model had deltas of 27 kB or 1.96 MB. Wrappers logged each request, effect, proposal and commit. **All 14 to 21 processes, with the links' proxies, shared 4 cores of a busy machine.**
The proxies have no TCP slow start. A run measured 25 to 36 s, so a mean is uncertain by about 40 ms with 27 kB, and 100 with 1.96 MB.

## The serial steps

Release 0.5.0 and f41c6082 alternated, with seeds 100 to 102, and the leader once in each site. There were 13 devices with 27 kB, and 6 with 1.96 MB.
The second commit also has a new gate, encoder and optimizer. R is the member's round trip to the leader, 40 to 190 ms. The limits are for a leader beside its validator.

| Mean of three runs, ms | 27 kB: before | After | Limit | 1.96 MB: before | After | Limit |
|---|---|---|---|---|---|---|
| The member learns the head | 95 | 95 | R/2 | 83 | 94 | R/2 |
| Delta downloaded and applied | 87 | 29 | 2 | 298 | 218 | 157 |
| Step and encoding, or waiting for a ready member | 21 | 96 | Arithmetic | 142 | 188 | Arithmetic |
| Upload, until the leader has the submission | 382 | 134 | R/2 + 11 | 1,267 | 999 | R/2 + 784 |
| Until the validator has the job, with commit 1 before | 157 | 32 | 0 | 171 | 27 | 0 |
| Gate | 58 | 46 | Arithmetic | 75 | 81 | Arithmetic |
| Until the verdict is proposed | 42 | 26 | 0 | 46 | 23 | 0 |
| The last commit | 94 | 106 | 70 | 93 | 99 | 70 |
| **Total** | **935** | **566** | **190** | **2,175** | **1,728** | **1,120** |
| Each run's mean | 815, 873, 1,116 | 523, 530, 645 | | 2,098, 2,107, 2,321 | 1,581, 1,660, 1,943 | |
| Each run's median | 827, 844, 1,179 | 453, 429, 545 | | 2,083, 2,039, 2,295 | 1,486, 1,485, 1,948 | |

The limit with 27 kB was 250 ms while the two commits followed each other.

## What each change gained

Each row is one run of that commit, with the leader and the gate in the first site, and 9 or 6 devices. The rows are cumulative, because later changes need the channel.

| Mean and median gap, ms | 27 kB | 1.96 MB | The step that it shortens, with 27 kB |
|---|---|---|---|
| Before (276c65a0) | 813, 793 | 2,132, 2,020 | |
| Pipelined commits (3efe2c12) | 796, 806 | | Waits for commits: 129 to 12. The other steps were slower in this run. |
| Checkpoints in the background (efc147d5) | 719, 754 | | None measurably. The two runs differ mostly by noise. |
| Channel (fe0e543c) | 543, 564 | | Upload: 299 to 136. Learning the head: 102 to 66. |
| Streamed upload (06e9560f) | 543, 503 | 1,623, 1,561 | Upload and submission: 197 to 90; with 1.96 MB, 1,207 to 835 |
| Forwarding (6874080a) | 524, 443 | 1,689, 1,597 | Gate: 82 to 62. Commit: 99 to 87. |
| Early request for the delta (62ab7ce7) | 538, 472 | 1,657, 1,562 | Download: 83 to 34; with 1.96 MB, 309 to 255 |

From the channel on, the mean with 27 kB no longer falls, because the chain then waits for members.

## Failover

One run each, with 27 kB. No fault cost an honest turn.

| Longest gap, s | Leader killed | Paused | Partitioned | Gating validator killed |
|---|---|---|---|---|
| Release 0.5.0 | 2.3 | 2.7 | 2.9 | 5.1 |
| f41c6082 | 1.5 | 1.5 | 2.5 | 2.0 |

## What stands in the way

1. **Devices are not ready in time.** In the first site's run, only 0 to 4 of 13 devices were members. A device needed 2.8 s from its preparation to its next assignment, and 4 more devices raised the rate no further.
   I suspect its chase of the head, which costs a round trip for each delta, but did not confirm it. Its step and encoding take a median of 44 ms, and a mean of 118.
2. **Some uploads still open a connection:** 11 of 180 with 27 kB, and 19 of 72 with 1.96 MB, including the start-up. Before, nearly all did. In the runs that I traced, these devices
   had [switched to a route through a follower](channels.md#open) while all processes started, and kept it for up to 30 s.
3. **A leader in the farthest site stays,** because a handover needs a gain of 250 ms. That costs about 120 ms with 27 kB. A lower threshold needs a round trip that load does not inflate, or leadership would flap.
4. **The cores.** A commit takes 94 to 97 ms against 80 before, and the head takes 90 ms against a mean R/2 of about 55.
5. **With 1.96 MB, the uplink is half of the gap.** Only smaller deltas, or an upload before the slot, remove that.
