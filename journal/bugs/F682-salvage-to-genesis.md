# F682: logs that were salvaged down to the genesis entry held no payouts

**Found by** a developer who read the code of cold starts, as a lead. A run of real processes reproduced it with one and with three replicas.

**How it showed.** Entry 2 of every log was damaged, and the replicas started with `--accept-data-loss`. An operator directory without a checkpoint then exported batch 1
again, without `--confirm-unpaid`: 101 credits, of which 100 had been paid. Damage to entry 3 held the payouts. The refusal of lost requests and vouchers depends on the same record.

**Cause.** The ledger ignores the cold start in entry 2, because the network's first election cannot have lost anything.

**Fix.** A replica that starts with only the genesis entry and a recorded loss appends a `Rejoin` for no process, in the genesis entry's term. The next election is then
entry 3, and counts. Every leader has a later term, so any log that survived further replaces that entry.

**Rejected.** Counting entry 2: it changes the replay of stored ledgers, and every new network would need `--confirm-unpaid`.

**Cost.** None in the format. A fresh copy of the directories that `network init` wrote still looks like a new network. Only checkpoints reveal it, and `network accept-restore` then holds the payouts.

**Test.** `tests/end_to_end/test_genesis_salvage.py`.
