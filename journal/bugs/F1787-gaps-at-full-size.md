# F1787: gaps of 60 to 90 s at 200M trained parameters (open, not reproduced)

**Found by** [the only run](../rate-on-separate-machines.md#all-200m-parameters) of `scenarios/full-size.toml`. Its first 17 versions took 21 s each, and then the gaps began. Its promises were not checked.

**Cause.** Unknown. A model-run reading noted that version 16 starts a new metric, a steering job, a gradient and a snapshot, each of which grows with the model. Missed slots ([F1541](F1541-missed-slots.md)) are another suspect.

**Tried.** Nothing. The run was not repeated: preparing it takes 30 minutes on eight cores. The next step is a run past version 32 that logs each validator job's duration.

**Test.** None, because no small case is known to show it.
