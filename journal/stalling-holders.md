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
