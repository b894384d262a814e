# The overlapped relay: timing, calls and fees

## Problem

One laptop trained at a time, and a standby's 45% of all training was discarded. 100 tickets that polled
and never downloaded froze the chain, and a stalling holder cost 5 turns. This entry covers the server's
side of replacing that with K overlapping turns. [docs/pipeline.md](../docs/pipeline.md) has the result.
The last commit with standbys, streams and provisional starts is the parent of "Replace standbys with a
pipeline of overlapped turns".

## Method

`python -m benchmarks.pipeline --seed 1 --seed 2 --seed 3` runs the real scheduler and ledger for four
virtual hours, from an empty pipeline. The devices are a model: T = 180 s, deltas of 56 MB, snapshots of
800 MB, 100 Mbit/s down and 20 up, a gate of 15 s that never errs, and a step of 0.5 s. A modelled holder
shrinks her upload, down to 12%, to be on time. So these figures say nothing about model quality, round
trips or the real client. Options were compared on seed 0.

## Results

Ranges over seeds 1 to 3. The ceiling is 80 versions per hour.

| Online tickets | Paid per hour | In hours 3 and 4 | |
|---|---|---|---|
| 200 honest | 79.5 | 80 | Turns of 179 s. First version after 127 s, of which 64 s is the snapshot. |
| 400 newcomers, 5% vanishing, 10% cheating | 70.8 to 73.5 | 72.5 to 74.5 | Turns of 171 to 173 s. 96 to 98% of honest training time reaches the lineage. |
| The same, with log-normal links, sigma 1 | 71.5 to 73.5 | 73 to 76.5 | The slowest quarter gets 0.91 to 0.99 of its share, and pays no fee. |
| The newcomers at depth 1; 2; 8 | 15 to 16; 35 to 37; 119 to 123 | | At 8 the gate exceeds half an interval, and turns stretch to 206 s. |
| 3 honest | 79.5 | 80 | Turns of 115 s |
| 1 honest | 55 | 55.5 | Turns of 45 s |
| Half never download, or have 10 Mbit/s | 79.5 | 80 | 10 Mbit/s cannot follow, and gets no turn. |
| Half vanish | 75.8 to 77.3 | 77.5 to 80 | |
| Half cheat | 71.8 to 72.3 | 74 to 75 | |
| Half claim the head and stall | 67 to 67.5 | 71 to 72.5 | **85%, a miss**, and 89 to 91% later |
| 3 honest, 100 never download | 79 to 79.3 | 80 | First version after 172 to 217 s |
| 3 honest, 100 claim the head and stall | 38 to 40.5 | 62 to 65.5 | First version after **19 to 49 minutes**. They lose 14,000 credits. |

The last row is the weak case. On a new network nobody is proven, and a liar needs no download, so she is
always ready first. A proof of possession would not help, because one download serves all of her accounts.
[A later entry](stalling-holders.md) improves both rows with stallers.

## When a turn ends

The design gave each member T from her admission, with admissions T/K apart. On paper, that takes T to
the first version, and a successor who drops out leaves a hole that costs an interval later. It was not built.
Instead a vacancy is filled at once and only the holder has a due time. The stagger then follows from the
order, and the queue closes up behind a dropout. The price is shorter turns: 172 s on the target workload,
and 45 s for a lone contributor, whose operator should choose depth 1.

| A holder is due | Paid per hour | Turn |
|---|---|---|
| One interval after her promotion | 52.5 | 232 s |
| One interval after the head's author was, with at least half an interval left (chosen) | 71.3 | 170 s |

The deadline is one interval after the due time, which is when her successor would have been due. So a
staller holds the chain for 1.5 to 2 intervals. A shorter slack would fine slow links: a device that can just
follow needs one interval for the download, and 27 s for the smallest upload.

## Calls

Each row removes one mechanism, on seed 0.

| Without | Workload | With it | Without it |
|---|---|---|---|
| Two more calls for each skipped one | 3 honest, 100 idle | 78.8 per hour | 1.3 |
| Deferral | 3 honest, 100 stalling | 41.3 | 11.8 |
| The grace period after a version | Log-normal links, depth 4 | Slow share 0.82 | 0.88 |
| The same | Depth 1 | Slow share 0.46, at 17.5 per hour | 0, at 18.3 |

The guess that slow links need the grace period was wrong at depth 4, where a vacancy opens 30 s after
a version. It stays for the strict relay. Devices no longer report their lag, because nothing waits for a call.

Deferral acts only after an account has failed, and a round of 200 tickets takes hours. So it did little for
the first hours with half the tickets hostile:

| Proven accounts come first | Half stall | Half cheat |
|---|---|---|
| Never | 45.3 | 48.3 |
| After two failed holders in a row ("Prefer proven accounts after two failed holders in a row") | 48 | 50.8 |
| After one | | 56.3 |
| While 8 of the last 32 turns failed | | 63.5 |
| While 4 of the last 32 did, which the target workload would trigger most of the time | 65 | 70.3 |
| While 10 of the last 32 unproven holders failed, for 7 vacancies in 8 (chosen) | 68.3 | 73 |

A count over all turns switches itself off as soon as it works. A count over unproven holders does not.
The cost falls on honest newcomers: under such an attack they share an eighth of the turns with the
attackers, and a few proven accounts take the rest. It gains nothing if proven contributors do not return.

## Fees

The old rule had a discount, a quota for first turns, overtime and three standby penalties. Now only time as
the holder is priced, since only that delays anyone. Three quarters of a turn cost the minimum of 10. An
honest holder who stops just before her due time pays 66, where an established account used to pay 10. A
staller pays about 130 to 180 for a turn that could have earned 100.

| | Before | After |
|---|---|---|
| Roles | 4 | 2 |
| Outcomes | 6 | 5 |
| Reasons that a receipt can give for the fee of a stop or an expiry | 10 | 2 |
| Parameters | 23 | 16 |

## Found on the way

- Every poll searched all open turns, several times. With four times as many turns in their challenge
  window, that was 28% of the benchmark's time. It now reads only the account's newest turn.
- A draw on every poll, meant to spare a short queue one polling interval, gave every call to the first
  devices that reached a new leader. It now happens only if all tickets fit in the calls.
- The upgrade from format 1 could have kept open standbys alive. That would have kept their roles in the
  current rules, for clients that must upgrade anyway. It voids them and pays their fees instead.
