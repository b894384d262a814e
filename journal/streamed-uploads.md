# Streaming and forwarding an upload

## Problem

Each MiB of an upload awaited its reply, and so did the submission. With 1.96 MB at 20 Mbit/s, the bytes need 0.78 s, but the submission
reached the leader after 1.21 s. Followers and the validator learned of a segment once it was stored, and then asked for it: 1.5 round trips and the whole transfer.

## Decision

**The member** sends chunks of up to 64 KiB on its [channel](channels.md) without awaiting their replies, and the submission behind the last. The leader
answers a chunk before it reads the next message, so it has fsynced the segment when it sees the submission. The submission then arrived after 0.84 s.

| Question | Chosen | Rejected |
|---|---|---|
| How much is unconfirmed? | One round trip plus 0.15 s, at the measured rate | Everything. Polls would wait behind the whole delta, look late, and start a race on other routes. An exclusion could no longer stop the upload. |
| What if a reply is late or fails? | The stream ends, and the ranges continue from the confirmed offset, with their failover. A segment is streamed once. | A second failover, inside the stream |
| How does the submission follow? | `upload_segment` returns when the last bytes are sent. `segment_missing` already repeats an upload. | A combined request needs a new state in the turn's machine, and a new route. |

**Followers and the gating validator** send a cursor for each upload with their poll, and the reply has the next bytes. The leader answers at each multiple
of 256 KiB and at the end, before its own fsync. A small delta then takes half a round trip. A stored upload with over 512 KiB left is downloaded as before. A
streamed response would save up to one more round trip, but the validator's client would need a second failover for it.

Promise 1 is unchanged: a follower hashes and fsyncs the segment before its `AppendFilter` admits the entry. Forwarded bytes are unverified until then, and no public route serves them.

Forwarding gained 13 to 20 ms in the gate, which is [within the noise](handoff-transport.md). The simulated links between replicas have no rate limit and no slow start, and the
validator was beside the leader. It did remove the downloads: 4.1 a version before, and 0 to 0.3 after.

## What failed

- **The entry overtook its bytes.** Once a member submitted within milliseconds of its upload, the entry often reached a follower first, on busy cores. The follower started a
  download, and dropped the forwarded part: 1.5 downloads a version. It now waits up to 0.2 s for the poll in flight.
- The test of a hung disk blocked reads of stored blobs, so that no follower could get the segment. It now blocks the forwarding's reads of the partial file too.
