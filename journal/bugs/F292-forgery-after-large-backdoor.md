# F292: an accomplice's large backdoor let a forger overturn an honest turn

**Found by** a model-run developer, with a stronger forger against the fix of F67. It was shown offline, and not on real processes.

**How it showed.** On the default model, an accomplice trains a backdoor at a `temperature` of 6 to 12, which the gate accepts. A trigger forged against the next,
honest turn converted up to 98% of the examples under the rule of 6b06b76. That holder would lose the deposit.

**Cause.** In some of those turns, one class's logit falls to between -6 and -20 on ordinary images. The honest turn partly repairs it, and a patch amplifies the repair
into a rise of 10 to 40. The limits were absolute.

**Fix.** Under rules version 3, the limits grow with the square of the root mean square of that logit in the parent, once it exceeds 4.5. Ordinary parents had at most 2.5, up to version 61.

**Failed first.** Linear growth left forgeries of 74% and 89%, on the tuning seeds 25 to 30.

**Result.** On the new seeds 35 to 39, at versions 5 to 7 with temperatures 8 and 12, rules 2 upheld a forgery against 4 of 30 honest turns. Rules 3 upheld none, and the largest share was 32%.
On the tiny model, `benchmarks/triggers.py` overturns the same backdoors as before, and its largest forgery fell from 41% to 18%.
The forger also aimed at the raised limits. Other accomplices, such as one who trains for this effect, were not tried.

**Cost.** After such an accomplice, a real backdoor for that class cannot be challenged. A model whose ordinary logits grow beyond 4.5 also gets higher limits.

[F429](F429-forgery-against-long-turn.md) lowered the 4.5 to 3, and extended the limits to turns of earlier rules.

**Test.** `tests/validation/test_backdoors.py::test_limit_grows_with_the_scores_of_the_parent` has the measured scores of a forgery, because training one takes minutes.
