# F02: a replacement after a restore revoked nothing

**Found by** two independent, model-run tests of backups and machines, with the reproductions
`replacement_after_restore_revokes_nothing` and `validator_replacement_after_restore_keeps_certificate`.

**How it showed.** A restore lost a replacement, and the operator repeated it. The command issued generation 1 a second time.
The replaced replica kept voting beside its successor, two majorities formed, and an acknowledged withdrawal was lost. A replaced
validator could still download unaccepted deltas.

**Cause.** Fencing compares generations, and the next generation came from the ledger alone, which a restore rolls back.

**Fix.** A generation is never issued twice. The new one exceeds all of these:

| Source | Covers |
|---|---|
| The ledger | The normal case |
| `issued-replicas.json` and `issued-validators.json` in the operator's directory | Lost entries of this directory |
| The generations that the replicas have seen in their logs and in certificates | Lost entries of any directory, if the process has connected |
| The Unix time, once the ledger has had a cold start or an accepted restore | A stolen machine that stays silent, with an operator directory from a backup |

Rules version 3 lets an entry skip generations. Under version 2 the command commits each generation in turn, all with the new
key, and cannot reach the time. After a cold start or an accepted restore it therefore refuses, before any change, and names
`network activate-rules --except MEMBER`. That option exists because the activation otherwise needs every member to run the new
release, which a dead or stolen machine does not. A majority of the replicas cannot be exempt.

No fixed number of steps would do under version 2: the lost history may have taken the same steps from the same backup, or
have activated version 3. Activating the rules within `replace` was rejected, because it ends the option to downgrade unasked.

Three related sites changed too.
- A validator whose generation the restored ledger lacks took jobs that it could not decide. The leader refuses its polls.
- A truncated entry left its fence and its address in memory. The peer directory forgets both with the entry.
- A client of a restored ledger went back to the address of a predecessor. It keeps that of the newest generation.

**Rejected.** Binding certificates to signing keys: existing certificates name no key and must stay valid, and two keys have no
order, so a replica with an old log could not tell which one is newer.

**Cost.** After a cold start, generations are ten-digit numbers. The replica's status has further fields. A network that
has had a cold start, also by a reboot, cannot replace a member and stay on rules version 2.

**Tests.** In `tests/end_to_end/test_revocation.py`: `test_repeated_replica_replacement_revokes_the_lost_generations`,
`test_repeated_validator_replacement_revokes_the_lost_generation` and `test_generation_that_nobody_remembers_is_revoked`. Also
`tests/replica/test_core.py::test_truncated_replacement_leaves_neither_its_fence_nor_its_address`.

**An independent, model-run attempt to break the fix** restored a backup of rules 2 after a validator had got a generation from the clock. Its replacement needed rules 3, whose
activation needed that validator. The exemption solves that too. The cases of these tests for rules 2 now require the refusal, run the command that it names,
and then require the same revocation as under rules 3.

**A second independent, model-run attempt** kept one replica on 6b06b76 (the reproductions `old_replica_hides_restore_from_replace`
and `exemption_fails_on_old_replica`).

- That release reports no `cold_start_index`, so the command reissued a generation when that replica answered. Under rules 2, it
  now searches the ledger for a cold start if the status has none. That costs one download of the ledger.
- That release cannot decode an exemption. The activation now names the cause and the remedy. While such a replica leads, it must
  be upgraded, stopped or cut off first: it could not decide the activation in any form.

The test is `test_replica_of_an_earlier_release_hides_no_restore`.

It also noted that `--confirm-unpaid` removed the only record of a single replica's rollback under rules 2. `accept-restore` now
writes `operator/restore-accepted` too, which stays (`test_confirmed_payout_does_not_hide_an_accepted_rollback`).

A second reader accepted the changed tests as equally strict.

**Removed tests.** Commit 51f68002 ("Delete retries that only protected a fee, and unused code") removed
`test_replica_of_an_earlier_release_hides_no_restore`. Commit 8b71fc2a ("Pay withdrawals minus the payment system's paid rows (U1, U5, F480, F852)")
removed `test_confirmed_payout_does_not_hide_an_accepted_rollback`.
