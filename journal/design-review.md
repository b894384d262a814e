# Design review

## The problem

Streaming, standbys, snapshots, operator commands and the multi-machine harness were added at the same
time. This review read every file of `protocol`, `ledger`, `scheduling`, `consensus`, `weights`,
`validation`, `operator`, `simulation`, the `network` commands and the gate benchmark, about 24,000
lines. Its question was whether a newcomer finds where a turn is assigned, checked, saved and paid, and
can change one step without the others. Behaviour and formats had to stay the same.

The answer was "partly". Payment had one module, but assignment, submission and the verdict shared
`ledger/turns.py`, and the validator process was mixed with the statistics that it runs.

Tools found little. Of the 60 largest pairs that a clone detector listed, almost all were field lists
of the same shape. vulture and a count of references found two unused definitions. Every other
finding was one rule in two wordings, which only reading revealed.

## Bugs

| Bug | Cause | Test |
|---|---|---|
| A spot check with a non-finite loss ended the validator, and would end the next one that took the job. | Only the gate's part converted `CheckFailedError` to a verdict. | `test_losses_that_are_not_finite_for_both_models_are_inconclusive` |
| The shard delay and the size of the weights cache ignored `network set`, even after a restart. | They came from the genesis record. They now come from the parameters at the validator's start. | `test_shard_delay_follows_the_current_parameters` |

Both tests failed before their fix.

## Changes

| Finding | Change |
|---|---|
| `ledger/turns.py` held three steps, and the dispatcher held three rules. | `assignment`, `turns` and `verdicts`. `decisions` only authorizes and dispatches. |
| `validation` held a process and its checks. | The process is `validator`, beside `replica` and `contributor`. The checks may not import the client. |
| `ledger` mixed twelve modules of rules with the state, its paging and its readers. | The rules are `ledger/rules`. |
| `simulation` was a list of 26 modules. | `actors`, `cluster`, `load`, `observers` and `light_clients`. The local cluster came from `operator`, where no command used it. |
| Five modules had two jobs. | `log_files` left `log_store`, `peers` left `transport`, `config_files` left `node_config`, and `payout_files` left `payouts`. `planning` became `estimates` and `parameter_rules`. |
| The `network` commands were five files with a prefix. | A package, in which `members` has replacement, renewal and rotation. |
| "Which roles submit" was written 3 times, "which outcomes are nobody's fault" 4 times, and "which forfeit" and "reward plus carried fees" twice each. | `Turn.can_submit`, `Outcome.is_no_fault`, `Outcome.is_forfeiture` and `Turn.reward` |
| The gate had its own copy of `GateDecision` and of the limit on text. | It uses those of `protocol`. |
| The gate benchmark restated the fee. | It calls `compute_regular_fee`. It still decides from its own records who has the discount. |
| `ReplicaCore.needed_blobs` gave the deterministic simulator one fetch queue, and production has two. | The property is gone, and the simulator has two queues. Its 120 seeds pass, and it still detects all 13 mutants. |
| Only tests used `MemoryLogStore` and `SqliteLogStore.backup`. | One moved to the tests, and the other is deleted. |
| The harness repeated JSON configuration files, a Zipf draw, a wait for a version, a log tail and the thread limits. | One function each |
| `find_pending_turn` also returned turns that are not pending. Other names were metaphors (`JobBoard`, `heard_ms`) or vague (`SignedMessage.open`). | `find_unfinished_turn`, `JobTable`, `last_poll_ms`, `decode_verified` and others |

## Left alone

| Finding | Why |
|---|---|
| The history checker restates fees, hashes and books. | That independence is its purpose (history-checker.md). |
| `operator/diagnosis.py` restates why no turn is assigned. | It has only the API's status, and lists every cause with a remedy. The ledger stops at the first. |
| `LedgerState` has both queries and `apply_event`. | Snapshots follow its fields, and a second module would need its private ones. |
| The simulator has its own fetch loop. | Sharing it needs a fetch policy without I/O in the core, which is a redesign of `replica/blobs/fetcher.py`. |
| `NetworkStatus.is_paused` follows from `pause_reason`, and `AccountPlan.seed` is an index. | Both are wire or stored fields. |
| A new simulated behaviour touches up to four tables. | `scenario.py` must not import torch, so it cannot hold the classes. |
| The gate benchmark decodes by a copy and an update, and the validator in one pass. | A change would move published cost figures. It can only overstate the cost. |
| The writer of safetensors files is hand-written. | The library orders metadata randomly, and replicas must serve equal bytes. |
| The four switches of the handoff | They measure each stage's gain (pipeline.md). Each now says what it removes from the gap. |
| Methods such as `tick`, `propose` and `truncate` have no noun. | Their object is the noun, and they are the usual terms of Raft and of files. |

