# Standbys

## Problem

A cheater or a dropout costs the chain a whole turn. The utilization model of the design prototypes gave
84% without a standby and 95% with one. But most standby results are never needed, so nobody would
notice a standby who idles, and she protects nothing. The first ledger let a standby submit like a
holder: every discarded result was replicated and kept for ever, and she earned nothing for it.

## Rules

These were compared by reasoning, and then run in the deterministic simulator.

| Question | Rejected | Chosen |
|---|---|---|
| How many standbys | A count. With two, each version creates two priority tickets and uses one, so the promised turns and their fees would never come. | At most one |
| A standby who is not finished at the acceptance | Closing her turn at once. A late or slow standby would never get a fee, and every standby of `on_suspicion` is late. | A role `superseded`, outside the line, with half a slack to commit |
| Where the fee waits | On the ticket, where a missed call or an abandoned turn loses it. In a reserve, where an account that never returns locks pool credits. | As a claim of the account, which her next assignment reserves as far as the pool allows |
| Withdrawal after supersession | Always free. Idling then costs nothing until a promotion, and a promoted idler can still train a short turn. | Free before 3T/4, and `withdrawal_fee` later. She keeps her priority, or a failed self-check would cost an honest standby her whole wait. |
| A missed spot check | 100, like an expiry, which needs a check in 2 of 7 turns. The whole deposit, which is too much for a closed laptop. | Half the deposit, and 1 in 6 |
| The probability | A parameter, which an operator can set so that idling pays. A constant, which exposes a standby of a few seconds, with a weak result, to the full risk for a fee of 1. | Derived from the turn's own fee, so that the expected loss of a false commitment is twice its expected fee |
| An inconclusive spot check | A holder's fee, which is the price of chain time that she did not use | Free, and the fee is earned |

With that probability a commitment pays exactly if less than 29% of its spot checks would reject it, for
the full fee, and 25% for a small one. That separates honest standbys from the cheats below.

Two runs of 3,000 seeds, from 1,000 and from 10,000, had 18,179 standby turns, 5,238 spot checks and
26,677 provisional starts that became turns, and no violation. Builds that ignore commitments, carry a
fee twice or release every stream's key are detected.

## Ways around the draw

These were found by reading the rules.

- `is_disrupted` is public, and the expiry of a disrupted turn is voided. After any leader change, a
  false commitment was free of risk. The flag is now cleared when the spot check starts.
- Requests precede the leader's commands in an entry. A disrupted standby could commit, withdraw in the
  next entry ahead of the draw, and be voided with her fee. That withdrawal is now refused.
- A holder may send `commit_result`, because her promotion can overtake the request. If a commitment
  alone meant "about to submit", a cheater could send one to avoid a standby. The policy also requires
  that a turn duration has passed.

## Terms that differ

A commitment extended the standby's deadline by her own gate timeout and slack, on the assumption that
the holder's deadline is earlier. Each turn keeps the parameters of its assignment, so that was false once
the operator shortened a timeout between the two. In the test, the standby's deadline was 4 s and the
holder's 600 s, so an honest standby would have expired for a fee. The extension now starts at the later
deadline and uses the holder's gate timeout. With equal terms nothing changes. Giving a committed standby
no deadline at all would also work, but `deadline_ms` would then need a special value in every client.

## Training without a fee

One run for each policy, on loopback at a load average near 25: 50 turns of 1.5 s, 5 honest contributors,
10% cheating and 5% vanishing.

| Policy | Discarded, of all honest training | Without a fee, of all | Without a fee, of the discarded |
|---|---|---|---|
| `always` | 41.9% | 5.2% | 12% |
| `on_suspicion` | 13.1% | 4.8% | 37% |

The target is 10%, which the last column misses. Every honest turn was paid or superseded with a
commitment, so what is left is provisional training that never became a turn. It lasts as long as a
gate, which is a large part of such a short turn. It has no deposit and no commitment, so a fee for it
could not be checked.

## Copies

The accepted delta is public before a superseded standby commits, and a copy passes the gate like its
original. Paying only for earlier commitments would exclude late and slow standbys, and a provisional
successor has the delta before its acceptance anyway. So the spot check has to recognize copies.

Measured on seed 1 of three task variants, with 55 honest pairs and 48 copies:

| Statistic | Honest | Copies | Verdict |
|---|---|---|---|
| Share of the residual's squared norm that the sibling explains | 0.00 to 0.10 | 0.12 to 1.00 | Noise lowers it at will, and hardly lowers the gate's effect size |
| The gate's parent slope test, on what is left without the sibling | All pass | 22 rejected, 20 inconclusive, 6 pass | Noise has a small slope by chance |
| Effect size of what is left | 0.13 to 1.25 | -0.17 to 0.07 | Separates, but a threshold on it would depend on the task and on convergence |

The chosen test is relative. With r the residual and s its projection on the sibling's residual, the
direction (r - s) - r/4 points uphill exactly if less than a quarter of the slope is the standby's own.
One probe measures that, and four standard errors reject. The constants were fixed before seed 2
(120 of 120 honest results passed, 96 of 96 copies were rejected) and the seed in docs/standbys.md.
On that seed the token task, with the first segment format, gave 298 honest passes, 2 inconclusive
checks and no honest rejection, and 237 of 240 copies were rejected.

A wrong guess: that honest siblings are strongly correlated, because both descend the same loss. Their
residuals are almost orthogonal. Sampling noise dominates a delta's norm.

## A standby that expires with the holder

Both expiries shared one entry, and the promotion came between them, so the standby paid a holder's 100
credits for 0 ms in that role. Reordering the commands would have fixed only that entry, and not a lease
that ends one tick later. The fee now depends on when the heartbeats stopped: an expiry within a lease and
one heartbeat interval of the promotion costs a standby's 10.
