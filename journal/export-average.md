# The export's running average

## Problem

The export of 0.5.0 was the mean of the last 32 versions. On a long chain, that mean keeps most of the versions' noise: a prototype gained 4.4 points on Tiny ImageNet from
`export += 4 / (n + 3) * (weights - export)` alone. Such an average covers the whole lineage, so somebody has to keep it. It must need no replay of the chain,
have the same bits everywhere, and lack undone and reverted turns. Validators need it too, as the point at which they take the secret gradient.

## What each part gains

Offline chains on pooled tokens of DINOv2-small's last block, `natural` at a fixed rate (1.4; 1.0 on CIFAR-10), 0.65 bits, depth 4, no gate, seed 1. There are 4,096 secret and 4,096 test photos.
Cells are test accuracy in percent (loss), averaged over the evaluated versions in the range. "Stale" offsets are those of the previous evaluation, which is the oldest that an export can get.

| Tiny ImageNet, versions | 8 to 16 | 32 to 64 | 80 to 256 | 288 to 640 | 640 |
|---|---|---|---|---|---|
| Mean of the last 32 | 28.4 (3.320) | 38.5 (2.616) | 48.8 (2.046) | 54.8 (1.782) | 56.4 (1.722) |
| Running average | 28.5 (3.237) | 39.0 (2.573) | 49.2 (2.037) | 55.7 (1.735) | 58.5 (1.644) |
| + fresh bias offsets | 31.6 (3.137) | 41.1 (2.524) | 50.2 (2.001) | 56.5 (1.705) | 59.0 (1.616) |
| The same in steps of 1/32 | 31.6 (3.137) | 41.1 (2.524) | 50.2 (2.002) | 56.6 (1.705) | 59.0 (1.616) |
| **+ stale offsets** | 30.0 (3.187) | 40.0 (2.552) | 50.2 (2.004) | 56.5 (1.707) | 59.0 (1.616) |
| Stale, times (m / n) | 29.6 (3.193) | 40.0 (2.543) | 50.2 (2.004) | 56.5 (1.706) | 58.9 (1.615) |
| Stale, times (m / n)^4 | 28.6 (3.229) | 39.5 (2.559) | 50.0 (2.007) | 56.6 (1.707) | 59.0 (1.617) |

With CIFAR-10, all variants were within 0.6 points at every range. Stale offsets cost at most 0.004 in loss against none.

In a third chain, every tenth turn added 8 photos of one class with another's label. That class has 23 test photos.

| Its recall, % | Versions 80 to 256 | 288 to 640 |
|---|---|---|
| No attack, with stale offsets | 82 | 87 |
| Running average | 45 | 57 |
| + fresh offsets | 64 | 73 |
| **+ stale offsets** | 63 | 73 |
| Stale, times (m / n)^4 | 57 | 67 |

**A wrong guess:** the average at version m has only (m / n)^4 of the weight in that at n, so I expected that old offsets must fade by that factor. They should not. Most of an offset persists,
and fading gives back a third of the protection against relabelling. So the export adds the newest offsets unchanged, and no evaluation is due just because somebody exports.
Below version 64, that costs up to 1.6 points against a fresh refit.

## Who keeps the average

Only the last option was built. The others' costs are arithmetic, for 25M trained parameters and deltas of 2 MB.

| Option | Why not |
|---|---|
| Each export replays the chain | 80 GB at 40,000 versions |
| Validators publish it as a blob with each evaluation | The ledger would hash it, which is attractive. But 100 MB would cross the sites every 16 versions at first, ahead of commits, and retention, archives, backups and mirrors would each need a new kind of blob. |
| An export samples 32 checkpoints | It needs no state, but downloads 3.2 GB, and a chain of 700 has only five. |
| **Replicas cache it at checkpoints** | |

The average is a function of the ledger and the blobs, so a replica's file is only a cache, and needs no consensus. A client asks for the list, takes the newest one in its lineage, and replays
the rest. Any starting point gives the same bits, so the replica never builds one on request, and the route needs no quota. The file's hash comes from a replica, which is trusted not to lie.

- An update takes 14 ms at 25M parameters on one core. The replica at first decoded each delta a second time for it. [One pass](archive-policy.md#each-version-is-decoded-once) now writes the average and the checkpoint.
- The checkpoint with index i stays while it is less than twice its lowest set bit behind the newest. That keeps about log2 of them, and a revert replays about twice its depth at most.
- An inverse of the k-th of n versions is added with the weight `1 - P(k - 1) / P(n)`, where `P(n) = n (n + 1) (n + 2) (n + 3)`. That is the weight that the turn had. The position k needs the lineage's
  gaps, so a stored average lists its ranges of versions. Version numbers would not do: after a revert from 1,000 to 10, new versions would hardly move the average.
- The published loss omits the refit, because it is measured on examples that the refit has seen.

## Open

A replica with an empty disk at first rebuilt the averages from version 0. It now downloads a peer's newest, and a backup contains them.