## Evidence that behaviour is unchanged

- The new code merged and checked a run that the old code had recorded: 10 accepted turns with
  cheaters, shaped links and light clients. Every field of the old report was equal, and the ledger
  replayed to the same hashes.
- The gate benchmark printed equal tables before and after, except for CPU times (`tiny-images`, one
  seed, two chains of 25 turns, and probes of the noise and low-effort strategies).

## Second review: contributor, client, replica, storage, tasks, commands and benchmarks

The second review read the other 18,000 lines. The question was whether a newcomer finds where a turn is
trained, streamed, saved and served. Training and streaming each had a module, but the manual did not
name it. Saving and serving did not: the upload shared a class with requests and polls, and
`replica` was a list of 36 modules. The tools again found little: vulture found two unused definitions,
and the clone detector none of the repeated rules below.

The review found no bug. One suspicion was wrong: a state file that is not UTF-8 seemed to escape as an
error without a file name, but a flipped high bit in each byte of `invite.json` gave the intended error.

| Finding | Change |
|---|---|
| `replica` was flat. | `routes`, `blobs` and `disk` |
| The upload was one of three jobs of `write_api`. | `routes/uploads.py`, beside `routes/streams.py`, which serves the same bytes |
| The routes were assembled in two functions of `server.py`. | One table, in `routes/applications.py` |
| `BlobRepair` fetched, scrubbed and deleted, with shared fields. | `fetcher`, `scrubber` and `collector`. The collector reads one property of the fetcher. |
| `NetworkClient` listed the routes and tracked replaced members. | `client/membership.py` |
| The synthetic tasks were seven files with prefixes, and `mirelay check` four among those of a turn. | `tasks/synthetic` and `contributor/check` |
| "The balance that covers a deposit" was written 4 times, "half of the slack is reserved" 3 times, and "operator or validator" and "the number of replacements" twice each. | `Account.total_balance`, `RESERVED_SLACK_SHARE`, `LedgerState.is_operator_or_validator` and `count_replica_replacements` |
| The public task protocols held two types of the photo index. | They moved to `tasks/photos`. |
| Only tests used `SnapshotCache.list_hashes`. | It is deleted, and they ask for each path. |
| Partials are named per turn, but the store's parameters said `blob_hash`. | `partial_name` |
| Four benchmarks created datasets, and two imported a plotting library for one function. | `benchmarks/offline.py` and `benchmarks/simulations.py` |
| Everyday words: `spare`, `obstacle`, `stakes`, `has_news`, `cut_request`, `_carry_out` | `resident_copy`, `stall_reason`, `terms`, `is_reply_outdated`, `truncate_request`, `_execute_effects` |

| Left alone | Why |
|---|---|
| The modules for connections and overload are still at the top of `replica`, and `wait_for_turn` there means a slot of the event loop. `client/failover.py` is one dense class. | They were being tuned during the review. They have since become `replica/serving/`, and the method `wait_for_dispatch`. |
| The blob store hashes files in its own loop. | `hashlib.file_digest` reads a quarter as much at a time, and this hash is in the handoff's gap. It was not measured. |
| Each transfer calls `wait_for_allowance` and `charge_allowance` itself. | An upload is charged before its chunk, a download after it, and a stream's chunk is no sample of the rate. |
| Four classes wake their waiters with an event that they replace or clear. | Each takes two lines, and the stream route must take its event before it reads. |
| `WorkOptions` and `TurnRequests` have hooks that only simulations and tests use. | Scripted cheaters thereby run the real pipeline. |
| `BlobStore.put` and the `TINY_` task options serve only tests and benchmarks. | Both need them, and `put` is one line over the store's private writer. |
| `waiting.find_stall_reason` repeats four causes of `operator/diagnosis.py`. | A contributor may not import `operator`, and needs no remedies. |
| `benchmarks/streaming.py` and `triggers.py` have their own chains, some benchmarks run as files and some as modules, and three parse arguments with `argparse`. | The chains' seeds and the commands are behind published figures. |

`benchmarks/streaming.py` and `benchmarks/triggers.py` printed equal results before and after these
changes (the tiny image task, seed 7).

## Third review: the code that landed last

The third review read what had landed after the other two: poll batches, download pacing, the client's
back-off, a contributor's following, encoding and spilling, stream plans, further machines, light
clients and the last fixes. Then it followed one turn from its assignment to its payment.

Each step has one rule module, and only `close_turn` releases a deposit or a reward. The manual named the
rules, but not the scheduler that proposes an assignment, the validator's jobs or the client. It now does.

