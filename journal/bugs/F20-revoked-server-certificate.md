# F20: a revoked certificate was still a valid server certificate

**Found by** an independent, model-run test of restores and machines, with the reproductions
`revoked_certificate_alters_payouts` and `revoked_certificate_stops_replicas`.

**How it showed.** A server at a replaced replica's address presented the revoked certificate. On the public port it changed the
payee of a payout batch. On the internal port, one `member_replaced` made both other replicas and the validator exit.

**Cause.** Only servers checked the generation of their peer. Clients checked the authority and the host name.

**Fix.** Every connection to a replica goes through one connector, which compares the certificate's generation with the newest
known one before each request, so reused connections end too. Replicas know it from their logs. Other clients learn it from
`/v1/network` and from certificates, and operator and contributor directories keep it in `generations.json`.

That alone fails the second reproduction, whose validator starts after the replacement and hears the revoked server first.
- A client asks all replicas when it meets a generation or a replacement count that it does not know. A validator also does so
  before its first request, and `network payouts` has always read every replica's status first.
- A replica exits after a refusal only if all peers refuse it, or none has accepted it for 2 s. One that was down during the
  replacement thus gets the entry before it believes the revoked server.

**What failed.** The first version asked only the replicas that had announced a higher count. In the test, the revoked server
answered first, claimed that the two others were replaced, and the client stored that and refused everybody. The client therefore
asks all of them, adopts what two agree on, and asks again before it believes a single one.

**Restores.** A restored network may run on keys that a lost entry revoked. Both `accept-restore` commands reset the file to what a
majority reports. A validator has no such command, so it stores nothing.

**Rejected.** Generations in the invite would protect newcomers, but the previous release refuses an invite with another field.

**What remains.** A client that can reach no current replica, and has not since the replacement, can get false reads from the revoked server (see the end).
If it reaches that server and only one current replica, the server can make it refuse both, until `accept-restore`.

**Cost.** One request to each replica for each replacement that a client learns, which takes up to 4 s if an address is silent. A
command with `--invite` stores nothing, and pays that at every run. A replaced replica with an unreachable peer exits 2 s later.
Clients import the certificate module, which took 58 ms in one measurement on a shared machine.

**Tests.** In `tests/end_to_end/test_revocation.py`: `test_clients_refuse_a_revoked_certificate`,
`test_uninformed_members_ignore_a_revoked_certificate` and `test_accepted_restore_admits_the_keys_that_the_network_runs_on`.

**An independent, model-run attempt to break the fix** found that a short command could reach a current replica and learn nothing (the
reproduction `withdraw_learns_no_replacement`). While three replicas moved one at a time, 3 of 12 withdrawals stored no revocation, and
2 more failed. The announcement only woke a background task, which the end of the command cancelled.
- Fix: a client with a generation file fetches the members before it closes, if any response announced more replacements than it has
  fetched. It does so after a refusal too, but not after a cancellation or another error. A failure is only logged, because the
  command's request is already applied. In one run with the fix, all 12 withdrawals stored the revocation.
- Rejected: testing `is_outdated`, which the next response of a replica that does not serve resets. Comparing with the stored generations
  would save a request, but a client can know a generation without its address.
- Cost: once a replica was replaced, such a client makes one more request if it has not read the members. Closing can take up to three
  silence timeouts if addresses are silent.
- Test: `tests/client/test_member_refresh.py`.

**An independent, model-run attempt to break the fix** also showed that `accept-restore` found no majority after a restore had lost
two moves. [F381](F381-restore-keeps-lost-addresses.md) has the fix, and the case that remains.

## Newcomers

A newcomer, a command with `--invite`, and a client that had been offline trusted whichever server answered first, also while current replicas were reachable.

- Fix: before its first request, every public client asks all replicas for their status, and waits for a majority that has a leader, or for 2 s. If any announces a replacement that it does not know, it learns
  the revocations first. Only a `contribute` that resumes a turn, and the simulation's light clients, skip this.
