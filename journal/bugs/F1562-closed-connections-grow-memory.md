# F1562: closed connections stayed in a replica's memory

**Found by** the first attempt at the [long chain](../long-chain.md). A replica that was never restarted grew from 118 to 283 MB in 500 versions.

**Wrong guess.** [Memory growth](../memory-growth.md) blamed RocksDB's write buffers. They have 8 MB.

**Cause.** A thread logged `mallinfo2`, the collector's counts and a census of types. In 30 s, the memory in use rose by 24 MB and the `SSLProtocol` objects from 73 to 121,
while the collector did not run once. A closed connection is part of a reference cycle, and has about 50 objects but 256 kB of buffers.
The replica's threshold is 20,000 objects, so a full collection needs two million.

| Option | Why not |
|---|---|
| The default threshold | It still counts objects, and it was raised because of its cost per entry. |
| Collect only the young generations by time | A connection that is open during one collection is old afterwards. |
| Break the cycles | They pass through tracebacks and asyncio's transports, and the next one would go unnoticed. |

**Fix.** The replica freezes its imports, and runs a full collection every 15 s, or less often so that collections take at most 0.3% of the time.
That alone did not suffice: the memory in use stayed near 50 MB, but the heap grew from 118 to 170 MB between versions 1,000 and 2,200. So each collection is followed by `malloc_trim`.

| Resident MB near version | 500 | 1,000 | 2,200 | 5,000 |
|---|---|---|---|---|
| Before, with a slower workload | 283 | | | |
| Collections, at 0.1% | 191 | 206 | 260 | |
| Collections at 0.3%, and the trim | 185 | 187 | 200 | 231 |

Validators cause most of these connections: each job ends by cancelling a long poll. That was read from the code, and is unchanged.

**Cost.** With 15,000 connections, a pause of 0.5 s every 170 s. That is arithmetic on an [earlier measurement](../overload.md).

**Test.** `tests/replica/test_garbage_collection.py` checks the schedule, and the long chain measures the effect.

**The remaining growth is open,** from 185 to 231 MB over 4,500 versions. The reading above was not confirmed:
in six turns on one replica, the validator cancelled one poll, and the replica accepted 19 connections in all.

`tracemalloc` then counted two parts without a network. They explain about 13 of the 46 MB, and the rest is unknown.

| Part | Retained | Bounded |
|---|---|---|
| The ledger's state, over 9,000 turns of new accounts with a snapshot every 16 | From 2 MB to 9 at version 3,584, then 4 at 4,608, 11 at 7,680 and 5 at 8,704. The tests' records are smaller than real ones. | Yes: each table's cache is cleared at 4,096 items. |
| `BlobInventory` | 346 bytes for each blob, or 1.6 MB for 4,500 | Only by `mirror archive` |

`tests/replica/test_memory_growth.py` shows the second part, and is expected to fail. Moving the inventory into the snapshot's database was not tried.