Reading found no bug in the protocol. The five bugs were in assumptions about Python and libraries
(library-assumptions.md), and none could fail a test with the pinned versions. The clone detector's 50
largest pairs were field lists, signatures and short runs of the same shape. vulture listed only
callbacks, registry entries and fields of reports.

| Finding | Change |
|---|---|
| `NetworkClient` had the routes, and the connections and members that they share. | `BaseClient` has the shared state. No caller changed. |
| `faults/actions.py` damaged processes, links, disks and files. | A package with one module for each |
| Five modules of the simulation built a log path from a process's name. | `LocalCluster.start_process` and `raise_if_crashed` |
| The thread variables were listed twice, once without `MKL_NUM_THREADS`. | `tasks/thread_environment.py` |
| Tests repeated the start of a contributor, the path of a replica's data, a process's state and the list of roles. | One function each |
| Metaphors: `StageBoard`, `TriggerBoard`, and in tests `board`, `stay_silent` and `plant_backdoor` | `StageBarrier`, `TriggerDetector`, `table`, `withhold_response` and `insert_backdoor` |

One of these commits omitted a new file, so the next few cannot import the commands. Its tests had passed
in the working tree, and a run on an export of the commit revealed it.

| Left alone | Why |
|---|---|
| `consensus/node.py` has over 400 lines. | Election, leader, follower and log have their own modules. The rest is the transitions between roles, and the order of a vote's write and its reply, which must be read together. |
| `TurnRequests.upload` starts as a placeholder for turn 0. | The progress display reads it between turns, and scripted cheaters override the methods that use it. |
| A spilled parent's file is created in the synchronizer's directory. Without `O_TMPFILE` it briefly has a name, and an eviction can miss it. | Storing the followed segments then fails with a warning, and a restart downloads them. Not reproduced. |
| 14 tests have no `assert` of their own. | Each calls a checking function or a state machine, or waits for a condition with a timeout. |
| The two command benchmarks each have a `time_command`. | One prints single runs and the other medians, and both are behind published figures. |

## Review of the simulation

This review read `simulation`, except its strategies, and its two commands: about 10,000 lines at 2343354.
The aim was 2,500 fewer lines with the same checks, faults, figures and released scenario keys.
**It removed about 260.** The guess behind the aim, that much had outlived the standby relay, was wrong. No
standby or stream mechanism was left, and vulture found no unused function.

It fixed one bug. `Subset` had no `get_sources`, so simulations of text and unlabelled photos calibrated the gate on
unskewed turns, although their collections are skewed (`test_subset_has_the_sources_of_its_examples`).
Their figures from before 13102f8 have that calibration.

| Finding | Change | Lines |
|---|---|---|
| Actors, light clients and the load each had a launcher, a table of processes and a crash check. The harness and a further machine each merged those tables. | `RecordedCluster` has the one table, and `run_client` is the one entry point. Light accounts use `SigningKey.derive_key`. | -88 |
| `--baselines-only` repeated `benchmarks/real_tuning.py`. No scenario set `pooled.examples`, and no figure read `pay_by_collection_size`, `honest_reward_counts` or `step_counts_by_lag`. | Deleted | -168 |
| The checker merged events in three places, two modules opened the same pipe, and the recipe repeated `parse_options`. | `merge_events`, `open_pipe` and `convert_settings` | -9 |

| Left alone | Lines | Why |
|---|---|---|
| The light clients' processes overlap with `benchmarks/serving`. | About 650 with their settings and summaries | Their keys are released, and only they put a crowd beside real training. They are the first candidate for deletion. |
| The background load is a second generator. | 240 | It writes, repeats requests and passes through the fault proxies. The readers time an open loop on direct connections. They already share the launcher, the recorder and the Zipf draw. |
| The testbed supervises replicas, and `observers/outages.py` watches them. | 56 | `demo` must not restart a replica, and must run on macOS. |
| The baselines have their own training loop. | 82 | It is the released recipe, which must not follow the product. |
| Link shaping and fault links are hand-written. | 260 | They are one proxy and its subclass. A trigger pauses it inside a chunk, and a scenario must need neither root nor another program. |
| `resources` omits a replica's worker processes. | | Adding them would change what published figures mean. |

Commit 2343354 has the scripts that were deleted because no current figure or test uses them:
`benchmarks/{entry_cost,photo_copies,photo_presets,plain_classifier,step_precision,step_speed,upload_timing}.py`,
`benchmarks/plain_classifier.toml`, `benchmarks/serving/proxies.py` and
`scenarios/{benchmark,paused-validators}.toml`.

## Review of the size

