# What the loss of a leader costs

[leadership.md](leadership.md) has the design of handovers.

## Overlapping faults

With overlapping faults, the commit delay after the loss of the leader had a p95 of 3.5 s, against a target of 3 s. With 11 samples of a kind,
that is nearly the maximum. I read the replicas' logs for the slow cases of two further runs of `faults.toml`.

| Run | Leader losses | Median | Over 3 s | Longest |
|---|---|---|---|---|
| Before the change below | 30 | 1.1 s | 5 | 6.3 s |
| After | 35 | 1.2 s | 4 | 5.0 s |

- **Seven had no voting majority.** The harness counts a process as running from its start. But a replica needs 1 to 2.5 s to start
  on the loaded machine, and does not vote after a reboot, or while it lacks a blob. Each election followed within 1 s of the last restart that it needed.
- **One was a defect.** A follower found a corrupt blob while the leader and another follower were paused. It asked the leader first, and
  waited for the timeout of 3 s. A fetch now restarts at the election timeout, and asks peers in the order of their last report.
- **In one, another write committed after 1.0 s.** The measured client was slow, and I did not find out why.

The target is still missed as it is measured. I did not change the measure, because the checker of promise 4 uses the same outages.

## The repeat with scripted holders

One run of `benchmarks.serving` with turns of 2 s had the three faults, for 35 s each. All 72 turns were paid, and no promise broke.

| The leader | Successor after | Versions a minute before | From 15 to 35 s |
|---|---|---|---|
| Has a disk of 15 operations a second | 4.9 s | 23.6 | **18.4** |
| Is cut off from the validator, as are three followers | 6.0 s | 19.0 | 22.3 |
| Has 400 ms of delay | 5.4 s | 21.4 | 17.8 |

The first kept 78%, against a target of 80%. All holders were in the slow replica's site, and its successor was 70 ms away.
Three replicas then lost power and one was destroyed. `benchmarks.serving read-head` had 2,703 answers and no timeout in 25 s,
with a p99 of 0.66 s, and `network status` named the remedy.

## Elections ignore distance

In three surges, the killed leader's successor was 110, 1 and 70 ms from the holders, and the chain kept 75, 106 and 86% of its earlier rate.
A handover needs a gain of 250 ms, so it does not correct that. Delaying the campaign of a replica by its round trip to a majority would avoid
only the first case, since the other two sites are equally near to a majority. It was not built.
