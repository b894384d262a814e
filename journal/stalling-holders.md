# Holders who stall

## Problem

[The first overlapped relay](overlapped-relay.md) kept 85% of its rate while half the tickets claimed the head and stalled,
and only if proven contributors queued again. Noise that was submitted at the deadline and refused cost 10 credits.

The method is that entry's: modelled devices, four virtual hours, and a ceiling of 80 versions per hour.

## Options

Paid turns per hour on seed 0. "T = 5 s" is the same model with that network's lease and slack, 2.4 and 3.2 intervals.

| Change | Half stall | Half of all newcomers stall | 3 honest, 100 stall | Half stall, T = 5 s |
|---|---|---|---|---|
| None | 68.3 | 31 | 41.3 | 52.3 |
| A. A holder is due once her turn has lasted T | 70.8 | 33 | 44 | |
| B. After a stall, the deadline has no time for a download | 68.3 | 37.3 | 51.5 | |
| A and B | 71.8 | 38.5 | 53.3 | 56.8 |
| Also prefer proven accounts from 3 failures of 4, not only 10 of 32 (chosen) | 73 | | 53.5 | |
| A and B, and overtake a holder who has declared no upload by her due time | 75.5 | 51 | 62.3 | 75.3 |
| The same, if stallers declare an upload | | 38.5 | | 56.8 |

Overtaking looks best, but one free request evades it, and a staller has already changed her client. Counting bytes would
only make her imitate a slow link. It also harms honest people without any attack: on log-normal links, the slowest
quarter's share fell from 0.88 to 0.72, and one of them was fined. Without the fine, stalling would be free. So it does not
solve short turns either. The commit is "Expire an overdue holder who has declared no upload".

Three ideas were not built:

- **Testing successors.** One download and one training run can answer for all of an attacker's accounts.
- **More members while failures are frequent.** Holders run one after another, so that lengthens turns and adds no version.
- **A race**, in which successors upload while the holder is overdue. It would stop stallers who never submit. It needs a
  second copy of the weights, 0.8 GB at 200M parameters, and discards the turns of slow links. An attacker would then
  submit junk on time, which is the row "Half of all newcomers cheat" below.

## Results

Ranges over seeds 1 to 3.

| Workload | Before | After | |
|---|---|---|---|
| Half stall | 67 to 67.5 | 71.5 to 72.5 | **89 to 91%**, and 93% in hours 3 and 4 |
| Half cheat | 71.8 to 72.3 | 72.3 to 73.5 | |
| Half vanish | 75.8 to 77.3 | 76.5 to 77.8 | |
| 3 honest, 100 stall | 38 to 40.5 | 51.8 to 53.3 | First version after **10 to 25 minutes**, from 19 to 49 |
| Half of all newcomers stall | 30.3 to 34.3 | 37.3 to 42.8 | **47 to 53%, a miss** |
| The same, with log-normal links | 31.3 to 32.5 | 38.8 to 42 | |
| Half of all newcomers cheat | | 43.8 to 45 | **A miss** |
| Half of all newcomers vanish | | 62 to 65.8 | **A miss** |
| Half stall, T = 5 s | 53.3 to 55 | 57 to 59.5 | **A miss.** A stall still costs about four intervals. |
| The target workload | 70.8 to 73.5 | 70.8 to 73.5 | 67.3 to 71.3 at T = 5 s |

The earlier deadlines have a price. With log-normal links and stallers, two honest turns expired in four runs, and none
did before. Both had less than the 2.4 Mbit/s uplink that the client requires of `--max-upload`.

## Fees

The ledger cannot tell a slow link from a staller who imitates one. So a refused turn gets half of the slack free, and the
rest counts twice: noise at the deadline pays 100, not 10. On log-normal links, 7 of 868 accepted honest turns were that
late, and would have paid above the minimum had they also been refused. A late turn that the gate accepts is still free.

An expiry used to exclude one lease even if the holder had sent heartbeats until her deadline. At T = 5 s, such a stall
cost 180 credits, and an honest withdrawal 2 s earlier cost 260. Now only the actual silence is excluded.

## Deadlines from each device's latency

Nearly everyone in the target workload is on a first turn, so proven accounts do not help there. A proof of readiness before
the promotion does not either: a staller can give it and then stall. Any time that a slow honest device may take, a staller can take
too. So the remaining lever is that time. Each device now reports its latency. After failures a holder gets twice that, and then only
devices near the median get a turn. [The pipeline](../docs/pipeline.md) has the rule.

Paid turns per hour while half of all newcomers stall, on seed 0 unless stated. The stallers report an honest latency of 14 s, or 45 s.

| Trigger | 14 s | 45 s | Log-normal links | What was wrong |
|---|---|---|---|---|
| 9 weighted failures in 32 turns | 64 | 61 | 71 | Calls above the limit piled up, and then stalled in a row for 842 s |
| CUSUM, with the median of 32 turns, and such calls end | 55 | 60 | 51 | Admitting only fast devices lowered the median, and a new member escaped the short deadline |
| The median of 256 versions, for every member | 61 | 74 | 62 | In four hours, 200 log-normal tickets were nearly all deferred: 18 to 24 per hour in the second half, on seeds 31 to 33 |
| No limit without spare tickets, and an early due time only at the higher threshold (chosen) | 60 | 61 | 64 | |

**The model hid a cost that the real runs showed.** With an early due time after each stall, ordinary failures shortened 15 of 48
versions on text. They had half of the bytes and fewer steps. Versions came 11% faster, the target loss no earlier, and the loss at version 48
was 1.69 instead of 1.67. So one stall now shortens only the slack.

The guess that this replaces the proven accounts was wrong. Without them, returning contributors kept 68 per hour beside stallers,
60 beside cheaters, and 30 to 36 at T = 5 s. They were deleted in "Size deadlines and admission by each device's latency", and restored.

| Workload | Before, seeds 1 to 3 | After, seeds 34 to 36 | |
|---|---|---|---|
| Half of all newcomers stall | 37.3 to 42.8 | 59.5 to 62 | **74 to 78%, a miss.** Longest gap 4.9 to 6.1 intervals. |
| The same, with a gate of 6 s instead of 15 | | 68.5 to 73.3 | 86 to 92% |
| They report the highest admitted latency | | 53.8 to 56 | **67 to 70%**, the strongest attack found |
| They report 45 s | | 61.3 to 69 | **Longest gap 14.7 intervals**, until the limit applies |
| Log-normal links | 38.8 to 42 | 65.3 to 66.3 | The slowest quarter gets a third of its share. |
| Half of all newcomers cheat; vanish | 43.8 to 45; 62 to 65.8 | 58.8 to 59.3; 67 to 68.3 | **Misses** |
| Half stall; cheat, and honest contributors return | 71.5 to 72.5; 72.3 to 73.5 | 72.3 to 74.5; 73.8 to 74.3 | |
| Half stall, T = 5 s | 57 to 59.5 | 60.3 to 63.3 | **A miss** |
| 3 honest, 100 stall | 51.8 to 53.3 | 62 to 63.3 | First version after **5 to 14 minutes** |
| The target workload | 70.8 to 73.5 | 70.3 to 73.3 | |

No honest turn paid a fee in these runs. The model now sizes uploads with the client's own `Pacer`.

On real processes, before the last two changes, `hostile-tickets.toml` kept 96% of its control's rate on seed 32, with a longest gap of 5.6 intervals.

The rate overstates the gain in learning. Under the attack an honest turn lasts 120 s and sends 40% of the bytes, because half of
the pipeline still trains nothing.
