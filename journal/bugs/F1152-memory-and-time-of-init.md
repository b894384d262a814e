# F1152: `network init` needs 10.5 GB for SmolLM2-1.7B, and 30 minutes for 200M trained parameters (open)

**Found by** the measurements of [frozen blobs](../frozen-blobs.md#creating-models) and of [the full size](../rate-on-separate-machines.md#all-200m-parameters).

**Cause.** The import loads the whole original model in float32, to compare its losses with those of version 0. That is exactly twice the bytes of a 16-bit checkpoint, or 6.8 GB for this one.
The time is that of training: version 0, the recipe's trial and the reference turns.

**Tried.** No fix. A comparison in 16 bits needs a tolerance that could hide [another model](U22-other-model.md). Widening one layer at a time would change the original, which is the reference.

**Test.** `tests/tasks/test_import_memory.py` counts the bytes of the parameters that a forward pass holds, and is expected to fail.
The time has none: the scenario asks for that training, and no count of steps is promised.
