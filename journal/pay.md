# Pay

## Problem

Pay must stay level as the model converges, must not give history attacks more than 1.1 times honest
pay, and should pay less for less effort. Whoever holds recent turns must not be able to cut the pay
of others.

## What the design prototypes showed

Pay by gain gave a data-free attacker 2 to 4 times honest pay. She reaches any cap, so her ratio is
the cap divided by the mean honest pay, and only nearly flat pay keeps it below 1.1. Flat pay also
pays 25% effort almost in full.

## Where to measure

The first audit measured the slope at the anchor on 1,024 examples. Its standard error of 0.031 is
as large as a late honest effect (0.02 to 0.04), so noise alone would have cut honest pay well below
91% of the cap. At the parent the effect is three times larger, so a ninth of the examples gives the
same relative precision. The audit now measures there, and stops at 2.5 standard errors or 4,096
examples.

The slope at the parent includes the removal of the parent's noise, which needs no data. That is
acceptable because the gate has already tested the anchor, and the cap is low. It does make pay
flatter for very low effort: one AdamW step has 0.56 of an IID turn's effect at the parent and 0.31
at the anchor.

## The trailing statistic

A median can be raised by whoever holds half of the recent turns, and history attacks score two to
three times as much as honest turns. The lower quartile needs three quarters. Lowering it is easier,
but only moves pay toward the cap. The calibrated bounds are 1/32 and 1/4 of the warm-up's effect.

## The cap

Each candidate was applied to the same recorded audits of tuning chains. Cells are the mean payoff
in turns 401 to 500 of honest turns / Dirichlet 0.1 / 25% effort, where the cap is 100. The images
column ignores inconclusive turns, and the tokens column has two samples of 25% effort.

| Effect that earns full pay | Images | Tokens | Tiny images |
|---|---|---|---|
| 0.5 x median (the design) | 99 / 98 / 94 | 92 / 90 / 83 | 98 / 98 / 98 |
| 0.5 x lower quartile | 100 / 99 / 99 | 93 / 93 / 95 | 98 / 100 / 100 |
| **0.75 x lower quartile** | 99 / 96 / 88 | 92 / 89 / 80 | 97 / 96 / 94 |
| Lower quartile | 96 / 86 / 74 | 89 / 85 / 72 | 93 / 85 / 85 |
| The same, with no pay below 0.4 of it | 93 / 77 / 57 | 86 / 79 / 54 | 89 / 75 / 76 |
| Median | 90 / 77 / 62 | 82 / 71 / 63 | 86 / 75 / 72 |

The attack ratio needs an honest mean of 91, so 0.75 is the steepest row that meets it on all three.
No row makes 25% effort unattractive: it earns far more than a quarter everywhere, and steepening
cuts an honest Dirichlet 0.1 contributor nearly as fast. The effect size ignores the scale of a
delta, and a short turn on a broad shard points as well downhill as a long one on a narrow shard.
Paying for the norm would separate them, but multiplying a delta by a constant is free. That was
not measured.

What limits low effort is therefore the queue: a turn is scarce, and its holder saves only CPU time.

## Deposit and fees

They are unchanged. With a deposit of four rewards, an honest forfeit rate of 0.5% costs 2% of
earnings, and a cheat loses money once it is rejected a quarter as often as it is accepted.
