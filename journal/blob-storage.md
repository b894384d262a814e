# Blob storage

## Problem

A version is acknowledged once a majority of replicas report its segments as stored. "Stored" must therefore imply "survives a power loss" for every thread and after every crash. Transfers of tens of megabytes over home links must also resume.

Except for the rebuild, the options below were decided by reasoning about failures and were not benchmarked. The design prototypes measured 0.01 s to write and fsync 6 MB, and up to 3.9 s for 800 MB. That is why segments are the durable record and full snapshots are a cache.

## Visibility

Write, fsync, rename, fsync the directory is the usual sequence. It has two gaps if the presence of the file is the answer to `contains`.

1. Between the rename and the directory fsync, another thread can see the file and acknowledge it. The store keeps such hashes in a set and reports them as absent. One lock around the whole write would also work, but every lookup would then wait for a slow disk.
2. If the process crashes in that interval, the next process sees a file that a power loss can still remove. The store fsyncs the directory when it opens. `create_directory` fsyncs the parent of an existing directory for the same reason.

After a failed fsync the kernel may drop the dirty pages and report success on the next call. A partial whose commit failed is therefore discarded and transferred again.

## Partials

Appends are not fsynced. A power loss can leave a short or damaged partial, which costs one repeated transfer, because the commit hashes the whole file. An fsync per append would slow every transfer to protect data that the sender still has.

## Corruption

Reads verify the hash and remove a corrupt file, so that repair has one case to handle: a missing blob. Verification and removal hold the lock of that hash. Otherwise a reader that saw the old bytes could delete a copy that was just repaired. A write of a stored blob verifies the stored copy before it skips the rename. An I/O error propagates and deletes nothing, since it may be transient.

## Snapshots

Downloads resume across replicas only if all replicas serve the same bytes. The safetensors library keeps metadata in a hash map and promises no key order, so Mirelay writes the header itself and uses the library only to read. Aliases are stored as copies for strict loading in PyTorch. The weights hash does not cover those copies, so the loader compares them with their canonical tensors.

Recency for eviction is kept in memory. With file times, a clock that jumps back would make the newest snapshot the first to be evicted.

## Reads during a rebuild

In the [full-size run](full-size-run.md), reads took up to 13 s for 35 s after version 16. One replica on
3 pinned cores reproduced it: 200M parameters, 16 versions of 7 sparse segments (54 MB), and 1,000 reads a
second, which keep the event loop half busy. Deleting the snapshot starts the rebuild, about 35 CPU-seconds.
The kernel's `schedstat` splits the loop's time into running, waiting for a core, and sleeping.

There were three causes.

1. **The decoder took every core.** The loop ran for 40 to 47% of the time and waited for a core for 34 to 49%.
   That is slightly less than the readers need, so the backlog grew for as long as the rebuild decoded. With
   `taskset`, there were even 4 workers, because `os.cpu_count` ignores the affinity.
2. **The loop waited for the GIL.** With 3 workers of low priority, it slept for 30 to 38% of the time
   despite a backlog. Of 14 NumPy and zstd calls that were timed beside a second thread, only `cumsum` holds the GIL,
   and only with `out` or `dtype` (NumPy 2.4; 6 ms for 3M values). Removing that was not enough. The
   likely remainder is a worker that is descheduled while it holds the GIL, since a spare core ends it.
3. **An eviction held the cache's lock during `unlink`,** which takes 0.17 to 0.20 s for 800 MB, and the loop
   takes that lock every second. This was found by reading. It needs a full cache, so the run did not meet it.

Read p99 in the first 8 s of a rebuild, of which up to 3 s load the base. Idle, it was 5 to 9 ms. The 32-core machine
had a load average of about 20, so the replica ran at niceness -20. Each row is one run.

| Workers | Niceness + 10 | `cumsum` releases the GIL | p99, ms |
|---|---|---|---|
| 3 | No | No | 2,255 |
| 3 | No | Yes | 1,947 |
| 3 | Yes | Yes | 1,006 |
| 2 | Yes | No | 41 |
| 2 (chosen) | Yes | Yes | 31 |

Whole rebuilds, alternately, at load averages of 17 to 34:

| | p50, ms | p99, ms | Maximum, ms | Duration, s |
|---|---|---|---|---|
| Before | 3,196, 5,943, 5,354 | 8,581, 11,030, 12,253 | 10,189, 12,705, 13,775 | 31, 34, 39 |
| After | 7, 8, 5 | 50, 89, 78 | 125, 337, 372 | 40, 50, 39 |

At the run's 400 reads a second for each replica, beside a process that took half a core, p99 fell from 650 to
22 ms. The cost is a slower rebuild, much slower on cores that other processes saturate: in that test it
got a third of a core. The `cumsum` change leaves the decoder's speed as it was (0.57 s a turn with 4 threads).

`benchmarks/snapshot_rebuild.py` repeats the setup without the raised priority; [limits.md](../docs/limits.md) has its figures.

Other options, at load averages of 44 to 58 and without the raised priority:

| Option | p99, ms | Why not |
|---|---|---|
| 2 workers of normal priority | 2,171 | The spare core is not spare if anything else runs |
| 1 worker | 81 | Twice the duration on an idle machine |
| The whole rebuild thread at niceness 19, with 3 workers | 54 | Misleading: the workers hardly ran. For a small model, that thread mostly holds the GIL, and starving it could cause an election. |
| A child process at niceness 19 | 34 (idle: 30) | The best isolation, and the next step if one is needed. Blob locks and the cache would have to span processes, and each rebuild of a small model would start an interpreter. |
| Staggering by replica (not built) | | Each replica would still stall, only at another time. Newcomers' hedged downloads would also start the delayed rebuilds at once. |

Wrong guesses: the fsync of 800 MB (reads stay fast in the last seconds, which write the file; commits were
not timed), a shared executor (the rebuild has its own), and that a low priority alone suffices.

The run's p99 of 878 ms after each acceptance did not reproduce. While 8 clients downloaded the new version's
segments at once, p99 was 19 to 50 ms before the change and 27 ms after it. The run's readers shared 8 cores with the
scorer, which then copies and decodes 800 MB with 4 threads of normal priority. That remains an inference.

## Not tested here

The unit tests inject errors and check the order of fsync and rename. They do not cut power, and the macOS path (`F_FULLFSYNC`) has not been run.
