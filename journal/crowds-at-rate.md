# Crowds beside one version a second

## Question

Does the chain keep 80% of its rate, without an election, with 20,000 online and 5,000 joining at once? Four cores cannot run the crowd and five replicas, so this needed separate machines.

`benchmarks.serving` ran five replicas in three sites, on machines of 4 slow virtual cores that also carried the tunnels between them. Five further machines ran the crowd, with the real client,
and one ran scripted members and a validator that accepts everything. The model had 2.1M parameters, and admission allowed one version a second. Each newcomer redeems a voucher, takes a ticket and polls.

## First run

| Phase | Versions a minute | Longest gap, s | Median join, by machine, s | Leader's main process, cores |
|---|---|---|---|---|
| 20,000 online | 56.4 | 2.1 | | 0.46 |
| 5,000 join | 37.3 | 3.2 | 18 to 33 | 0.67 |
| Again | 48.4 | 4.0 | 17 to 20 | 0.69 |
| Again, and 200 of them download | 36.9 | 6.5 | 24 to 33 | 0.85 |

No promise was broken, and no timeout caused an election. In the last phase, the leader handed over as slow. Its machine still used 3.1 of 4 cores afterwards, with 0.6 for the replica.

**Waiting clients are cheap, and joins were not.** While the crowd joined, handoffs took 2 to 2.5 s. Afterwards, with as many members, they took 0.4 to 0.9 s.
Each iteration of the leader's event loop ran one batch of every queue. That bounds the delay of a heartbeat, but a handoff is a sequence of many iterations, and paid for the crowd in each.

## Idle priority

Now the draw's and the default class's batches, their handshakes, and the requests that followers forward run only when no other callback is ready, or after 10 ms (`replica/serving/idle_priority.py`).

One replica without workers had one core, and was offered 1,500 reads and 300 writes a second, more than it can answer. Each row is one run, beside other load.

| Variant | Member's upload chunk, mean ms | Its submission | Its download of a delta | Crowd's reads and writes a second |
|---|---|---|---|---|
| No crowd | 13 | 23 | 8 | |
| Every queue in every iteration | 87 | 110 | 77 | 632 |
| Idle priority, batches of 2 ms | 20 | 29 | 15 | 231 |
| Idle priority, batches of 6 ms (chosen) | 33 | 43 | 37 | 653 |

**Wrong guess:** that idle priority costs no throughput. With small batches, the loop became idle after every few writes, so each few got an entry and an fsync of their own.
After this measurement, the batches of handshakes and admissions grew too, because 100 readers had lost their connections. Reads that workers relay kept their old priority: they are cheap, and must pass the writes.

A fixed share of the loop for the crowd was not built. It would idle the leader during each round trip of a handoff.

## Second run

It ran fe58a5e4 on the same machines, with idle priority and the other changes since the first. The hosts' load varies, so the runs are not a controlled comparison.

| Phase | Versions a minute | Share of the first row | Longest gap, s | Median join, by machine, s |
|---|---|---|---|---|
| 20,000 online | 55.5 | | 1.5 | |
| 5,000 join | 46.5 | 84% | 3.8 | 19 to 26 |
| Again | 48.9 | 88% | 3.0 | 15 to 20 |
| Again, and 200 of them download | 54.3 | 98% | 3.1 | 12 to 13 |

All 5,000 came online within each phase of 50 s. The leader did not change during the phases, and no promise was broken. In both runs, 19,200 of the 20,000 were polling clients of the crowd's machines.

## A flood that claims to be turn traffic

`flood:30:3000` kept 3,000 sockets sending a ClientHello to three replicas on two shared cores, from the members' own address. In one run, before idle priority, the replicas shed 3,100 sockets a second.
The chain made 44.5 versions a minute of the 60 that admission allows, with a longest gap of 3.3 s, one handover, and no lost turn.
The likely reason for the improvement on [the earlier runs](bugs/F850-flood-claims-turn-traffic.md) is that a member now keeps one channel. The claim is still not verified.

## Open

- When the members' own processes are starved, slow calls make the leader call more devices, up to 128, whose downloads slow all others. Two copies of the benchmark and a long chain on
  four cores accepted no version in 30 s, in three of four runs. Real devices do not share cores, but they share the replicas' uplinks.
- A replica's workers have a lower priority than other programs. On busy cores, the slowest 1% of reads took 1 to 4 s without any crowd.
