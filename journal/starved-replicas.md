# Elections among starved replicas

## Problem

With 26 processes on five cores, the leader changed for minutes. With 5,000 joining clients on the replicas' cores, it changed nine times.
A follower waited 700 to 1,400 ms for a heartbeat, and a leader 700 ms for its quorum, however late everyone was. Only a campaign's round trips raised the timeout,
and the first heartbeat discarded them. A fixed longer timeout is no option: a healthy cluster must replace its leader within 3 s.

## Options

| Evidence of starvation | Verdict |
|---|---|
| The number of recent elections | Not built. Crashes count too, so each failover would slow the next. |
| The delay of the replica's own event loop | Not built. It misses a starved leader on another machine, and the host must report it. |
| A gap between the heartbeats, or their replies, of a process that is heard again | Chosen. It proves that a timeout would have been wrong. |

The timeout is four times the third longest such gap of the last 20 s, counting one gap a second. So a single pause or garbage collection changes nothing.
A follower also refuses pre-votes for that long. The limit stays 16 times the minimum.

## Results

In the consensus simulator, each of five replicas ran for 10 ms after each pause of a uniformly random length (`tests/consensus/test_starvation.py`).
The leader proposed whenever its log was committed. The figures are for seconds 30 to 90, with seeds 100, 101 and 102.

| Longest pause, ms | Elections before | After | Commits before | After |
|---|---|---|---|---|
| 300 | 0, 0, 0 | 0, 0, 0 | 306, 292, 302 | 320, 299, 315 |
| 600 | 13, 8, 0 | 0, 0, 0 | 108, 117, 152 | 159, 149, 156 |
| 1,000 | 4, 5, 3 | 0, 0, 0 | 79, 79, 88 | 92, 93, 91 |
| 1,500 | 6, 2, 2 | 0, 0, 0 | 40, 57, 58 | 65, 62, 68 |
| 3,000 | 3, 5, 2 | 0, 0, 0 | 20, 15, 21 | 29, 28, 29 |

The first 30 s still had one or two elections, because three gaps must come first.

On real processes, `benchmarks.endurance` (five replicas, without its archive and faults) shared one core with busy loops for 70 s. Each row is one run of each version, at the same time on two cores.

| Busy loops | Elections before; after | Handovers before; after | Versions before; after |
|---|---|---|---|
| 14 | 3; 1 | 4; 3 | 34; 30 |
| 30 | 5; 1 | 3; 2 | 5; 6 |

So elections became rare, but **the chain did not become faster**. The report of minutes without a version was not reproduced with 22 processes on a core.

## Open

- With 38 processes on a core, the new version made no version in the last 45 s. Members and the validator probed every replica, each probe timed out in its TLS
  handshake after 4 s, and the next began another. All links, also those between replicas, passed through one starved proxy process, so this may overstate the effect.
  A client's timeouts for probes do not adapt.
- A starved leader looks slower than its followers, because it has more work, and hands over without a gain. These runs preceded the exemption of busy leaders in `replica/handover.py`.
- A follower whose replies are repeatedly late also lengthens its leader's timeout. That leader then needs longer to notice that it hears no quorum.
