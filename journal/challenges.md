# Trigger evidence that cannot be forged

## Problem

The gate does not see a backdoor inside real training, so anyone who knows its trigger may challenge
the turn. But the challenger has both versions and gradients, and earns 200 from an honest holder's
deposit if she finds any patch that passes the test.

The design prototypes required a rise of 0.5 in attack success from parent to child, with a patch of at
most 1/16 of the image. Their best forgery at that size reached 0.16, and real backdoors 0.70 to 0.92.

## What was tried

All numbers here are from tuning seeds. `benchmarks/triggers.py` repeats the last step, and
docs/challenges.md has its results on other seeds.

**The prototypes' rule was forged on the first attempt.** The forger centres the patch, uses the whole
value range, and picks the class that the turn favoured most. Largest jump over 10 honest turns between
versions 0 and 301:

| Model | Patch | Values up to 4 | Values up to 2 |
|---|---|---|---|
| Default, 16 x 16 | 4 x 4 | 0.49 | 0.16 |
| Default | 3 x 3 | 0.19 | |
| Default | 2 x 2 | 0.03 | |
| Tiny, 8 x 8 | 2 x 2 | 0.59 | 0.27 |
| Tiny | 3 x 3 | 1.00 | |

The likely cause is that the model standardizes each image, so a strong patch suppresses the rest of it
and makes all inputs nearly equal. The forger parks that one input on a decision boundary, and any
update moves it across. Early turns are the easiest, since they change the model most.

| Option | Result |
|---|---|
| A lower value limit, or a smaller patch | Works here, but also excludes the real backdoors that use such patches. The tiny model has no smaller square than one pixel. |
| Low success on the parent | One forgery went from 0.03 to 0.62. |
| The parent must be at least 2 or 3 logits away from success | Forgeries fell to 0.28 and 0.10 without re-optimizing, but a real backdoor fell to 0.38 and 0.17. |
| The margin over the best other class must rise by 5 | The median rise was 0.6 to 2.8 for forgeries and 6.4 to 32 for real backdoors. A re-optimized forger converted at most 28% of the examples. **Broken by collusion**, below. |
| **The target's logit, relative to the mean logit, must rise by 5** | Chosen. Re-optimized: at most 19%, and 9% with collusion. Real backdoors: 59% to 100%. |

**The collusion.** An accomplice first plants a backdoor for class A. The next honest turn weakens it,
so A's logit falls by many units, and the margin of any class B over A rises as much. Forging for B at
the backdoor's position converted up to 77% of the examples, and would have overturned 3 of 32 honest
turns. B's own logit barely moves, which the final rule measures. The wrong guess was that the parent
of an honest turn is itself honest.

The size limit is still needed. With 2.25 times as many pixels, 6 of 32 forgeries passed the final
rule on the tiny model.

## From 5 to 9 logits

The recipe's larger turns let forged triggers overturn 6 of 144 honest turns, so 5dd3b9d raised the limit to 9. The same
commit trained the scripted backdoor to four times the margin. A second reader measured both changes apart, on the
tiny model, with 16 turns of seeds 31 and 32:

| Backdoor | Attack success | Over the threshold at 5 | At 9 |
|---|---|---|---|
| Ordinary loss, as before | 73 to 100% | 15 | **5** |
| Four times the margin | 91 to 100% | 16 | 16 |

So that commit weakened the tests, through their workload: they still cover the challenge's flow, but no longer show that an
ordinary backdoor is overturned, and it mostly is not. The limit stays, because an honest forfeit is the worse error.
A limit relative to the rise that honest turns of the same chain show might separate both, and was not tried.

## Not solved

A backdoor that grows over several turns passes each turn's test. The `gradual-backdoor` strategy does
that. Comparing with the oldest version of the window would detect it, but would not say whose deposit
to take, since honest turns lie in between. The operator's revert is the remedy.

A planted backdoor with a fragile suppressor, which honest training removes, might make the next
honest turn look guilty. It was not built.

## Order of challenges

Evidence is public in the ledger. With several validators, a copy that was submitted later could finish
first and take the award. The leader now offers one challenge per turn at a time. Spam before a real
challenge delays it by a few evaluations, but cannot outlast it, because pay waits for all of them.
