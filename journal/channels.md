# One lasting connection to the leader

## Problem

A member cancelled its held poll at each new version, which closed the connection. The next poll took the only idle one, so 95 of 100
uploads began with a TCP and TLS handshake of 175 ms. A change that occurred between a reply and the next poll waited for that poll.
And a member asked for a delta only after it had learned of the head, which cost another round trip.

## Decision

A **channel** is a WebSocket that carries ordinary requests, each with an id. The replica builds an aiohttp request from each message and
runs it through its port's middlewares and routes. The client's `Transport` selects the channel for one attempt, so retries, hedging,
forwarding and checkpoints are the code that HTTP uses. [The protocol](../docs/protocol.md#the-channel) has the rules, and
[the handoff's transport](handoff-transport.md) the measurements.

| Question | Chosen | Rejected, by reasoning unless it has a figure |
|---|---|---|
| Which messages? | The HTTP routes, multiplexed | Messages of their own need a second set of handlers, limits and failover. |
| When does it open? | In the background, after a poll of a called device or validator has succeeded | Opening it first puts three round trips into every failover, and a proxy's refusal in front of every call. |
| How long does the leader push? | For 0.5 s after each reply, which covers the round trip of the next poll | A subscription without an end would hide that a member's polls are lost, until its lease expires. |
| Who sends an accepted delta? | The device's nearest replica, as the answer to a held `GET /v1/versions/N/segment` | The leader. At depth 10, 10 members and 21 called devices would take 62 MB a version from one link, and delay the member that has the slot. A far leader also has the longer TCP slow start, and heads would wait behind deltas. |
| How are jobs pushed? | As the answer to a poll that is always held | A job is a claim, so an unrequested one would need an acknowledgment. |
| What bounds a channel? | A priority token, 4 for each account, 16 requests, 80 KiB a message, and the port's fair queue for each message | Chunks of 1 MiB would be buffered before their authorization. |

The nearest replica learns of a commit one delay between sites after the leader, so its delta arrives with the leader's push.
That response does not advance the client's ledger index. Otherwise it could overtake the leader's reply, which the client would then discard as outdated.

## The client's checkpoint

Each response with a new index waited for two fsyncs. A called device now stores the checkpoint in the background. Promise 3 holds, because the
marker file is durable before the first such response, and its lock is held only while the checkpoint file is complete. Any other or later
process that finds the marker unlocked asks a majority first. A slow disk already took this path after 0.25 s. The fsyncs took 1 to 2 ms each here, so
the gain is within the noise. A laptop's disk can take far longer.

## Downloading while decoding

The next delta is now requested while the previous one is decoded. A device followed a model of 100 MB with 1.95 MB a second, from three replicas.
Each figure is one run, and both commits ran at once on 4 cores.

| Downlink, at 40 ms | Holds the head or its parent, before | After | The link's limit |
|---|---|---|---|
| 50 Mbit/s | 33.4 s | 33.2 s | 25 s |
| 30 Mbit/s | 85.7 s | 81.2 s | 60 s |

**I expected more.** An earlier run on busier cores had not reached the head in 123 s at 30 Mbit/s. Here a decode was already short. By the code, the link is still idle for one
round trip after each delta, and while each pass copies and hashes the weights. Two requests in flight would fill that time, but halve the rate that each measures, which
selects the replica.

## What failed

- The test that searches the client's plaintext for private data saw no upload any more, because WebSocket clients mask their frames. It now unmasks them.
- A refused early request paused for a second, during which the member waited for nothing. It now starts the ordinary download at once.

[Slow devices](slow-devices.md) later filled the idle round trips.

## Returning from a follower

A device whose poll is late, as during the import of torch on a busy machine, can switch to a route through a follower, which has no channel. A near follower wins that race by its handshake alone.
The route lasted 30 s. In short runs that began on overloaded cores, that affected 3 of 32 to 10 of 22 large uploads, each up to 1.2 s slower.

The device now sends an outdated poll to the leader twice, beside its next one, and returns if the second is answered within 0.5 s. A read would also pass a link that drops writes.
It does so once in 30 s, so that a lossy link cannot make the route flap. Only tests cover this.

After a leader's death, clients also kept naming it as unreachable, and so opened no channel to its successor. They now ask the answering replica, once a second, whether it leads.
In one run each of `benchmarks.faults_at_rate` with `leader:kill`, the mean gap in the fault's second half was 0.44 s instead of 0.51. Without a fault it was 0.34 and 0.39, so that shows no clear gain.
