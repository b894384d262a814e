# F505: an accomplice can have the next honest turn overturned (open)

**Found by** an independent, model-run attempt to break the fixes of [F292](bug-F292-forgery-after-large-backdoor.md) and [F429](bug-F429-forgery-against-long-turn.md)
(the reproduction `dormant_backdoor_overturns_honest_turn`). The manual had named this attack as not built.

**How it showed.** On real processes with the tiny model, an accomplice trained for 30 s so that a patch fails on its version, but selects the target after one more honest turn.
It earned the full reward. A challenge then overturned the stock client's turn in 4 of 4 networks, and in one with the default model. Four repetitions on the same network failed. The victim lost 400, and the challenger got 200.
Only networks whose task accepts evidence are affected: `synthetic-images`, and custom ones.

**Cause.** Evidence blames a turn's author for the whole difference from its parent. An honest delta is predictable enough for the parent's author to choose that difference.
Higher limits do not help: further turns of the accomplice gave rises of 18 to 22.

**Tried offline, and not built yet.** Before a conviction, the validator could train the parent itself, and measure the same patch on the result. On three chains with three accomplice turns each, forgeries converted
84% to 100%. One reference turn on 1,024 secret examples raised the attack's success from at most 2% to between 41% and 100%. Real backdoors, and an accomplice who aims at one victim's mix of classes, were not measured against that.

**Test.** `tests/validation/test_dormant_backdoor.py`, an expected failure.
