# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. [docs/](../docs) describes the present, and has the current figures.
"Design prototypes" are the experiments that preceded this code.

## Bugs

Each file in [bugs/](bugs) has one bug, or a few related ones: who found it, how it showed, its cause, the fix, what failed on the way, the cost, and its test.
Numbers below 200 were found in commit 6b06b76, and the others during or after their fixes. `U` numbers were found in 2ed6c393, and those from 1001 after it. Numbers from 1701 were found in b5408f5b, and those from 1901 in it or in their fixes. The [known issues](../README.md#known-issues)
list the open ones. [Fault schedules](fault-schedules.md) describes what the simulators had missed, and [the final runs](final-runs.md) has each long test's results.
[Suspected bugs](suspected-bugs.md) has the outcome of each suspicion, contradiction in the manual and weakened check.

## Ledger and replicas

- [Rules 6](rules-6.md): retiring rules 4 and 5, and the live upgrade.
- [Consensus](consensus.md): why Raft is written here, and how old or empty disks recover.
- [Changing members](changing-members.md): learners, and old disks that know an earlier set of replicas.
- [State transfer](state-transfer.md): an empty replica at 100,000 versions, the resending, and how a transfer can hide an old disk.
- [The archive policy](archive-policy.md): bounded disks without the operator's key, and who builds snapshots.
- [Crowds at rate](crowds-at-rate.md) and [starved replicas](starved-replicas.md): overload that slows the chain without elections.
- [Blobs and commits](blobs-and-commits.md): a replica appends an entry only after it has the entry's blobs.
- [Blob storage](blob-storage.md): durable writes, corruption, and reads during a snapshot's rebuild.
- [The state machine](ledger-state-machine.md): commands, events, request ids and bonds.
- [Ledger time](ledger-time.md): a clock that stops without a majority, and who pays for an expired lease.
- [State snapshots](state-snapshots.md): RocksDB against SQLite, and what a start verifies.
- [Leadership](leadership.md): when and how it moves, and why it does not flap.
- [Blob retention](blob-retention.md): deleting blobs that an empty replica's log still names.
- [Weight checkpoints](weight-checkpoints.md): their interval, and 500 against 50,000 versions.
- [Archive independence](archive-independence.md): what must survive its loss, and a fee caused by lost replies.
- [Mirrors](mirrors.md): untrusted mirrors, and verifying an archive.
- [Stored formats](stored-formats.md): the archive that every later release must open.
- [The ledger format](ledger-format.md): stored bytes, rules versions, and the frozen first format.
- [Retired rules](retired-rules.md): the automatic upgrade, and what `ledger verify` loses.
- [Lost requests](lost-requests.md): verdicts and vouchers that a restore made replayable.
- [Checkpoints](checkpoints.md): telling a restored history from a lagging replica.
- [Message admission](message-admission.md): ambiguous JSON, small-order keys and route roles.
- [Input limits](input-limits.md): floods on the public port, forwarding and fuzzing.
- [Serving workers](serving-workers.md): worker processes against nginx and HAProxy.
- [Bulk pacing](bulk-pacing.md): one download rate, controlled by delay.
- [Write throughput](write-throughput.md): entry size, pipelining and forwarding.
- [Downloads](download-replica.md): which replica a client downloads from.
- [Leader loss](leader-loss.md): overlapping faults, and the distance of the next leader.
- [Overload](overload.md): priority for turn traffic while a crowd reconnects.

## Turns and handoffs

- [Release 0.5.0 at full size](full-size-at-0.5.0.md): where its time went, by phase and by block.
- [Release 0.6.0 at full size](full-size-at-0.6.0.md): three runs on separate machines, and where the time goes.
- [Uploading while the last step runs](two-segments.md): two segments, their accuracy, and the price of fewer bytes.
- [Slow devices and newcomers](slow-devices.md): catching up, the share of turns, and what `check` requires.
- [A measured pace](measured-pace.md) and [slow machines](slow-machines.md): slots, admission, late gates and handovers.
- [The member's slot](member-slot.md): what moved out of it, what each change gained, and what remains.
- [The handoff's transport](handoff-transport.md): the serial steps beside their limits, and what each change gained.
- [Channels](channels.md): one WebSocket with the same handlers, and who sends a delta.
- [Streamed uploads](streamed-uploads.md): the window, and forwarding to followers.
- [Pipelined commits](pipelined-commits.md): the gate beside the first commit, and what had depended on the barrier.
- [Slots](slots.md): why holders and fees ended, and twelve rules for admission.
- [Slots under attack](slots-under-attack.md): stallers, slow links and faults on real processes.
- [The contributor under slots](contributor-under-slots.md): changes in the data, memory, and F1100 to F1106.
- [The overlapped relay](overlapped-relay.md): due times, calls under hostile tickets, and the single fee.
- [The contributor's core](contributor-core.md): a state machine, and the wrong charges that simulating it found.
- [Fees](fees.md): their cap, acknowledged replies, and admission by latency.
- [Stalling holders](stalling-holders.md): shorter deadlines, lateness fees, and why overtaking lost.
- [The offline relay](offline-relay.md): depth, delay, bits and the gap to pooled training.
- [Upload timing](upload-timing.md): six upload plans, and the roofline of the critical path.
- [The queue](queue.md): seniority, the draw, and the abuses of free calls.
- [The roofline](handoff-roofline.md): the limits of a handoff, and the instrument that measures it.
- [The pipeline](pipeline.md): each stage's gain, and the choice of the standby policy.
- [The split step](split-step.md): running most of the last batch before the slot.
- [Bits and depth](bits-and-depth.md), [the arithmetic of a handoff](serial-arithmetic.md): what short intervals cost.
- [The segment codec](segment-codec.md): bit-exact lossy deltas, their size and their speed.
- [The stream plan](stream-plan.md): when to send how many bits.
- [Streaming](streaming.md): encoding during training within 5 GB of memory.
- [Stream keys](stream-keys.md): who can read work in flight.
- [The provisional start](provisional-start.md): training before the parent's verdict.
- [Standbys](standbys.md): their fee, commitments and spot checks.

## Checks and pay

- [A gate of fixed cost](fixed-cost-gate.md): scaling instead of refusing, and each test's ablation.
- [Late honest turns](late-honest-turns.md): why the slope only halves a delta, new seeds, and a converged model.
- [Validators that keep the pace](validator-pace.md): the gradient's schedule, spinning BLAS threads, and overload.
- [A validator's start](validator-start.md): signatures in place of a replay of the chain.
- [Scaled versions](scaled-versions.md): the same bits on every machine.
- [Pay that lasts](lasting-pay.md): a price for evidence of real examples, forgeries of it, and when assignment stops.
- [Evidence without a forfeit](evidence-without-forfeit.md): what an upheld trigger costs, and whom.
- [A preconditioned recipe](preconditioned-recipe.md): one pass against today's recipe and pooled training.
- [Rate steering](rate-steering.md): validators steer the learning rate by the secret loss.
- [A bounded gate](bounded-gate.md): a cap and one slope test against today's gate, with pay.
- [The metric](metric.md): covariances for any model, their size, and what they reveal.
- [The steering protocol](steering-protocol.md): how the rate, the metric and the limits reach each turn.
- [The score](pay-score.md) and [the reward](pay-formula.md): pay in standard errors, and its suspension.
- [Pay and exports on a plateau](plateau-pay.md): why SGD turns earn little, and a longer export window.
- [Likely pay](pay-forecast.md): the forecast, and spreading a large collection over turns.
- [Against pooled training](pooled-comparison.md): four real tasks, and attacks on the gate.
- [Undo](undo.md): subtracting one turn, and when the parent is restored instead.
- [The validation rule](validation-rule.md): cached outputs against the repaired slope test.
- [Evaluating the rule](gate-evaluation.md): cheaters tuned against it, on seven tasks.
- [Reused data](reused-data.md): an adaptive limit for copies, pay for overfitting, and a held-out task that failed.
- [Large deltas](large-deltas.md): spikes in the export's loss, and the noise threshold at 200M parameters.
- [Verdicts](verdicts.md): separate decisions on lineage, forfeit and pay.
- [Verdicts of two releases](release-verdicts.md): honest turns and every strategy under 0.4.0 and 0.5.0.
- [Published metrics](published-metrics.md): bounding what they leak of the secret set.
- [The first gate](gate.md): two slope tests, and constant limits.
- [Pay](pay.md): why it is nearly flat.
- [Stalling](stalling.md): the price of chain time, outages and the pause at convergence.
- [Challenges](challenges.md): evidence of a backdoor that cannot be forged.
- [Restores](restores.md): how an accepted version is undone.
- [History attacks](history-attacks.md): paid deltas without private data.
- [The adversarial review](adversarial-review.md): attacks with full knowledge of the rule.
- [The cost of checking](checking-cost.md): each saving, and the missed target.
- [Validators' CPU time](validator-cpu.md): whole processes, and one cache for gates and audits.
- [Scaling validators](validator-scaling.md): gates, audits and steering at 25M trained parameters.
- [Sharding](validator-sharding.md): one gate on several validators.
- [Secret rotation](secret-rotation.md): changing the validators' dataset without a restart.

## Tasks

- [A fixed rate](fixed-rate.md): the optimizer and the rate on long chains of photos, chat and speech.
- [The metric's rank](metric-rank.md): what else was tried for chat and photos.
- [The export's average](export-average.md): what it gains, and who keeps it.
- [The bias refit](bias-refit.md): shrinking the offsets of rare classes.
- [Readers that fail closed](fail-closed-readers.md): unknown fields, annotations, messenger exports and damaged audio.
- [Chat and speech](chat-and-speech.md): two built-in tasks on one layer for pretrained models.
- [Frozen blobs](frozen-blobs.md): taking frozen weights out of each version.
- [The prefix cache](prefix-cache.md): computing the frozen layers once.
- [The phases of init](init-phases.md), [version 0](version-0.md) and [trained layers](trained-layers.md): defaults for a pretrained model.
- [Leakage](leakage.md), [private turns](private-turns.md) and [personal data](personal-data.md): what a delta reveals, and two defenses.
- [The join link](join-link.md), [the background service](background-service.md) and [review](review.md): the contributor's tools.
- [The image task](synthetic-task.md): synthetic data that keeps a model learning.
- [The token task](second-task.md): a second architecture, loss and optimizer for the gate.
- [The photo tasks](photo-tasks.md): recipes, the index, and data from other distributions.
- [The gate on photos](photo-gate.md): seven changes that did not help.
- [Photo exclusions](photo-exclusions.md): what a picture directory must not contribute.
- [Photo ids](photo-ids.md): ids that no decoder changes, and their migration.
- [Photo copies](photo-copies.md): matching resized and re-encoded copies.
- [Plain PyTorch](plain-pytorch.md): three optimizations that broke ordinary models.
- [Step speed](step-speed.md): why oneDNN slowed the step, and how calibration times it.
- [The recipe](recipe.md): optimizer, schedule, skew and each change's gain.
- [The accuracy gap](accuracy-gap.md): why a relay stays below pooled training.
- [An untuned dataset](untuned-dataset.md): the augmentation failed on Fashion-MNIST.
- [Wide Muon](wide-muon.md): clipping singular values makes Muon affordable at any width.
- [Pretrained models](pretrained-models.md): what the network publishes, and frozen BatchNorm.
- [Membership inference](membership-inference.md): what a version reveals.
- [The training session](training-session.md): rebasing, and memory at 200M parameters.
- [Backends](step-backends.md): choosing device and precision.
- [Kernels](step-kernels.md): the step's roofline, and each change's gain.
- [Task pinning](task-pinning.md): running a custom task only by its hash.

## Contributors and operators

- [The contributor's experience](contributor-experience.md): batteries, consent, limits, key backups and start-up time.
- [Orderly stops](orderly-stop.md): signals, terminals and finished results.
- [Used examples](used-examples.md): deriving them from the lineage. [Used text](used-text.md): keeping it used after an edit.
- [Data selection](data-selection.md): decisions that follow content, across moves and copies.
- [Stall reporting](stall-reporting.md): one cause for a stalled chain, in every interface.
- [The dashboard](dashboard.md): its loss curve, its one route and the account statement.
- [The dashboard's pages](dashboard-pages.md): focus, short ids, reverts and the proxy.
- [Laptop support](laptop-support.md): proxies, Windows and the CPU build.
- [Client failover](client-failover.md): hedged reads, and probes for a new leader.
- [Creating a network](network-initialization.md): atomic initialization, funding, and networks in tests.
- [Version 0](initial-training.md): training on all of the operator's data.
- [The rehearsal](rehearsal.md): its forecast against five real networks.
- [Operator commands](operator-commands.md): parameter changes, closing and diagnosis.
- [Payouts](payout-export.md): batches that never pay twice.
- [Replacement](replica-replacement.md): new machines, fencing and repair.
- [Backups](backup.md): online copies, and a network with one replica.
- [Certificates](certificate-validity.md): why they do not expire by default.

## Tests and measurements

- [Long chains with the combined design](long-chains-of-rules-6.md): quality, refusals and pay by block, offline and on real processes.
- [Review of the redesign](redesign-review.md): which checks became weaker, three lost guarantees, and the safety of the new paths.
- [An independent test of readers and payouts](independent-reader-and-payout-test.md): model-written files, and random payout histories.
- [The history checker](history-checker.md): the promises, checked from what clients saw.
- [Deterministic simulation](deterministic-simulation.md): whole replicas on a simulated clock.
- [Fault injection](fault-injection.md): faults of real processes, without root.
- [Separate machines](separate-machines.md): real power losses and links.
- [The rate on separate machines](rate-on-separate-machines.md): the serial path is the limit.
- [Where the time goes](where-the-time-goes.md): 200M trained parameters on eight cores, by phase and by process.
- [The promise check](promise-check.md): an independent checker and its findings.
- [Earlier reproductions](earlier-reproductions.md): the test that covers each one that no longer reaches its case.
- [Earlier runs](earlier-runs.md): the long tests before the redesign.
- [Real-data simulation](real-data-simulation.md): splitting any dataset, the contributor pool and reusable baselines.
- [Real workloads](real-workloads.md): sizes, tuning grids and limits of the four scenarios.
- [The released recipe on real data](real-baseline.md): the figures that later changes are timed against.
- [Measuring the relay](relay-measurement.md): biases of the harness, bottlenecks, and tuning the peers.
- [Beside Flower](flower-comparison.md): time to an accuracy with a pretrained model.
- [Test time](test-time.md): where the suite's CPU time goes.
- [Dependency bounds](dependency-bounds.md): testing the lowest allowed versions.
- [Library assumptions](library-assumptions.md): the code against its libraries' documentation.
- [The design reviews](design-review.md): what was restructured, and what was left.
- [Less code](less-code.md): lines by package, what was deleted, and why the source still grew.
- [User journeys](user-journeys.md): the product, used from the manual alone.
- [The manual](manual.md), [reference details](reference-details.md) and [exact rules](manual-details.md): what the docs leave out.
- [Earlier figures](earlier-figures.md): measurements that left the manual, with their commands.
- [The baseline of 0.4.0](round-baseline.md): its commit, and its figures on real data.
- [Against the baseline](against-baseline.md): alternating runs, in which the rate and the efficiency fell.
- [Failover at the target pace](failover-at-rate.md) and [the split last step](split-step.md).
- [The baseline](baseline.md): the first complete relay, with its [report](baseline-report.json).
- [Validation at full size](full-size-validation.md): validators and replicas at 200M parameters.
- [The full-size run](full-size-run.md): the target workload on separate machines, with the reports of the [first](full-size-report.json) and the [overlapped](full-size-overlapped-report.json) relay.
- [40,000 versions](endurance.md): rate, memory and disk under faults, with an archive and new replicas.
- [Memory growth](memory-growth.md): what grew over hundreds of turns.
- [5,000 turns](long-chain.md): rate, memory and restarts in a long chain under faults, and the constants that count versions.
- [Derived parameters](derived-parameters.md): the pace and the segment size from the cost of a handoff.
- [The turn rate](turn-rate.md): the timed run with DINOv2-large, and its serial path beside the roofline.
