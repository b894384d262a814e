# F1810: with all of ViT-Small trained, the export is 2.7 points below the previous design's (open)

**Found by** the [alternating runs against the baseline](../against-baseline.md): 85.5 and 85.3%, against 88.1, 88.3 and 87.8%.

**Cause.** Unknown. Each run takes 24 cores, and none was repeated or bisected. These candidates are each real on a small model, but none was tested on that workload:

| Candidate | Evidence |
|---|---|
| Fewer accepted turns | 366 and 325 paid turns an hour against about 475, in runs of equal length ([F1541](F1541-missed-slots.md)) |
| Uploads of about 1 bit a parameter | One to two points at 25M parameters ([F1493](../bits-and-depth.md)) |
| Turns are scaled down to the cap, and refused near a plateau | [F1812](F1812-undo-cap-and-upload-size.md), [F1580](F1580-refusals-at-the-cap.md) |
| A wandering rate | [F1213](F1213-wandering-rate.md) |

**Tried.** Nothing. The next step is an offline chain of that workload with an equal number of turns under both designs, which separates the first row from the others.

**Test.** None: the comparison needs the previous design and minutes on many cores. No count can replace it while the cause is unknown: a small chain
that missed some accuracy would show one candidate, and not this gap. The last three candidates have expected failures in `tests/validation/test_honest_turns.py`, and the first in `tests/scheduling/test_network_faults.py`.
