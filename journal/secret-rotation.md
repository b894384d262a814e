# Rotating the secret dataset

Replacing the file in place was the first idea. A dataset that reads its files lazily would then mix
two sets within one gate, and report on the new one before the ledger commits to it. Each dataset
therefore has its own path, named by its hash. The validator names its hash in each poll and the leader
refuses an outdated one, so a rotation takes effect at once and such a validator does not count as
online. A job that has already started ends on the old set.
