# Bulk downloads yield the link

## Problem

TCP shares a link among connections, so a crowd of downloads filled the queue that heartbeats pass through. On links of 200 Mbit/s, 60
downloads caused three new terms in 25 s, and the chain fell from 22.8 to 9.7 versions a minute. The old limit of 50 MB/s assumed
a link of 1 Gbit/s, and applied only while a called device was downloading.

## Options

| Option | Result |
|---|---|
| A configured rate | Not tried. Operators do not know their share of a link, and a wrong default stops the chain. |
| TCP-LP, or a DSCP mark | Not tried. One needs a kernel module, and the other a network that honors it. |
| The downloads' own round trips | Not tried. They mostly measure the queue of each client's home link. |
| The round trip to the peers | Chosen. It is the delay that consensus has, and it includes a busy event loop. |

One token bucket in the main process grants every block, also to workers. Dividing the rate among workers in advance would
waste the share of slow clients. Blocks shrink as downloads multiply, because a client repeats a silent download on another replica after 1 s.

## The controller

These figures are from the fluid model in `tests/replica/serving/test_pacing.py`, with feedback that is 0.2 s late, at 20 Mbit/s to 10 Gbit/s.

| Controller | Utilization | Longest queue after 10 s | Queue on finding the capacity from below |
|---|---|---|---|
| Accelerating increase, and a decrease of 8 to 25% above the target | 79 to 84% | 330 ms | 330 ms |
| PI on the logarithm of the rate, searching at up to 10% a step | 93 to 100% | 25 ms | 120 to 150 ms |
| The same, at up to 6% | 89 to 100% | 33 ms | 90 to 120 ms |

The first oscillates: it decreases several times before the first decrease shows, and the long way back accelerates it into the
next overshoot. On real links of 1 Gbit/s, the second gave a read p99 of 177 to 2,553 ms by replica, and the third 56 to 117 ms. Each
reader's rate was also lowered from 10 to 1 a second between those runs, which shortens its own queue, so the step's share of that gain is unknown.

## Against the roofline

The roofline is the link, less the chain's 10 to 25 Mbit/s. [docs/scale.md](../docs/scale.md#crowds-in-three-sites) has the runs.

- **600 downloads** fill about 80% of 1 Gbit/s over 25 s. The search from 8 MB/s takes 4.5 s, which explains 12 points.
- **At 200 Mbit/s** the read p99 is 260 to 300 ms on most replicas, and the median 9 to 16 ms. Without pacing the median is 50 ms, so that
  is probably the depth of the queue, and the p99 one retransmission timeout. The target delay and a burst of 20 ms nearly fill such a queue.
- **In the surge**, downloads get 61%, and a leader with 2,000 joining gives them under 50%. The main process is busy then, which counts as delay.
  Probing with the kernel's round trip would separate the two, but downloads would no longer yield the processor.

## Open

- **With 600 downloads at 1 Gbit/s, the chain kept 98, 71 and 71% of its rate, and 82% without pacing.** So pacing has no established gain
  there except in read latency. In the one slow run that was examined, the loss was in the wait for the next holder to have the head.
- A link that drops without queueing shows only through retransmitted probes. That was not measured.
- A single replica has no peers. Its fallback, a third of the rate during a turn's download, was not measured either.
- A replica that repairs its disk uses the internal port, and is not paced.
