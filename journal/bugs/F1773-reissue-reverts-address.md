# F1773: `reissue-keys` gave a replaced replica its old address

**Found by** an independent, model-run test of backups.

**Symptom.** After `replace replica 2 --host NEW`, a disaster recovery wrote the retired address into every configuration and the invite. Replica 2
could not bind, and no leader was elected.

**Cause.** `reissue-keys` reads `replica-N/config.toml`, which `replace` leaves unchanged.

**Fix.** `replace` records the new address in the operator's directory, with the one that the file had. `reissue-keys` uses it unless the file was
edited since, and prints every address.

**Rejected.** Rewriting the file: on one machine it is the revoked replica's own, whose supervisor would then take the successor's ports.

**Moves without that record.** A directory that has reached the network since a move by 0.4.0, or by another copy, has the successor's generation and public URL. If `replica-N/` still has an earlier URL, `reissue-keys` takes the host and port from there.
It keeps `internal_port`, which clients do not learn, and which it writes into all peers anyway.

**What remains.** A copy that has not reached the network since the move is byte for byte one of a network without that move, and the command runs offline. The printed addresses show it.

**Cost.** One more file in the operator's directory for each replaced replica.

**Test.** `test_reissued_replica_keeps_its_newest_address` in `tests/end_to_end/test_recovery_keys.py`. `test_other_operator_directory_reissues_the_newest_address` has the other moves, and the expected failure.

**What failed.** The first version ignored the record if the file had a later generation. An independent, model-run test showed that a `reissue-keys` that was never deployed
leaves such a file. The record now also has the file's generation.

**A port in use.** An independent, model-run test of this fix moved a replica to another one's machine. The learned address kept the old `internal_port`, so two replicas had the same one, and the recovery stalled.
`reissue-keys` now refuses that before it changes a key, and names the port to edit. `test_reissue_refuses_a_learned_address_with_the_port_of_another_replica` shows it.
