# The speed of a step

On one idle machine, calibration gave 59 to 71 steps per turn, where `baseline` gave 74 to 79. Calibration timed a
single turn, so this could have been noise. It was not: **oneDNN made the step slower on processors without AVX-512.**

Figures are steps of `synthetic-images` in 3 s on one thread. Each is one process of `benchmarks/step_speed.py`: the
median of three turns after a first one. The commits ran alternately.

## The cause

The first attempt found nothing. On a busy AMD EPYC of family 26, with AVX-512, single turns after the first had 64 to
84 steps at 4cd41ba, and 45 to 67 at `baseline`. The suspects were huge pages and the allocator's arena in the
calibrating thread. Neither changed the result.

Idle virtual machines with an AMD EPYC of family 25, model 1, which has only AVX2, reproduced it. Each block of rows is
one machine. The four variants of the second ran at the same time, on 32 cores.

| Code | Steps |
|---|---|
| `baseline` | 70, 65, 68, 74 |
| With oneDNN | 61, 58, 61, 64 |
| | |
| `baseline` | 75, 81, 79 |
| With oneDNN | 63, 63, 59 |
| The same without huge pages | 60, 63, 64 |
| The same without the fused optimizer | 66, 63, 65 |
| Without oneDNN | 79, 77, 70 |
| | |
| `baseline` | 77, 78, 80 |
| **22a83ca: oneDNN only with AVX-512** | 78, 79, 79 |

One linear layer on the second machine, in ms, as the median of three runs:

| Rows, inputs, outputs | MKL forward / backward | oneDNN forward / backward |
|---|---|---|
| 128, 1,536, 1,024 | 5.1 / 11.9 | 5.9 / 16.7 |
| 2,048, 512, 2,048 | 57 / 97 | 62 / 129 |
| 128, 8,192, 4,096 | 128 / 245 | 121 / 269 |

oneDNN had been [chosen](full-size-validation.md#kernels) on one kind of processor. Timing both kernels at start-up
would suit every kind, but a seeded turn's rounding would then depend on the machine's load. So the instruction set
decides. Intel processors were not measured.

## Calibration

Turns of one process differ too: 77, 67 and 70 steps on an idle machine. Calibration now times the three warm-up turns
after the first, and takes their median. It trains no more turns than before, and a pinned `step_count` gives the same
turns as before. Load that lasts for two of the three still lowers the result, so comparisons must pin `step_count`.