- A majority's confirmation is repeated if the client learned of a revocation during it.
- A related site: a revoked server could name itself as the successor of the others, and then answer as a majority. A status must now come with the certificate of the replica that it names.
- Cost: one status request and one handshake at each replica for each client object, and up to 2 s if a majority is silent. The commands that confirm their reads already had those handshakes.
- Tests: `tests/end_to_end/test_revoked_servers.py`. Its first test was the expected failure.

**No client can fix the rest.** If only the revoked server answers within those 2 s, or any other timeout, its answers are exactly those that it gave as an honest minority before the replacement. Refusing them would end all reads and turns on a minority, which
the promises allow. Generations in the invite would help only those who got a new invite. The commands that need a majority fail. `test_isolated_newcomer_refuses_a_revoked_certificate` is the expected failure.

## A last attempt

Take a client whose invite and files predate the replacement, and that reaches only replica 2. In one run, replica 2 is merely cut off. In the other, it was also replaced while it was cut off.
Its key, its disk and its clock are the same in both, and no message from the others reaches it or the client. The client therefore receives the same bytes, and must trust both or neither.
An expiry of certificates or of signed heads only sets the time from which it trusts neither, and needs a correct clock, which contributors need not have.

Trusting neither was built: a client waited up to 15 s for a majority, and otherwise refused to start. It no longer trusted the revoked server. It also could not read from an honest minority,
and `status` and `network status` showed nothing during an outage (both tests of `test_outdated_views.py` failed). An ordinary partition would thus cost every new command its reads, against an attack that needs a stolen key. It was not kept.
`test_isolated_newcomer_reads_from_an_unrevoked_minority` now holds the first run, beside the expected failure.

Generations in a later invite would protect only its holders, until their first contact with a current replica. That was not built: 6b06b76 refuses another field, and after a restore such an invite would refuse the keys that the network runs on.

## Unconfirmed until a majority has answered

Recognizing the revocation in isolation is impossible, but acting on the answers is not necessary. The last attempt had refused everything, and so lost the reads during an outage.
Now only calls for the leader wait until a majority with a leader has answered this client once: requests, polls for a turn, and uploads. A revoked server could previously return
a false receipt to `withdraw`, `join`, `challenge` and the operator's commands, and assign a turn on its own head.

Reads work as before. `has_majority_contact` labels them in the library, and the commands say that the values may be outdated and exit with 1. `model export --version` and `mirror publish --follow` had skipped that confirmation.

**Cost.** A client that starts while it reaches only a minority takes no turn, even if that replica could forward its polls. One that has met a majority is unaffected. A client that loses the majority later
can still be misled by a server that is revoked after that.

The expected failure is replaced by `test_isolated_newcomer_gets_no_receipt_or_turn_from_a_revoked_server`.

## A client that is already running

A model-run reading of this entry named that last case. A client meets a majority, replica 2 is replaced, and the other two stop. A server with the revoked certificate then gave the client a receipt for a request that no ledger has.

**Fix.** After a receipt, the client asks a majority for its status again. If it learns of a revocation, it repeats the request, which is idempotent. Without a majority, it reports the outcome as unknown.
Contact that expires would only have shortened the exposure. Reading the entry from a second replica would wait for that one to apply it, and can be 1 MB.

**Cost.** One status request to each replica for each redemption, withdrawal, challenge, `leave` and request of the operator, and one more round trip.

**What remains.** Reads, polls, `join_queue`, `submit_turn` and `withdraw_turn` are not confirmed. By the argument above, that client receives the same bytes from a revoked server as from an honest replica that forwards its calls,
and confirming them would end the turn of every member that reaches only one replica. A false ticket or turn moves no credits, but the revoked server receives its delta.

**Test.** `test_running_client_gets_no_receipt_from_a_server_that_was_revoked_since`, which is expected to fail for a ticket.
