# Blob storage

## Problem

A version is acknowledged once a majority of replicas report its segments as stored. "Stored" must therefore imply "survives a power loss" for every thread and after every crash. Transfers of tens of megabytes over home links must also resume.

The options below were decided by reasoning about failures and were not benchmarked. The design prototypes measured 0.01 s to write and fsync 6 MB, and up to 3.9 s for 800 MB. That is why segments are the durable record and full snapshots are a cache.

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

## Not tested here

The unit tests inject errors and check the order of fsync and rename. They do not cut power, and the macOS path (`F_FULLFSYNC`) has not been run.
