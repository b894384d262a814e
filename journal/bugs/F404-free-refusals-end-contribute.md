# F404: free refusals ended the only `contribute`

**Found by** an independent, model-run attempt to break the second fix of [F68](F68-poison-in-lineage.md).

**How it showed.** A sole honest contributor got the same free refusal three times and exited, one turn before the gate would have skipped that test. It happened at version 144 of the manual's task, and within 7 versions with one more parameter.

**Cause.** The client trained the same examples again on the same parent, and counted a free refusal as a loss.

**Fix.** The client reads released examples last, and a free refusal does not count toward its three losses. With the first change alone, the reproduction had 2 refusals in 60 turns, and did not stop.

**Test.** `tests/contributor/test_loss_limit.py`.
