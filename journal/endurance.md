# 40,000 versions on real replicas

## Question

Do the promises hold, and do rate, memory and disk stay constant, over a chain that a network reaches within a day? From version 5,000 on, the rate may fall by 10%,
and memory and disk apart from the log may grow by 25%.

## Method

`python -m benchmarks.endurance DIRECTORY` runs real replicas behind the simulator's proxies and launcher, a real archiver, and two directory stores. It grows from three replicas to five
at version 1,250, injects a seeded fault after every 500 versions, and empties two disks at version 35,200. Replica 0 is restarted only once, after the growth, because a restart hides a leak.

**Authors and validator are scripted.** Four authors at a time submit random deltas of 1,024 parameters, each from a new account. They share connections and weights, so none downloads a head.
The validator accepts everything with the full score, so the run says nothing about a validator's memory. Both reach the two added replicas without a proxy.

The simulator's checker reads what authors, validator and harness sent and received. At the end, every version is replayed once for each replica, from its own segments and from one of the stores.

## Result

One run with seed 100 took 75 minutes on 4 cores: **40,000 versions from 40,000 accounts, all paid, no violation and no crash**, under 71 random faults that took effect.
39,424 versions were archived. Each added replica voted after 10 s, and the two emptied ones served again after 36 s.
The table has every second block of 2,500 versions. Other jobs shared the cores for parts of versions 5,000 to 22,500, which explains the low rates there.

| Up to version | 5000 | 10000 | 15000 | 20000 | 25000 | 30000 | 35000 | 40000 | Change since 5000 |
|---|---|---|---|---|---|---|---|---|---|
| Versions a second | 9.1 | 6.7 | 9.0 | 5.7 | 10.4 | 10.6 | 13.4 | 9.3 | +1% |
| Longest gap, s | 2.4 | 0.9 | 4.9 | 2.6 | 2.0 | 0.6 | 1.6 | 2.9 | +20% |
| Directory state of replica-0, MB | 9.2 | 20.4 | 32.1 | 42.7 | 53.2 | 64.9 | 75.5 | 85.6 | +833% |
| Disk without log and state of replica-0, MB | 3.1 | 3.1 | 3.2 | 3.2 | 3.3 | 8.7 | 3.9 | 3.7 | +18% |
| Log of replica-0, MB | 39.7 | 84.5 | 132.6 | 179.1 | 225.9 | 272.8 | 319.9 | 365.8 | +822% |
| Memory of archiver, MB | 101.4 | 103.1 | 103.9 | 106.2 | 108.4 | 108.9 | 110.0 | 111.4 | +10% |
| Memory of replica-0, MB | 164.1 | 185.5 | 183.5 | 187.5 | 196.9 | 389.6 | 404.2 | 396.7 | +142%, goal missed |
| Memory of replica-1, MB | 142.4 | 156.0 | 150.6 | 165.6 | 153.7 | 157.6 | 160.6 | 187.0 | +31%, goal missed |
| Memory of replica-2, MB | 162.7 | 145.1 | 150.5 | 162.7 | 171.1 | 158.8 | 187.1 | 175.1 | +8% |
| Memory of replica-3, MB | 156.4 | 144.4 | 149.5 | 162.6 | 183.1 | 160.5 | 144.9 | 174.9 | +12% |
| Memory of replica-4, MB | 163.9 | 144.2 | 149.8 | 168.3 | 182.4 | 158.2 | 178.8 | 181.1 | +10% |
| CPU of replica-0, ms a version | 46.8 | 81.6 | 78.1 | 45.9 | 36.6 | 79.9 | 30.0 | 59.6 | +27% |
| CPU of replica-3, ms a version | 39.9 | 38.2 | 41.2 | 49.9 | 36.2 | 39.3 | 33.0 | 38.9 | -3% |

| Goal | Result |
|---|---|
| Rate | Met: 9.1 and then 9.3 versions a second. The machine's other load moved it between 5.7 and 13.4, so a loss of 10% could hide. A follower's CPU time for each version did not grow. |
| Disk | **Missed.** The state snapshot indexes every turn, receipt and account, at 2.2 kB a version, which is a quarter of the log. Everything else grew by 18% on replica 0. |
| Memory | **Missed** on two replicas. Replica 0 had grown by 19% at version 27,500. Then, just after a partition, 32 connections started its three workers, of 65 MB each, which never stop. Replica 1 was compared shortly after a restart. |

The archiver fell behind for the five minutes of one leader's term, from version 26,800 on, and then caught up. The probable cause is that its requests counted toward an account's quota of ledger writes.
That was fixed while the run was in progress.

## What earlier runs found

- **The rate is half of the planned 20 versions a second.** A version costs about 65 ms on the leader, 35 on each follower, and 55 in the other processes. The leader's profile is flat:
  its largest part, the scale of pay, is 12%. Registering in batches and a smaller model raised the rate only from 10 to 11.
- Without an archive, a replica grew by 10 MB for each 1,000 versions, up to version 7,000. Replaying the same log alone grew by only 5 MB after version 4,000.
  Unarchived blobs cost memory and time, because the inventory holds them and the deletion monitor lists them.
- Each turn left a full token bucket behind, up to 65,536. They are now forgotten. That gain was not measured by itself.
- The harness itself grew: its journal of fsyncs kept every key in the replica's memory, and built a path for every blob at each fsync.
- A simulated power loss tore the files that RocksDB had synced, because the launcher sees only Python's fsyncs. The replica then replayed its whole log, for 14 s at version 1,750 and 24 s at 4,250.
  This benchmark counts those files as durable, so it does not test a damaged state snapshot.
