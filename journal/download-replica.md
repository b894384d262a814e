# Which replica a client downloads from

## Problem

In three sites, the idle chain made 23.4 versions a minute, whether the leader was in the holders' site or 70 ms away. So the
leader was not the limit. The holders' recorded requests showed that a newcomer needed 6 to 8 s for the head, with three calls at a time.

Reads rotate over the replicas until each has two latency samples, and downloads gave no samples. A newcomer therefore fetched its 16
files from all five replicas in turn. A segment of 0.6 MB took 20 ms from its own site, and 700 to 1,100 ms on a new connection to another.

## Options

| Option | Finding |
|---|---|
| Download several files at once | Not tried. It would queue heartbeats on a home link, and distort the measured rate. |
| Measure all replicas at the start of every client | Not tried. It is five handshakes for each member of a crowd. |
| Stay with the replica of the last download | Chosen for everyone. A refusal or failure moves the client, which spreads a crowd. |
| Send the first read to all replicas, and keep the first that answers | Chosen for called devices, which are few. It needs no extra round trip. |

The request to the leader starts 25 ms late, so that an equally near follower wins.

## Result

| Leader | Before, versions a minute | After |
|---|---|---|
| In the holders' site | 23.4 | 38.3 |
| 70 ms away | 23.4 | 28.7, 29.1 |

The longest gap fell from 4.9 to 1.6 s. The two changes were not measured apart. The share of the rate that a crowd leaves became harder to
reach, because the wait for newcomers had hidden part of the crowd's cost: 2,000 joins left 84% before and 75% after, which is 19.7 and 28.9 versions a minute.

A client without a call can stay with a distant or throttled replica for a whole download.
