# F1943: a state directory from an earlier backup publishes used examples again (open for a second machine)

**Found by** the model-run fix of [F1750](F1750-restore-forgets-used-examples.md), by reading. A unit test confirmed it.

**Symptom.** If the whole state directory returns from a backup or a disk snapshot, the examples of the later turns count as unused. So do those of
another machine with the same account and `DATA`. Under `epsilon`, they then spent their budget twice.

**Cause.** Only `key restore` made a directory compare its record with the account's latest submission.

**Fix.** Under `epsilon`, every start makes that comparison. `key restore --new-data` suspends it until the directory's next submission.

**Cost.** Under `epsilon`, two machines that share an account need that command at each change of machine, so each should have its own account. Every
start reads the recipe once more.

**Without `epsilon`,** that comparison would refuse two machines that share an account with different data, which the manual allows. The device id cannot
tell the cases apart, because a directory that is copied back gets a new one. `join` now writes `nonce.key`, which every backup shares, and half of a
submission's nonce is a MAC of the other half under that key. If the record lacks the latest submission, a start finds it in the ledger by its time, and
refuses if the nonce is its own. `--new-data` replaces the key. No message changes, and others cannot tell which machine sent a submission.

With three replicas and a validator as processes, backups from before and after the first turn were refused, also with one replica down. Release 0.4.0 took
a turn from the same backup. Two machines with their own `nonce.key` took turns alternately.

**Rejected, by argument.** A nonce that is derived from the turn id needs no search, but a refusal that the ledger has recorded would then apply to every retry.

**Its cost.** Each start reads the account's turns back to the latest submission, and after another machine's about log2(entries) ledger entries. If a second
machine got a copy of the whole directory, or the record was deleted, `--new-data` is needed once.

An independent, model-run test of this fix found that a backup with the marker of `--new-data` was never refused. The marker now excuses only submissions under another key.

That test also showed that a record could return while `contribute` waited, and that a start could reach only a lagging replica. The comparison now also runs at each call,
after the leader's reply and beside the preparation, so no deposit is locked yet and the slot has no further request. There it refuses only a submission under the directory's own key, so that a waiting second machine still takes over.
A start that no majority confirmed keeps the marker of `key restore`, and repeats its whole comparison before each ticket and call until its first submission. It costs two reads per call.
Waiting for a majority's status was rejected by argument: a device that reaches one replica can take turns. Simulated cheaters skip the comparison, because they repeat a weights hash.

That alone failed on the real programs, because a called device stays prepared during a pause. So the process remembers the submission that it last found, and requires it in the record, without a request,
when it starts a session and before it saves a result. Otherwise it withdraws, which costs nothing.

**Earlier submissions.** At first only the latest submission was compared, so another machine's hid a rollback. The comparison now continues backwards until it finds a recorded one.
Each costs a search of about log2(entries) reads, so it stops after 32: a new second machine of an account with 1,000 turns would otherwise need about 20,000 reads at each start (counted, not measured).
A process remembers a finished comparison, so a call searches only for new submissions. The test that was expected to fail passes, and two machines with other data still alternate.

**Still open.** A resumed turn is compared only at the start, with any replica's view, because a wait would lose the turn.
Without `epsilon`, a second machine with the same data looks like one with other data, because the ledger must not have the ids of examples.
A backup by 0.4.0 has no key. More than 31 later submissions of other machines hide a rollback. Also under `epsilon`, the comparison misses an upload that never became a submission, and a second machine that is already running.

**Tests.** `contributor/test_privacy_terms.py::test_outdated_record_stops_private_turns`, and in `contributor/test_key_backup.py`,
`test_state_directory_from_an_earlier_backup_refuses_its_outdated_record` and the tests after it that name F1943. The last is expected to fail beyond that limit.

**A test of the comparison before each turn** found [F2239](F2239-repeated-result-locks-out.md), no false refusal in 349 turns under faults, and two cases for which no fix was built.
A copy that sleeps after its call is not compared again. After a start that no majority confirmed, a moved machine is refused if the old one submits first, as it would be at a later start.
