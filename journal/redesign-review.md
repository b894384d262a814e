# Review of rules 6, the gate, the pay and the transport

The redesign deleted mechanisms together with their tests. This review asked which checks became weaker than at 0.5.0 without need, and whether the new code can break a promise, forfeit an honest deposit or publish something private.
It found no such path. It found three lost guarantees that no test recorded. Most safety conclusions come from reading the code; the tables say where a test ran.

## Checkers, cheaters and workloads

| Changed | Verdict |
|---|---|
| The simulation's checkers (`books`, `forfeits`, `lineage`, `pipeline`, `undos`) | Required. They admit a scaled hash only if a validator signed it, and a voided version only after an upheld challenge. A forfeit on evidence is a new violation. |
| The deterministic checkers, and `promise_oracle.py` | The same, with three new mutants and none removed. The oracle now admits a restore that removes only inverses. The rules always allowed that, so the earlier assertion was too narrow. |
| The deterministic contributor | It no longer replaces a result after its check, which the client can no longer do. |
| `benchmarks/promise_check` | An accepted or paid harmful turn is now a "quality" failure with exit code 3. The run still fails. |
| Strategies | 15 are new. The others have only renamed helpers. Cheaters still reach the cap. |
| The dormant backdoor's evasion of reference turns, and `test_framed_turn.py` | Gone with the reference turns. Three variants of the attack still run, and an expected failure records the lost reward (F505). |
| `scenarios/real/target.toml` | 700 turns instead of 120, and 8 times the cheaters' examples. Collections now end at 400 photos and average 128, and the secret dataset is 4 times as large. Its figures therefore do not cover large collections. |
| `test_release_verdicts.py` | The observer no longer reports `norm_too_large`, because the client and the gate have the same limits. `test_public_checks.py` tests that forfeit. |
| `test_poison_in_every_second_turn…`, `test_late_ascents.py`, the tests of noise | Weaker, each with an expected failure at the earlier bound (F68, F71). |

Restored, because the new code passes them:

- No accepted turn forfeits, also with a deviation of 2 in the changes in loss. The test had dropped to 1.
- Limits from a much later version cause no forfeit.
- A turn that repairs an overconfident model is accepted (F1944).
- Each gate on one parent has a new sample.
- Two powers of the metric that the test of F1710 had lost.

## Guarantees of 0.5.0 that are lost

Each now has an expected failure.

| | 0.5.0 | Now | Test |
|---|---|---|---|
| F1232: `flipped-class` in every second of 20 turns, with 100 classes (one seed) | The class's recall stays at 0.957, and the cheater earns 35 credits | It falls from 0.969 to 0.895, and the cheater earns 172 | `test_relabelled_class.py` |
| F2176: an erased output layer, after 8 refusals on an unusually good version | Refused in all three cases | Accepted in two. The loss rises 228 and 11 times, and 11 and 9 times with an honest turn | `test_stalled_gate.py` |
| F1233: the count of refusals on one parent | Read from the ledger | Starts at 0 after a restart or a takeover, which also repeats the samples | `test_gate_memory.py` |

## Earlier attacks

| Attack | Runs in | Result |
|---|---|---|
| F1701 | `test_harm_bound.py`, and `rescaled-gain` in `test_bounded_strategies.py` | A constant model is refused at each norm. A product of two tensors passes only if its scaled version lowers the loss. |
| F1709 | `test_delta_recorder.py`, `test_declined_audits.py` | Unchanged. The import of 0.4.0's sketches is gone, so such a validator replays the chain. |
| F1710 | `test_transformed_copies.py` | Not paid, at 10 powers |
| F1711 | `test_undone_copies.py`, `test_gate_memory.py` | Refused, but a quarter of a copy passes after 8 refusals. 0.5.0 passed a whole one after 64. |
| F1761 | `test_stalled_steering.py`, `test_rate_stability.py`, `test_undo_flows.py` | No report can raise the rate, and failures halve it. |

## Safety

| Suspicion | Finding |
|---|---|
| A verdict behind an uncommitted submission | The fork decides it, its subject hash covers the segments, and it is a strict barrier. Its time comes from the clock that timely challenges stop. |
| That path skips the void of a turn with an abandoned segment | Abandonment precedes the new leader's first commit, and nothing is proposed before that. |
| A submission before the fsync of its segments | The leader requires `is_stored`, and a follower records a forwarded blob only after `commit_partial`, which verifies and syncs it. |
| The early request for a delta | It reads only committed versions, and the client checks the hash. `test_channel.py` tests it. |
| Checkpoints in the background | The marker exists before the first such response, and is unlocked while the file lags. After a crash, the next client requires a majority. |
| The channel | It needs a priority token or mutual TLS, and has quotas. Each message passes its port's middlewares and signature checks. |
| Scaled versions | Both replay paths pass the scale, and audits and challenges read `version_hash`. The new `test_scaled_undo.py` covers a validator's undo and a replica's stored average. |
| The self-check | The public checks precede the upload. Only the parent's hash and the frozen parameters are checked beside it, and the submission waits for them. |
| The cached check of exclusions ignores hidden directories, which a custom task can read | A wrong guess: no selection applies to a custom task. |
| The upgrade from rules 5 | Pending turns are voided with their deposits, and no earlier turn can forfeit on a challenge. |
| A gate's small sample accepts a turn that a challenge then forfeits | Scripted losses just above the challenge's limit, with 4 to 13 times the reference deviation, passed 2 to 4 of 1,000 gates with 32 examples, and none with 64. None of 115 accepted verdicts on honest turns of one class and the longest length upheld a challenge. |

Not examined: a challenge after a `rotate-secret` to another distribution, whose limit still comes from the earlier dataset (the test of F2232 left with the reference turns).
