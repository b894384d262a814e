# F688: a second recovery elected no leader, because two moved replicas lacked each other's address

**Found by** an independent, model-run test of the operator's tools (the reproduction `moved_replicas_cannot_meet`).

**How it showed.** A recovery lost the move of one replica. Another moved before the first move was repeated. After a second restore of the same backup, all replicas ran and none led.

**Cause.** `network replace` took the successor's peers from the restored ledger. Two replicas meet only if the later configuration names the earlier replica's address.

**Fix.** A replica's status has its internal URL. A new configuration names that of each running replica whose generation the ledger lacks.

The same test suspected, rightly, that a repetition without `--host` returned to the address from before the lost move. The default is now that of the running replica.
`--bind-host` still defaults to the host, as its help says, because no other machine knows it.

**Cost.** One field in the status. A replica of 0.2.0 does not report it, and its address still comes from the ledger.

**Test.** `tests/end_to_end/test_lost_moves.py`.
