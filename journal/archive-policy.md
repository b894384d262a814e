# Bounded storage, and one build of each snapshot

## Problem

At a version a second with 25M trained parameters, a replica kept about 240 GB a day, until the operator ran `mirror archive` with the network's key.
Each replica rebuilt a snapshot of 100 MB every 16 versions, decoded the same deltas again for the running average, and sent every newcomer's bytes.

## Who archives

| Option | Verdict, by reasoning |
|---|---|
| A schedule for `mirror archive` | The operator's key stays online, and each run lists both stores, which grows with the chain. |
| The leader | Every replica holds the credentials of both stores, so one compromised replica can erase the only copies. Uploads share the link and the process of consensus, and each election interrupts them. |
| The validators | The same credentials on the machines whose cores are scarcest. |
| **A service with a delegated key** | Chosen. It is one more process, but its failure only delays deletions. |

The policy is a ledger entry with two URLs, the number of kept versions and the archiver's key. That key can send only `archive_versions`, only for those URLs, and never within the kept versions.
All earlier conditions of that command still hold. The key is as sensitive as the stores' credentials, since it can claim a copy that does not exist.

The service stores no progress. It uploads a segment to the first store when it is accepted, but reads both copies back only just before it records them: a check at upload time would trust the store for as long as the version is kept.
It asks for each file's size instead of listing a store, so its memory does not grow. Its scrub starts at a random version, and after its start or a repair compares the sizes of all other files without pauses.
After a file is missing in both stores, it archives nothing more, because such stores should not receive further only copies.

## Each version is decoded once

With a mirror, a replica builds the newcomers' snapshot only while clients ask it for one. That also suits an HTTP cache, which asks only its origin. The archiver builds each snapshot from the segments that it publishes.
The pass that updates the average writes the checkpoint too. Without a mirror, two passes remain: sharing them needs either weights and average resident in a child process, or an average written every 16 versions, and would save 0.03 CPU s a version.

The mirror lags the head by the time of one build and upload. A newcomer in that time would make a replica build the snapshot after all, so she takes the previous one if a `HEAD` request finds only that. She also catches up
through the mirror, except for the newest three versions, on one connection. These two changes were not measured separately.

`python -m benchmarks.storage_costs DIRECTORY --second-store OTHER_DISK`: 25M parameters, deltas of 1.9 MB, three replicas, a version and a newcomer every 2 s, downlinks of 100 Mbit/s, 128 versions.
Author and validator are scripted. All processes shared three cores of a loaded machine, and each column is one run. "Before" is the commit before the policy, without a mirror.

| For each version | Before | After | Least, computed |
|---|---|---|---|
| Follower, CPU s | 0.57 | 0.36 | 0.06: decoding 0.034, and averaging 0.028 |
| Leader, CPU s | 0.76 | 0.55 | |
| Archiver, CPU s | | 0.11 | 0.04 |
| Disk writes of a replica, MB | 10.8 | 3.8 | 1.9 |
| A newcomer's download, MB | 123.7 | 124.1 | 100 |
| Of that from the replicas, MB | 123.7 | **5.7 (4.6%)** | |
| Newcomer ready, median and maximum, s | 10.2, 13.8 | 10.4, 12.5 | 8 |
| Kept by a replica without an archive, computed, MB | 2.7 | 2.1 | 1.9 |
| Kept by a replica with an archive, computed, MB | 2.7 until a command | 0.012: the ledger | |

I expected the follower near 0.1 s. A run without any pass still took 0.27 s in 2.9 s. A profile shows the event loop, the write counter, the scrubber and small requests, and no single large item.
The replicas also send each delta to the archiver once, and the leader to each follower and validator, which the table omits.

## Checkpoints by bytes

A checkpoint every 128 versions adds 41% to deltas of 1.9 MB. Replicas now keep old ones at a multiple of 128 that the genesis determines: 512 here, which adds 10%, and at most 1,024, which bounds a replay.
The archive's boundary moves in the same steps, so its base checkpoint already exists.

- The newest 384 versions keep every 128th, because an export starts at the newest average.
- The archive keeps every 128th. Thinning it would save a fifth of its bytes, but a read of an archived version would download four times as many deltas, and released archives would differ from new ones.
- Spacing by the deltas' real sizes was rejected: a checkpoint would no longer follow from its own record.

## A long chain

The scripted authors of `benchmarks.endurance` relayed 10,000 versions of 1,024 parameters over three replicas, with `--keep 512` and two directory stores, in one run. The table has the peaks of one replica in the last 1,000 versions.

| Version | Fault | Unarchived versions | Blobs, checkpoints, snapshots and averages, MB | State, MB | Archiver's memory, MB |
|---|---|---|---|---|---|
| 2,000 | | 651 | 3.7 | 9 | 97 |
| 4,000 | The archiver was killed | 652 | 3.8 | 16 | 97 |
| 5,000 | A store was unreachable for 485 versions | 1,045 | 5.1 | 11 | 99 |
| 7,000 | The first store was erased | 660 | 3.8 | 16 | 100 |
| 10,000 | | 655 | 3.9 | 22 | 101 |

Only the averages grow, with the logarithm of the chain. The ledger's state is an index of the log, and grows with it by about 2 kB a version.

## Faults on the way

- In that run, the erased store still lacked 2,100 of its 6,000 blobs at the end. The scrub paused again at the first intact version, which had been archived after the erasure. It now finishes a whole pass, and starts with one. Restarted on the same stores, it copied the 2,104 blobs within 30 s. The promise check of that run did not complete.
- The service sometimes ignored its cancellation, and a test hung. `asyncio.wait_for` of Python 3.11 returns the result of an operation that ends at the same moment. `asyncio.timeout` does not.
- The first long run archived on time up to version 5,000, and then once a minute: the archiver's key had an account's quota of ledger writes. It is now exempt, like the operator's.
- The collector deleted for at most 0.1 s in every 10 s, which limits the rate of versions. It now continues in slices of 0.01 s.