The source had 51,335 lines, against a target of 38,000. The released commit 4cd41ba has 38,820. This review
searched all of it with tools, and read what they reported:

| Search | Result |
|---|---|
| vulture on the source alone, and again without `simulation` | 39 names. Most are callbacks, registry entries or fields of a format, and six serve only tests or benchmarks. |
| Optional parameters that no production call passes | Three of `train_turn`, and four that benchmarks or tests set |
| Fields, network parameters and error codes that nothing reads | No parameter and no code. The fields belong to reports, replies, stored files and compared records. |
| A clone detector, from 8 lines | 28 pairs. One of the 25 largest was repeated logic. |

**The deletions came to about 30 lines.** The guess that a quarter of the source was residue was wrong, as it was
for the simulation. The growth is features.

| Finding | Change |
|---|---|
| `Ledger` also accepted a `Genesis`, for tests. | It takes only the first entry. |
| `ModelRunner.train_turn` had two callbacks, a stop event and a field for live weights, from the time when contributors ran it. | Deleted |
| Only tests used `StateDirectory.load_index` and `TINY_TOKEN_OPTIONS`. | Removed from the source |
| Text and photo packs were opened by the same code. | `tasks/packs.py` |
| Metaphors: `roster`, `Narrator`, `vacancy`, `tenure`, `uphill`, `CheckpointKeeper`, `survey`, `accomplice`, `spare`, `judge`, and in tests `bystander`, `doctor`, `handmade`, `erratic` and `go_online` | `nonce_vector`, `EventPrinter`, `free_slot`, `min_term_ms`, `negative_slope`, `CheckpointManager`, `status_poll`, `colluder`, `uncalled` or `remaining`, `check` or `validate`, `non_holder`, `mutate_run`, `stub`, `faulty` and `start_polling`. Consensus messages are arrays, so their bytes are unchanged. |
| Functions without a noun: `calibrate`, `resign`, `check`, `charge`, `record` | `calibrate_gate`, `relinquish_leadership`, `check_quota`, `charge_quota`, `record_state` |

| Left alone | Why |
|---|---|
| `train_turn` itself, which only tests and one benchmark call | The released manual names it. So it does `MissingAbilityError`. |
| `kill_node`, `compute_mean_loss`, `load_usage` and `TINY_TASK_OPTIONS` | Tests and benchmarks share them, and together they have about 25 lines. |
| Two unread fields of `device.json` | Released state directories contain them, and an unknown field must stay an error. |
| Two Ed25519 libraries | libsodium is strict and twice as fast. Committed entries may have signatures that only OpenSSL accepts. |
| The token bucket, the fair queue and the workers' channel are hand-written. | The bucket is charged after the work, the queue sizes its batches by the event loop's time, and the channel sends one frame for each iteration. No library was tried. |

### What 38,000 lines would cost

It needs 13,300 fewer. **All rows but the last sum to 12,526**, so the photo tasks would have to go too.
The counts are of whole files, without the callers' lines.

| Feature | Lines | Why it stays |
|---|---|---|
| Fault injection in `simulate` | 1,761 | It is the evidence for the promises on real processes, and its scenario keys are released. |
| Dashboard | 1,501 | It is part of the released interface. |
| The rules of ledger format 1 | 1,054 | A released ledger could not be opened. |
| Worker processes and download pacing | 1,007 | A crowd would share one core and one link with consensus (serving-workers.md, bulk-pacing.md). |
| Light clients and background load | 835 | Only they put a crowd beside real training. |
| Simulated hardware and performance figures | 739 | The report's handoff and resource figures |
| Accelerators, faster kernels and memory savings | 736 | They set the steps of a turn, and the largest model that a laptop can train. |
| Mirrors and the archive | 682 | Every replica would keep every segment for ever. |
| `mirelay check` | 542 | A contributor would first learn of a slow machine from a fee. |
| State snapshots | 519 | Restart time and memory would grow with the ledger. |
| Simulation on several machines | 500 | The full-size run |
| Baselines | 461 | Nothing else compares the relay with ordinary training. |
| Pretrained timm and transformers models | 438 | Operators would write a task for each. |
| Text and token tasks | 437 | They are the only evidence that the gate is not specific to images. |
| Replacing members and rotating keys | 415 | A lost machine would be permanent. |
| Payouts | 357 | Nobody would be paid. |
| Rehearsal | 323 | An operator would learn only after the launch whether a task gains. |
| Leader handover | 219 | A slow leader would slow every turn. |
| The other photo code | 1,902 | It is the task for ordinary people's data. |

The light clients, the rehearsal and the pretrained models would go first, since no promise rests on them.
Moving `simulation` to its own distribution would remove 10,373 lines from the count, and none from the project.
