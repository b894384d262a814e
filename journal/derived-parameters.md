# Parameters from the cost of a handoff

## Problem

Admission allowed one member in each T/K, which was 15 s by default whatever the model. With 25M trained parameters, a handoff
needs about 3.2 s by arithmetic. And a device was admitted before it had computed its frozen layers, which take longer than a short turn.

## Decision

`operator/handoff_budget.py` adds the measured step to unit costs that were measured once, on 4 cores.

| Value | Rule | Rejected |
|---|---|---|
| Segment | 1.2 s of `uplink_mbit_s`, within 0.6 and 2.25 bits a parameter | 1 s: offline, 0.8 bits lost 1.8 points against 2.25. |
| Interval | 0.8 handoffs, at least 4 s | |
| Depth | 5, so that T is five intervals | 8, the first guess: offline, it lost 2.5 points against 4, and 6 lost 1.0. |
| Slot | At least 1.25 times the member's part of a handoff | |

This gives 0.96 bits and 4 s at 25M, and 0.6 bits and 11 s at 200M, where the handoff of 14.9 s allows 240 versions an hour.

## After the faster transport

The floor of 4 s and the depth of 5 capped every default network at 900 versions an hour. Now [the protocol](handoff-transport.md) counts 0.35 s instead of 0.8, and only the part of
a step that remains in the slot. The interval is at least 1 s, the depth at most 10, and a default T still at least 20 s. That gives depth 10 and 2 s at 25M, and depth 5 and 9.4 s at 200M.
The slot keeps room for a whole step, for slow devices.

| Offline chains, seed 1, no gate: accuracy | Depth 4 | Depth 16 |
|---|---|---|
| Tiny ImageNet, 697 turns | 62.1 | 62.3 |
| The same, after 50 turns | 42.8 | 42.2 |
| CIFAR-10, 150 turns | 79.9 | 79.5 |
| Chat, 300 turns | 49.9 | 49.0 |

The first choice was a cap of 16. Photo turns have only 4 to 5 batches, so they are hardly stale, but chat turns have 13, and lost a point. Depth 10 itself was not measured.
Slots and admission still follow these estimates, and not the handoffs that a leader observes.

## Scheduling at that rate

Of the changes from here on, the product has only the admission of prepared devices. [F1541](bugs/F1541-missed-slots.md) shows the need for the threshold.

`python -m benchmarks.pipeline headline` runs the real scheduler with **modelled** devices: 200 newcomers that each prepare for 1 to 5 minutes
after their call, with 5% vanishing and 10% cheating. Each row is one run of 36 virtual minutes with seed 0, so differences of 5% mean nothing.
Rates are of the second half. Admission allows 900.

| Workload | Failures in 8 versions that start no slot early | Versions an hour | Uploads per version | Median; p99 gap, s |
|---|---|---|---|---|
| Headline | 0, as before | 797 | 1.61 | 3.8; 13.1 |
| The same, without replacing skipped calls that have become ready | 0 | 787 | 1.42 | 3.6; 15.5 |
| | 1 | 817 | 1.11 | 3.6; 16.3 |
| | **2 (chosen)** | 830 | 1.08 | 3.6; 16.3 |
| And half stall | 0 | 483 | 1.95 | 4.0; 37.1 |
| | 2 | 480 | 2.04 | 4.0; 32.7 |
| And half submit a bad delta late | 0 | 700 | 2.34 | 3.8; 27.8 |
| | 2 | 663 | 2.05 | 4.0; 22.8 |

**Two guesses were wrong.** 2 K + 1 calls looked too few for minutes of preparation, but each skipped call already makes room for two others.
And the second row's change was to reduce a contributor's download. It gave 193 MB instead of 191, so it was removed.

## Without a measurement of their own

- A device announces itself, and follows the head, only after its frozen layers are cached. Such a call lasts 30 minutes longer.

## Open

- The modelled p99 gap is 3.4 to 4.5 times the median, and the target is 3.
- Uploads are sequential chunks of 1 MiB, so 15 MB cost 15 round trips.
- Not tried: keeping the poll's TLS connection, prefetching during the gate, and leadership near the validators.
