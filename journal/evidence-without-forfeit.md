# Evidence undoes a turn, and forfeits nothing

**Problem.** An accomplice could plant a dormant backdoor, wait for an honest turn that activates it, and take half of that turn's deposit ([F505](bugs/F505-dormant-backdoor.md)).
Three defences had been added: the delta on older versions, reference training of the parent, and a search for an early ancestor. The attack still succeeded on 5 of 5 seeds, and that entry shows why no rule can be sound.

The defences also acquitted real backdoors: disguised ones (F624), those in buffers (F934), and half or more of the plain ones in a deep perceptron (F2177). An acquittal returned the bond, which needed waivers in the ledger, and those let a challenger raise everybody's bond for free (F1723).

## Options

| Option | Honest deposit | Real backdoors | Verdict |
|---|---|---|---|
| Keep the defences | At risk | Many survive | Rejected |
| Delete evidence | Safe | Only the operator can undo them | Rejected: anyone who knows a trigger should be able to remove it |
| Undo without a forfeit, and keep the older versions as a test | Safe | F624, F934 and F2177 survive | Rejected: it protects one reward, and still fails against the known attack |
| **Undo without a forfeit, and delete the defences** | Safe | Undone | Chosen |

## The rule

An upheld challenge with evidence defers the turn. Its reserved reward returns to the pool at once, and its deposit one window after the later of the verdict and the window's end. It then closes as `voided`.
The challenger gets the bond back, and no award. The account is not called later than others, because its owner may be honest, and a cheater has other accounts.

It reuses the state `deferred`, so the ledger gained one transition and no event. Closing the turn at once would have freed a backdoor's deposit sooner than an honest turn's.

A turn from before rules 6 ends in the same way after any upheld challenge. The limit on harm is derived from a gate that it never passed, and keeping the earlier limits would have kept their code.

**Forged evidence stays costly.** The limits on the rise and the margin are unchanged, and evidence below them loses its bond. The first validator still evaluates the confirmation's half too.
That was added to avoid free reference training, and I nearly deleted it with that training. It has a second effect: a forgery near the limit would otherwise pass one half, fail the other, and keep its bond.

## Measured

These are the tests in `tests/validation/test_dormant_backdoor.py` and `test_drifted_features.py`, on the tiny image model unless stated.

| Evidence | Before | Now |
|---|---|---|
| The plain colluder, against an honest turn | Not confirmed | **Upheld.** The turn loses its reward, and keeps its deposit. |
| The colluder with the lineage and its progress | The victim lost 400, and the challenger got 200 | No deposit moves |
| Disguised backdoors, 8 seeds | Some taken for dormant | At least 6 upheld |
| Plain backdoors in a deep perceptron, 96 triggers | Half or more survived | At least 90% upheld |

`python benchmarks/triggers.py --variant tiny --seed 100 --seed 101 --seed 102` applies the remaining limits at versions 0 to 100. None of 264 forgeries was upheld, and the best converted 18% of the examples, where 50% are needed.
Of 48 real backdoors, 47 were upheld, and none of their triggers against the next honest turn.

A challenge with evidence now costs two forward passes over 512 examples for each of two versions. It had cost up to 9 older versions, a search through about 15 more, and twice `max_step_count` training steps.

**The flaky end-to-end test.** `test_trigger_overturns_a_backdoor_and_the_chain_continues` had other weights in each run, so the gate sometimes refused its last turn. I suspected its time limits and a race with the steering report.
The cause was that `init`, the contributor and the validator each time their backends, and keep the fastest. Three runs had two different versions 0 and three different first turns. With a fixed backend, six runs had equal hashes for all five versions.

## What it costs

- Framing is easier, since the first row needs one turn and 30 s of training. It pays nothing, and the victim loses one reward. The first row is an expected failure.
- A backdoor risks only its reward, and nobody is paid to find it.
- An author can challenge his own backdoor. That costs him nothing but time, and stops submissions for one undo. If the inverse fails its check, the restore discards later turns, which are still paid.
- An author whose turn is both harmful and backdoored can escape a forfeit that way, if his challenge comes first. The whole turn is then undone, which removes the harm too.
