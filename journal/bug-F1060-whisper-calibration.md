# F1060: `network init` refused both real Whisper networks (open)

**How it showed.** With Whisper-Tiny, `step_count = 16` and the default rate of 0.0001, calibration ended with "most warm-up turns have no measurable
benefit". That happened on 260 spoken digits, and on 1,200 pairs of pseudo-words that eSpeak NG spoke in Swahili. Each attempt took 17 to 18 minutes.

**Cause.** Unknown. I first blamed the digits, which 128 recordings teach. The pseudo-words refute that as the only cause: outside `init`, five turns of
8 steps lowered their test loss from 4.15 to 2.69, 2.52, 2.42, 2.30 and 2.27, and at a rate of 0.00002 to 2.55. So training works.

**To try next.** The first four turns, which gain most, are not measured, and the measured ones had only 2 to 32 steps. Try the default `step_count`, and a
lower rate. Also compare the effect size with that from logits, instead of [log-odds](chat-and-speech.md#what-validators-record).

**Test.** None reproduces it.
