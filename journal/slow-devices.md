# Slow devices and newcomers

## Problem

At one version a second, a downlink of 25 Mbit/s spends 62% of its time on new deltas. It [idled for a round trip after each](channels.md#downloading-while-decoding), and while it hashed the weights, so it hardly caught up with a snapshot.
`mirelay check` accepted any link that matched the planned rate of deltas, although such a link never catches up.

**Decision: a called device keeps its downlink busy across versions, and `check` compares the link with the chain's measured growth.**

## Catching up

The device requests a version's segments 0.15 s before the previous download ends, up to four versions ahead of its decoder. Two whole requests in flight would halve the measured rate, and delay the delta that is needed first.
A synchronizer followed a model of 100 MB with 1.95 MB a second, from five replicas, at 40 ms. Each figure is one run, and both commits ran at once on 4 cores.

| Holds the head or its parent after | 7388a4cb | Now | The link's limit |
|---|---|---|---|
| 30 Mbit/s | 89 s | 71 s | 60 s |
| 25 Mbit/s | Not in 129 s | 107 s | 95 s |

The deltas between the snapshot and the head at the start still come one by one, because a mirror may serve them.

## The share of turns

    python -m benchmarks.slow_device DIRECTORY --link 25/5 --link 20/4 --duration 480

A device is the real `mirelay check` and `mirelay contribute` on one core, a quarter of the target's laptop. It trains 25M parameters of the synthetic task, with the operations of two blocks of DINOv2-large, and has no frozen layers.
48 scripted accounts are always ready, and create 1.03 versions of 1.9 MB a second. The validator is scripted, and the round trip is 60 ms. Each row is one run, and starts without a snapshot.

| Link, Mbit/s | Commit; duration | `check` measured; needs | First assignment | Accepted of assigned | Turns of a fast account | Share |
|---|---|---|---|---|---|---|
| 25/5 | 3cb2f0b4; 480 s | 22.3; 20.9 | 177 s | 5 of 5 | 9.8 | **51%** |
| 20/4 | The same | 18.3; 21.1, **refused** | 332 s | 2 of 2 | 9.8 | 20% |
| 25/5 | Before b1cebe06; 220 s | 22.9; 20.8 | 165 s | 1 of 1 | 4.7 | 21% |
| 50/10 | The same | 43.4; 20.6 | 82 s | 3 of 3 | 4.7 | 64% |

**The slow device never lost a turn, but its first one comes late.** About 20 s are the queue, 25 s loading torch and selecting a backend, and the rest catching up. So it reaches half of its share only after about eight minutes in this queue of 48 s.
After its first turn, it had 4 more in 300 s, in which a fast account had 6.3. Its handoffs took 1.0 to 1.6 s, because it sent only 0.2 to 0.7 MB, which lowers its gain and pay.

A refusal means that the device cannot catch up within one call. It may still get a few turns. In the longer run, three changes of leader restarted the calls' timeouts.

`check` needs the bytes a second of the last 64 versions, up to now, plus a snapshot within a call's timeout. With frozen layers, a call lasts half an hour longer, and the snapshot is ignored. Below 8 accepted turns, the planned rate applies.

## A newcomer's time

One profile of DINOv2-large with 128 photos, on 4 cores with bfloat16:

| Part | Seconds |
|---|---|
| Importing torch, and loading the model and the photos | 6.2 |
| Selecting the backend, once for each process | 7.0 |
| The first practice, which computes half of the frozen layers | 4.6 |
| The other frozen layers | 4.2 |
| The repeated practice | 1.8 |
| The turn's steps and first segment | 2.6 |
| Of all these, the frozen layers | 7.5 |

The snapshot's 9 s now overlap the first row. That was not timed. The frozen layers run at about the processor's rate, and no other part is large, so **a newcomer's computation is unchanged**.

## Open

- The probe of the uplink includes a round trip in each chunk, so 20 Mbit/s measure as 13 at 110 ms, and as 10 at 190 ms. Such a device sends fewer bytes than it could. The upload's timeouts rely on that low estimate, and real TCP was not available to test a correction.
- Two of the five turns above sent the minimum size, both after a change of leader. A probe that ends after its first chunk explains that size, since the chunk included a handshake. It no longer does, but the cause was not confirmed.
- A device with frozen layers downloads one snapshot to compute them, and another when it is called.
