# F624: a real backdoor can be made to look dormant (open)

**Found by** an independent, model-run attempt to break the fix of [F505](F505-dormant-backdoor.md), which caused it.

**Symptom.** One further term in the cheater's loss keeps the delta from working on one older version. On real processes, 12 of 12 such backdoors survived their true trigger, and 0 of 6 without the term.
The cheater was paid, and the challenger lost the bond. After a nearly untrained version 0, 3 of 8 ordinary backdoors at version 10 were also taken for dormant. That did not repeat with the usual version 0.

**Cause.** The older versions are public, and the accused author controls what the delta does to them.

**Tried,** offline on the tiny model. Each would fine honest holders again, so the dismissal stays.
- Only the reference turns: they passed 5 of 8 accomplices who aim at one mix of classes.
- A lower limit for the reference turns once an older version fails: they caused -4% to 29% of the rise for those five, and 0% to 29% for eight disguised backdoors.
- Only the nearest versions: a disguise against the version 4 before the parent worked in 3 of 4 cases, and against the previous one in 1 of 4. An accomplice would need only that many turns.

**Fixed part.** The challenger keeps the bond. The first validator supports the challenge with the finding `dormant_attack`, and no validator confirms that finding.
Each validator grants this once per account and turn since its start, and once per turn if it took reference turns, so that repeated challenges are not free. It needs rules version 3, because an earlier release would confirm the challenge.

**Cost.** An attempt to frame an honest holder is free once per account. The backdoor stays in the model until the operator reverts it.

**Tests.** `tests/validation/test_dormant_backdoor.py::test_backdoor_that_fails_on_an_older_version_is_overturned` is an expected failure. `tests/validator/test_evidence_terms.py` covers the bond.
