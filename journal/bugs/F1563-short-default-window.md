# F1563: the default challenge window could be only 100 s

**Found by** reading, during [the long chain](../long-chain.md).

**Symptom.** With the derived turn of 20 s, a challenger had 100 s to download a version and to search for a trigger.

**Cause.** The window was five turn durations, and turns had become nine times shorter.

**Fix.** `network init` gives a custom task that accepts evidence at least the earlier 15 minutes. Other tasks keep five turns, since a challenge
without evidence needs no search. So does `synthetic-images`, whose data protects nothing, and which the first examples use. Existing networks keep
their value.

**Cost.** Such a network pays up to 15 minutes after a turn.

**Test.** `operator/test_default_window.py`. The fix deleted the expected failure for the synthetic example, which still fails. A second, model-run reading
restored it there, through `network init`.
