# Writes a second, and the size of an entry

## Problem

The leader managed 330 registrations a second, and later 490 to 730 writes, or 305 under overload. The target is 1,500 on five
replicas in three sites, without a collapse at 4,500, while the chain keeps its rate. [docs/scale.md](../docs/performance.md#crowds) has the last runs.

## An entry's size

The proposer multiplied each request's size by a guessed factor, and reserved nothing for its own commands or for payments. An entry above
1 MiB would have stopped every leader in turn. Payments alone can exceed that, so no choice of requests is enough.

- The rules settle at most 128 due turns in an entry, and the rest in the next ones. Payments and voiding share that count, so that a closed
  network cannot void a turn that only waits for its payment.
- The proposer measures the decided bytes, and halves the batch until they fit. A single request that does not fit is refused. Adding up sizes
  while deciding was rejected without a trial: it repeats the encoding's layout, and a batch of 64 nearly always fits.

## Rooflines

| Limit | Writes a second |
|---|---|
| 512 uncommitted requests for each round trip of 70 to 110 ms | 4,600 to 7,300 |
| The leader's link of 1 Gbit/s, at 70 Mbit/s for 1,600 | 23,000 |
| TLS, HTTP and signatures, 0.75 ms, in the leader's 3 workers | 4,000, less 2 ms for each handshake |
| The same in all 15 workers | 20,000 |
| A follower's main process, 0.3 ms, of which a voucher's two signatures are about a third | 2,800 beside its reads and polls |
| The leader's main process, 0.36 ms, beside 0.33 cores of polls, reads and chain | **1,850** |

The last row binds, and the best run reached 1,823. Its profile is flat: the largest item, decoding JSON, has 6%.

## What each change gained

The first round checked signatures once, in a worker and with libsodium: 1,650 µs became 1,120. The ledger's rule is still
OpenSSL's. libsodium accepts a subset of its signatures, so OpenSSL runs only after a refusal.

`python -m benchmarks.write_cost` runs three replicas on one machine, with all clients at the leader. Runs alternate.

| On an otherwise idle machine | Writes a second | Leader, µs | Follower, µs |
|---|---|---|---|
| Before, d74ea77 | 1,240, 1,214, 1,238 | 854, 868, 857 | 712, 714, 689 |
| After, 1c6280e | 1,952, 2,061, 1,726 | 532, 508, 618 | 295, 267, 324 |

| Each added to the last, on a busy machine | Leader, µs | Follower, µs |
|---|---|---|
| Before | 1,125, 1,294, 1,380 | 829, 838, 895 |
| [Single items in RocksDB](state-snapshots.md) | 744, 776, 762 | 302, 320, 310 |
| Pipelining, which makes more and smaller entries | 816, 831, 822 | 378, 380, 380 |
| Entries of 64, a smaller root, one decision fewer and set lookups | 794, 871, 846 | 360, 385, 377 |
| A garbage collection threshold of 20,000 | 862, 787, 669 | 404, 376, 335 |

On the idle machine, the threshold gave 466, 562 and 505 µs against 567, 519 and 525, which is within the noise. So only the
storage made a write cheaper. The other changes are for distance and for the chain.

On separate machines in three sites, each row adds to the one before. The holders are in site A. Runs of the first two rows offered 1,500, and the others 1,600.

| Code | Leader's site | Committed | Chain's rate, % | Committed of 4,500 | Chain's rate, % |
|---|---|---|---|---|---|
| RocksDB, pipelining and forwarding | B | 1,517 | 87 | 1,595 | 63 |
| Entries of 64, and 256 requests for each replica | B | 1,466 | 84 | 1,793 | 68 |
| Set lookups of event types, and fewer collections | C, A, A | 1,538, 1,587, 1,614 | 80, 75, 76 | 1,551, 1,703, 1,609 | 75, 65, 64 |
| Eight loop iterations after a long step | B, B, B | 1,490, 1,593, 1,593 | 83, 86, 89 | **848**, 1,548, 1,823 | 72, 81, 82 |

No run had an election or a violation. The checker saw every write, and the last six runs also hashed every version on every replica. The gains of pipelining
and of forwarding were not measured apart there, and one machine cannot show them.

In the run with 848, the leader's machine accounted 1.4 cores outside the replica, against 0.5 to 0.7 in the others, and the main process
got 0.79. A busy host is the likely cause, but that is not established. The last change may add to it, since it gives refusals more of the loop.

## Design

- **Only account entries are pipelined.** The scheduler reads the committed state, and assumes that nothing about turns is in flight. Registrations, tickets and
  withdrawals do not break that, so they follow each other, and the chain's entry follows them at once. That entry is then a barrier.
  Scheduling on uncommitted state was rejected: polls would reveal it.
- **Refusals come from the committed state**, for the same reason. A signer has one uncommitted request, so the two states rarely disagree.
- **The leader applies the events that it decided.** Followers still decide every entry again.
- **Followers forward registrations and tickets**, with the batcher of polls. They first decide each on their own ledger, so the leader receives
  no invalid ones, and they send the digests of the checks that passed.
- **A replica admits 256 at a time.** With 2,048 waiting, forwarded requests neared their timeout of 2 s, and clients moved to the leader: its
  workers used 1.4 cores instead of 1.0.
- **Requests finish between two long steps.** An exchange takes about six iterations of the event loop, and each had a step of up to 30 ms. An upload
  in the leader's site took 254 to 294 ms instead of 38 to 49.

The simulator's usual schedules propose 4% of their entries behind an uncommitted one, and 5,000 fresh seeds passed. With 79 added accounts that register, join and
leave, batches of 3 and a new fork every 5 entries, that was 26%, and 500 seeds passed.

## Wrong guesses

- "Deciding each request five times is the cost." The state's pages were. A request is still decided three times on the leader, for 6% of its time.
- "Overload needs a limit in the workers, before the signatures." With forwarding, they have cores to spare, so it was not built.

## Open

- A turn takes 0.25 to 0.4 s longer at 1,600 writes a second, which is 11 to 17% of these 1 s turns, and under 1% of an interval of 45 s. The leader's
  main process is then nearly saturated. More needs cheaper polls, or the state machine in another language.
- Under overload, a refused client backs off while others succeed, so the p99 of a write is 12 to 20 s.
