# F108: evidence misses gradual backdoors, photos and text (open)

**Found by** a model-run review of the journal and the history.

**How it showed.** Three turns of `gradual-backdoor` reach 99.6% success, and none converts more than 21% of the examples. Only `synthetic-images` accepts evidence.
Forgeries convert up to 42%, against a threshold of 50% ([F67](F67-ordinary-backdoor.md)).

**Cause.** Evidence compares one turn with its parent, under limits that were measured on one task.

**Tried offline.** Comparing with the version before the first of those turns converts 98% at the third. But an honest turn after them would be convicted as well, and forgers
would have the change of several turns to use.

**Measured and rejected,** under the limits from before [F429](F429-forgery-against-long-turn.md). The acceptance rule was fixed first: no forgery above 42%,
and 90% of the gradual backdoors, or 75% of those on photos and text. The first three rows are `benchmarks/evidence_rules.py` on F67's held-out seeds.
The others are `benchmarks/evidence_tasks.py`, where nothing was tuned and the gate accepted each counted turn.

| Attempt | Backdoors overturned | Honest turns overturned |
|---|---|---|
| A specific rise of 2 in one turn, without success | 37 of 40 | 38 of 80 |
| Over 3, 8 or 30 versions, a rise of 9 | 17 of 40 | 4 of 120 ranges, one at 96% over 3 versions |
| The same, only the specific rise with a margin | 25 of 40 | 0 of 120 ranges, up to 45% over 30 versions |
| `photo-classes` (`micro`, CIFAR-10, seeds 113 and 114), patches of valid pixels | 6 of 6 | 2 of 6 with all classes, up to 80%; 0 of 3 with one class |
| `next-byte` (Python's manual, seed 111), four bytes that force the next | 4 of 4 | 2 of 4, up to 80%; 4 of 4 if 8% of the collection is Russian, up to 100% |

The third row convicts nobody, but its backdoors took three consecutive turns. In a real queue, a cheater's turns lie further apart than a range can safely reach.
An honest text turn learns rare phrases, which is what a backdoor is. With only English, an earlier run on a larger corpus had no upheld forgery in 5 turns.

**Tests.** In `tests/validation/test_backdoors.py`, `test_some_turn_of_a_gradual_backdoor_is_overturned` and `test_photo_and_text_tasks_accept_evidence` are expected to fail.

**The paid backdoor has a test.** In `tests/validation/test_photo_backdoor.py`, one turn on the preset `micro` raised the stamp's success from 2% to 84%, and earned 88 credits. No defence was tried.
A challenger with a true trigger of a small margin also loses the bond (U13), which `tests/validator/test_evidence_terms.py` shows. Both are expected failures.
