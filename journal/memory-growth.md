# Memory over hundreds of turns

## Problem

A process's memory should be flat over 500 small turns. In one run the leader grew from 108 to 134 MB,
and no contributor had been measured. The report has only peaks by role, so the history now records each
process's resident size every 10 s, and `benchmarks.memory_growth` tabulates it against accepted turns.

## A stall came first

The first run stopped twice for 61 s within 150 turns. A spot check that outlasted the shard delay asked
the leader to share it. The leader shares only gates, and the validator took the refusal for another
validator's verdict. It started again, 653 times in all, until the turn was voided, and a gate could
starve meanwhile. At full size the delay is 4 s, which is about the length of a check. The tests of spot
checks had one validator, which never shards. Spot checks now always run alone.

## What grew

A thread in each process logged glibc's `mallinfo2`, Python's block count and a census of object types
every 45 s. `tracemalloc` would have missed the first and the last row.

| Cause | Evidence | Change |
|---|---|---|
| The codec's scratch arrays, one set for each thread | A replica's mapped memory rose in steps of 25 MB, whenever another executor thread rebuilt a snapshot. The resident size rose with it by 5 to 10 MB, since NumPy gives such arrays huge pages. The executor may have 32 threads. | The arrays grow on demand, and a replica rebuilds on one thread. Mapped memory fell from between 157 and 182 MB to 1.4 MB. |
| Ledger pages | A replica still held all of its 934 turns and 544 versions. The bound was 65,536 of each. | 4 pages each of turns, versions, receipts and blob names. Consecutive turn ids now share a page; with CRC-32, the recent turns were spread over all pages. |
| Version records in every client | One for each version, without a bound | The newest 128 |
| Free memory in malloc's arenas | A contributor's arenas grew from 228 to 234 MB, while 183 to 188 MB were in use. A validator's grew from 144 to 162 MB, with 128 to 136 MB in use. | None |

The guess was a leak of connections or futures on the leader. There was none: closed sockets only wait
for the next full garbage collection.

## Result

Medians in MB over turns 120 to 240 and 480 to 600, and the slope from turn 120 on. Each column is one
run, at a mean load average of 41 and 45. The first had the logging thread. The changes were not measured
one by one.

| Process | Before | kB a turn | After | kB a turn |
|---|---|---|---|---|
| Leader | 125, 138 | 42 | 107, 111 | 10 |
| Followers | 104, 119 and 111, 125 | 42, 30 | 93, 97 and 94, 98 | 11, 11 |
| Validators | 386, 399 and 374, 402 | 41, 81 | 355, 364 and 355, 366 | 36, 34 |
| Contributors | 481, 495; 508, 514; 507, 512 | 27, 7, 6 | 463, 483; 465, 481; 466, 480 | 36, 44, 37 |

Contributors are smaller throughout, but their slope is steeper than before. It falls: their last fifth
adds 2 to 5 MB. The likely cause is the arenas, which now also hold the scratch arrays. That they reach a
plateau is inferred from the memory in use, and was not shown by a longer run. `malloc_trim` would return
that memory, but only under glibc, and was not tried.

## No plateau

That inference was wrong. At f95fb6e, the contributors of the same scenario grew by 107 to 140 kB a turn. In a run of 2,000
turns that was stopped at 1,280, they grew from about 590 MB to between 838 and 904, fastest at the end. Why the slope is three
times that of the table above is not established.

One copy of this model is about as large as that slope, so the guess was a retained copy of the weights for each turn. The
census refutes it for the first 400 turns: there were never more than three `Weights`. In about 240 s, the memory in use rose by 9 to 13 MB,
and the arenas by 48 to 75 MB. The long run had no census. Each row is one run of 400 turns with fewer cheaters, on a shared machine.

| Variant | First and last fifth of the three contributors, MB | kB a turn |
|---|---|---|
| Unchanged | 439 to 440, and 495 to 510 | 138, 130, 190 |
| `malloc_trim(0)` every 5 s | 441 to 451, and 493 to 509 | 125, 229, 175 |
| `MALLOC_ARENA_MAX=1` | 423 to 424, and 447 to 449 | 66, 72, 71 |

## One arena

The contributor now sets `M_ARENA_MAX` to 1. Three `contribute` processes shared 2,000 overlapped turns of up to 2,560
examples, with a validator that accepts everything. Each row is one run, in resident MB.

| Variant | Turn 200 | Turn 1,200 | Turn 2,000 |
|---|---|---|---|
| Default arenas | 566 to 594 | 656 to 723 | Stopped |
| One arena | 559 to 560 | 605 to 606 | 629 to 631 |
| One arena, and only one used example recorded for each turn | 559 to 560 | | 560 to 561 |

The last row is a diagnosis and not the product. It shows that the remaining 12% is the record of used examples: about 45 bytes
for each of a process's 1.5 million, with the copies that saving and selecting make. Collecting garbage after each turn did not stop
the arenas from growing.

On four threads, the median small step took 26.9, 26.6 and 31.2 ms with one arena, and 29.6, 26.1 and 24.8 ms without, in alternating
runs on a shared machine. A cost of a few percent is possible.

## Used examples

The record is no longer resident. Each operation maps the file and reads the ids as views, and a save encodes one submission
at a time. The format is unchanged. Each row is one run of the record alone, with the contributor's heap settings: 667
submissions of 2,560 examples, which is one process's share of 2,000 turns.

| Variant | Resident MB after 67, 407 and 667 submissions | Last selection, s |
|---|---|---|
| Resident record | 165, 208, 228 | 0.09 |
| Mapped, one search for each submission | 151, 163, 163 | 1.15 |
| Mapped, one search for 64 submissions (chosen) | 165, 165, 166 | 0.26 |

SQLite would also avoid rewriting the file in each turn. It was not built, because it needs a migration and saves no more memory.

## The selection of examples

`scenarios/memory.toml` then ran with `turn_count = 2000`. Cells are the median resident MB of the largest of four contributors, in one run each.

| Versions | 0 to 400 | To 800 | To 1,200 | To 1,600 | To 2,000 |
|---|---|---|---|---|---|
| b83333f | 601 | 604 | 662 | 662 | 662 |
| 2c5dde0, with `malloc_trim` after each selection | 595 | 592 | 588 | 585 | 582 |

In the first run, all four grew by 58 MB in one step. The array of unused indices starts at 41 MB and shrinks with each turn. Below
32 MB, glibc allocates it on the heap, which retains the previous ones. That cause was inferred from the sizes, and the trim removed the step.

In the second run, validators grew by at most 22 MB. **Replicas grew from 150 to 250 MB**, against 110 to 150 MB in the first. Their
state snapshots had moved to RocksDB in between, whose write buffers are the likely cause. This was not investigated.

## What still grows

- A replica keeps the name of every blob, about 2.5 for each accepted turn here, because it must know
  which ones it lacks.
- Each of its other paged collections keeps up to 1,024 pages.
