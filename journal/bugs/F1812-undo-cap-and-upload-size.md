# F1812: an undo, the cap and small uploads cost accuracy (open)

**Found by** the project's own runs. A model-run reading of the journal gave them a number, because none had a test. All three also show on the tests' classifier. **No fix was tried.**

| Symptom | On the tests' classifier | Cause |
|---|---|---|
| [An undo](../undo.md) costs up to 16 points until later turns repair it | Subtracting one of 11 honest AdamW turns from a head with 79.9% left 61.8 to 85.0%. With `whitened-muon`, it cost at most 2.6 points. | Later turns have adapted to the delta, and partly cancelled it. Only a partial undo searches for a better share. |
| [All 31 turns of SmolLM2-360M](../turn-rate.md) were scaled down to the cap | All 12 `whitened-muon` turns of 768 examples end at 1.41 to 1.49 reference norms, where the client's scaling leaves them | A reference turn has one update of 128 examples, and the cap is 1.5 times its norm, whatever the number of updates in a turn. That probably explains SmolLM2 too, which was not run again. |
| [The default upload of a large model](../bits-and-depth.md) costs about a point (F1493) | After 12 turns, 88.3% at the minimum of 0.6 bits and 92.8% at 2.25 | `init` lowers the bits so that an upload takes 1.2 s. The codec's error also counts toward the cap. |

Since [F1580](F1580-refusals-at-the-cap.md), the client scales such turns to one reference norm, and the test compares with that cap.

**Not tried:** a repair step after an inverse, and reference turns as long as real ones. A wider cap would also widen what a cheater can submit.

**Tests.** In `tests/validation/test_honest_turns.py`, all expected failures: `test_whole_undo_of_one_turn_costs_at_most_five_points`,
`test_typical_preconditioned_turn_is_not_scaled_down_to_the_cap` and `test_smallest_default_upload_costs_at_most_one_point`.
