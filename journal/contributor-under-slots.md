# The contributor under slots

## Faults that a review of the new turn found

| Id | Fault | Fix |
|---|---|---|
| F1100 | The client extrapolated ledger time through an outage, and declared itself trained after 1 or 2 of 16 steps. | The estimate ends one poll interval after the last reply. That replaces the extra polls of F936. |
| F1101 | `contribute` counted only refusals and lost credits, so without fees a device whose turns all withdraw never stopped. | Every unsuccessful turn but a voided one counts towards 12. |
| F1102 | Each overtaken result stayed in the record of used examples, as if it were a refused turn. | A turn's next result replaces it. After a restart it still stays, as released. |
| F1103 | A saved result was matched by turn id and parent hash. A restored ledger can repeat both under another calibration, and a saved result is not checked again. Found by reading; no forfeit was reproduced. | The checksum covers the whole turn record. The submission signs the result's own parent hash. |
| F1104 | One slow practice step cut a turn to 128 of 3,072 examples. The second measurement had been deleted with the latency classes. | Each call repeats a measurement that exceeds a slot. |
| F1105 | A member's poll now carries its weights hash. After a void, one such poll got a further turn, also with `--once`. The first two versions of its test passed: it needs a poll that is sent after the void. | A poll that names a turn is never assigned one. |

**[F1106](bugs/F1106-two-uploads.md).** An overtaken member uploads two deltas that differ by one step, and a replica can subtract them. After 32 Muon
steps of a two-layer text model, the cosine with that step was 0.22 to 0.23 for the published delta, and 0.38 to 0.39 for the
difference (three initializations). No attack on it was tried. Preventing it needs a further minimum of examples in each slot.

## Changes in DATA

A late turn used to cost a fee. So the client scanned every 5 s, dropped single files from a loaded dataset, decoded new photos in
parts, and rolled back failed loads. Now a turn scans once, loads again if a file was changed or removed, and withdraws if that fails.

- An unconditional load in each turn is simpler still, but would take training time from every large collection. It was not built.
- The retries before a turn stay, because a half-written file would otherwise end an unattended run.
- A turn whose load outlasts `turn_timeout_ms` expires at no cost. If a file changes before every such turn, none succeeds (F981).
- As before, a turn may train on a file that is removed during its own load or later.

The repeated uplink probes, the disk check before each poll and the guard against practice during an assignment were deleted for the same reason.

## Memory

The session now stays open during the encoding. One process drove `Trainer` on a text model of 50.7M parameters (0.2 GB), with
AdamW and a batch of 4, so that activations hide little. The values are its cumulative peak resident GB, over three runs.

| After | 0.3.0 | Slots | Also freeing the previous child first |
|---|---|---|---|
| Steps and a rebase | 1.53 to 1.54 | 1.58 | 1.58 to 1.59 |
| The encoding | 1.71 | 1.77 | 1.77 |
| A second rebase, step and encoding | | 1.77 to 1.78 | 1.79 |
| Shrinking and encoding again | 1.91 to 1.92 | 2.18 to 2.19 | 1.99 to 2.01 |

The two moments of AdamW suggested 0.4 GB more. Probably the heap had retained their memory after the session's end anyway.

## Gaps that a second reader found

These are by reading, and are not fixed.

- `test_temporary_file_of_the_loader_causes_no_reload_in_a_turn` was deleted. A custom loader that creates a lock file now reloads unchanged data in every turn, which is another trigger of F981.
- The case `during_failed_load` was deleted. It is unconfirmed whether another test covers the withdrawal and the later recovery.
- The remaining check of free disk space may have no test.
