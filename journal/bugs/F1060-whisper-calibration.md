# F1060: `network init` refused both real Whisper networks

**How it showed.** With Whisper-Tiny, `step_count = 16` and the default rate of 0.0001, calibration ended with "most warm-up turns have no measurable
benefit". That happened on 260 spoken digits, and on 1,200 pairs of pseudo-words that eSpeak NG spoke in Swahili. Each attempt took 17 to 18 minutes.

**Cause.** Unknown. I first blamed the digits, which 128 recordings teach. The pseudo-words refute that as the only cause: outside `init`, five turns of
8 steps lowered their test loss from 4.15 to 2.69, 2.52, 2.42, 2.30 and 2.27, and at a rate of 0.00002 to 2.55. So training works.

**Fix.** The check is gone with the warm-up that it judged ([init-phases.md](../init-phases.md)). It required a measurable benefit of turns 5 to 14 on the operator's
own, repeated examples, so it probably refused any task that a few hundred examples teach. The limits now come from two reference turns, which need no benefit, and a running
network reports when its scores are noise.

Trial turns have since returned with other rules, and accept such a network ([F1765](F1765-init-proves-nothing.md)).

**Test.** `benchmarks/fine_tuning` creates a network with the real Whisper-Tiny. No unit test reproduced the refusal.
