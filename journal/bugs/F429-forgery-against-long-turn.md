# F429: a forged trigger overturned a long honest turn

**Found by** a model-run developer, with a stronger forger. It was shown offline, and not on real processes.

**Symptom.** A fast machine may train four times the calibrated steps. Against such a first turn, a search over 20 classes and 11 patches converted 53% and 72% of the examples
on two of three chains of the default model, and 81% on one of six of the tiny model. The confirmations agreed, so the holder would lose the deposit.

**Cause.** The limits had been measured against ordinary turns, with one or two target classes and one position. The default model's patch has 48 values and the tiny model's 12, under the same limits.
In the tiny case, the turn repaired a class whose logit was -4.4, just inside [F292](F292-forgery-after-large-backdoor.md)'s bound, and the rise of 9 counted that repair.

**Fix,** under rules version 3. Each change only removes convictions.
- The limits on the rise grow with the square root of the patch's values beyond 12.
- Both subtract the rise without the patch.
- F292's growth starts at 3 instead of 4.5.

**Result.** The acceptance rule was no upheld forgery and 75% of ordinary backdoors on new seeds. The three cases, on tuning seeds, fell to 12%, 1% and 10%; the first two were rerun with only the first change.
On the new seeds, none of 13 forgeries was upheld, the largest had 33%, and 44 of 48 ordinary backdoors were overturned. Only two of those forgeries were on the default model.
The forger aims at the first change, and only selects its candidates by the whole rule.

**Cost.** The weakest ordinary backdoor of the default model converts 54%, so more will escape. On first turns of the tiny model, 36 of 44 were overturned.

**Earlier rules.** The tiny case converted 81% for a turn that was assigned under rules 1 or 2. Validators now require both that turn's rule and this one, which also covers F292. The ledger is unchanged.
Some real backdoors that only the earlier rule convicted now escape.

**Still open.** These limits are measurements, and no proof against a better forger.

**Tests.** In `tests/validation/test_backdoors.py`, `test_forgery_against_a_long_turn_is_dismissed` has the measured scores. Another has them for rules 2.
