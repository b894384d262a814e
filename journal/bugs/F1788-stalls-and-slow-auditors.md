# F1788: a stale poll, slow auditors, and commands on busy cores

**Found by** model-run readings of the journal and of deleted tests.

**A client's own duplicate, fixed.** A member sends its poll again through a follower if the leader is silent. If that attempt arrived first, the leader refused the earlier one with `stale_sequence`, which ended the whole poll.
Three in a row made the client take a new device id. That refusal is now ignored while a later attempt is in flight. `tests/client/test_overtaken_polls.py` shows it, and that a copied state directory still gets the error.

**Slow auditors, fixed.** Only gates were timed, and gates stay on one validator, so a validator that audited 40 times as slowly kept its block of eight audits, and pay was late. Audits are now timed like gates.
Both of the last two must be slow, since the first of a block computes a gradient. With a full backlog, a slow validator still gets audits. If all audits outlast an interval, the gating validator
is tried with two of them an hour. `tests/scheduling/test_slow_auditors.py` shows it.

**Commands on busy cores, fixed.** `network init` twice stayed at 0% for 15 minutes, and two commands of the tutorial stalled, with the default number of threads on cores that other processes used.
An OpenMP thread spins for 300,000 rounds at each barrier, and so takes the core from the thread for which it waits. Only simulations had turned that off. Every command now sets `OMP_WAIT_POLICY=PASSIVE`, unless its user has set a value.
On two cores of a loaded host, beside two busy loops, `init` of `examples/network.toml` had not ended after 180 s, and with passive waiting took 87 s, one run each. The stall of 15 minutes was not reproduced at its full length.

**No spinning at all cost too much.** On four idle cores, the same `init` with `step_count = 60` took 49.8 s instead of 35.4 s (medians of three alternating runs, ranges 48.7 to 50.5 and 34.9 to 37.7).

Plain training steps on eight virtual cores of a loaded host were slower too. Other programs may have used those cores. With a spin count of 10,000, the cost varied more, and two processes on the same cores stayed slower.

| Milliseconds a step | Spinning, as before | Passive | `GOMP_SPINCOUNT=10000` |
|---|---|---|---|
| ViT-Tiny, 8 threads, three alternating runs | 165 to 203 | 366 to 465 | 202 to 350 |
| ViT-Small, 8 threads | 479 to 518 | 753 to 1,007 | 577 to 1,106 |
| ViT-Small, 4 threads | 672 to 733 | 1,002 to 1,080 | 770 to 835 |
| The `micro` preset, 8 threads, one run | 9.7 | 38 | 12 |
| Two such processes at once | 1,113 and 1,324 | 58 and 59 | 138 and 144 |

**So threads spin for 3,000 rounds** (`GOMP_SPINCOUNT`). That value comes from single runs of two small ViTs on four cores of a loaded host, in milliseconds a step:

| Spin count | 0 | 1,000 | 3,000 | 10,000 | 30,000 | 300,000, as before |
|---|---|---|---|---|---|---|
| Alone | 48, 279 | 32, 159 | 19, 98 | 22, 102 | 24, 105 | 19, 112 |
| Beside four busy loops | 52, 619 | 111, 673 | 119, 384 | 298, 203 | 867, 204 | 1,990, 10,636 |

**Its cost.** That `init` on four idle cores takes 44.3 s instead of 38.3 s (three alternating runs, 41.5 to 44.9 and 34.9 to 39.7), and 16% less CPU time. The two commits also differ in other fixes.
`tests/test_wait_policy.py` reads the spin count of a command's process.
