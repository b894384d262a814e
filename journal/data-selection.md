# How long a contributor's decisions last

## Problem

Version 0.4.0 tied a pattern, a confirmation or an exclusion to one path of `DATA` and to the review page's last listing, and a running turn compared only the
ids of that listing. Moves, copies and interruptions each published excluded data (F1731 to F1738).

## Content

`refresh_selection` reads each file that a pattern or an excluded path covers, once for each stamp, and stores its content with that rule. Revoking the rule
revokes the content. It runs before every load, so it also completes the decisions of 0.4.0, and covers files that arrive in an excluded album later.

| Data | Stored content |
|---|---|
| Photo | The hashes of its image data and thumbnail, and its 8 × 8 signature |
| Conversation or text for `chat` | The examples' hashes, and a hash of each prefix of its messages or lines |
| Recording | The hash of its samples, and [8 spectra](bugs/F1915-converted-recording.md) |
| Text file, text record or conversation | The hashes of [evenly spaced windows](bugs/F2150-exclusion-misses-other-kinds.md) |

A conversation matches if it continues or begins an excluded one, or shares more than a greeting or a [saved prompt](bugs/F1979-saved-prompt-excludes-all.md) with it.
`--exclude` of a directory of duplicates now excludes the originals. That is the price of covering a Takeout's albums.

## Other paths

| Option | Fault |
|---|---|
| One set of patterns for the state directory | `--exclude 2019` would reach unrelated data, and a reset for one directory would expose another. |
| Recognize a directory only by its inode | It fails on another machine, and file systems reuse the numbers. |
| Use the record of any earlier name | Built first. The model-based test failed in 3 of 8 seeds: after two renames, a stale record won. |
| Rename the record with the directory | A new directory at the old path, which a service may still read, would have no selection. |
| **Keep the path and the sizes of 16 files. Copy the record after a move, and mark the original as succeeded** | Built. |

The rules of a parent, a subdirectory or a copy apply through a translation of paths. Exclusions always do. Confirmations and `--include` do until the path has its own.
If a record's directory cannot be found, its exclusions apply at any depth. Its confirmations apply only to a directory with [the same layout](bugs/F1977-renamed-and-replaced-data.md).

## The last check

`TurnExampleCheck` runs before an upload and a submission, and at least 0.5 s apart while either is retried. It asks whether a new load would yield all of the
turn's examples. An example that has only been continued [counts too](bugs/F1978-appended-text-withdraws-turns.md). It omits that load if the exclusions and the stamps of those examples' files are unchanged. That shortcut reads no Takeout sidecar.

## Costs

With 20,000 CIFAR-10 photos, of which a pattern excludes 1,000, on four busy cores (one run each):

| Operation | Time |
|---|---|
| Recording the 1,000 photos, once, in 305 kB | 2.3 s |
| The additional scan before each load | 0.9 s |
| A load, without and with the exclusion | 3.1 s, 5.1 s |
| The last check of 2,000 examples | 0.14 s |
| The same for a result that was saved before a restart | 6.2 s |
