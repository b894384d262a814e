# The released recipe on real data

Later changes are timed against commit **551140a**. It has the recipe, the standby and the gate of 0.1.0,
with the known wrong answers fixed. [real-workloads.md](real-workloads.md) explains the scenarios and their
tuning on seed 0.

## Method

`mirelay simulate scenarios/real/NAME.toml --seed N`, once for each of seeds 1 to 3, each on an otherwise idle
8-core AMD EPYC virtual machine of its own. The ideal relay and pooled training ran on the same machine,
after the network. Machines differ in speed, so only the ratios compare between rows. An efficiency of 0
means that the network ran out of collections before it reached that loss.

## Results

| Run | Efficiency at 25 / 50 / 100% | Seconds: network / ideal | Loss: network / ideal / pooled | Accuracy: the same | Collections: all / refused | Versions | Examples consumed | Paid per hour | Surviving steps | Honest turns: fee / scaled | Cheaters' credits | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| classification-1 | 0.33 / 0.34 / 0.00 | 303 / 205 | 1.7063 / 1.6915 / 1.2158 | 38.7% / 39.8% / 58.9% | 221 / 179 | 38 | 9,728 | 451 | 50% | 4 / 17 | -1600 | 0 |
| classification-2 | 0.56 / 0.86 / 0.75 | 281 / 199 | 1.7271 / 1.7089 / 1.1890 | 41.0% / 40.0% / 58.4% | 224 / 177 | 43 | 11,008 | 552 | 58% | 4 / 20 | -2000 | 0 |
| classification-3 | 0.58 / 0.73 / 0.77 | 272 / 190 | 1.6571 / 1.6744 / 1.1592 | 40.7% / 38.8% / 59.9% | 238 / 196 | 39 | 9,984 | 516 | 54% | 3 / 15 | -1600 | 0 |
| fine-tuning-1 | 0.52 / 0.46 / 0.00 | 163 / 106 | 0.9871 / 0.9514 / 0.5459 | 64.6% / 65.6% / 82.2% | 193 / 172 | 19 | 7,264 | 419 | 58% | 2 / 4 | -800 | 0 |
| fine-tuning-2 | 0.70 / 0.68 / 0.00 | 266 / 152 | 1.0337 / 0.9696 / 0.6205 | 62.6% / 65.4% / 79.7% | 208 / 178 | 23 | 8,640 | 311 | 49% | 7 / 6 | -1600 | 0 |
| fine-tuning-3 | 0.54 / 0.63 / 0.00 | 179 / 116 | 1.0356 / 1.0292 / 0.5986 | 62.7% / 64.0% / 80.5% | 214 / 191 | 21 | 7,936 | 422 | 49% | 2 / 3 | -1200 | 0 |
| masked-photos-1 | 0.77 / 0.59 / 0.00 | 355 / 249 | 0.1945 / 0.1938 / 0.1820 | - / - / - | 221 / 179 | 42 | 10,752 | 426 | 57% | 1 / 3 | -1600 | 0 |
| masked-photos-2 | 0.73 / 0.60 / 0.00 | 359 / 262 | 0.1946 / 0.1937 / 0.1831 | - / - / - | 224 / 177 | 46 | 11,776 | 461 | 57% | 2 / 1 | -2000 | 0 |
| masked-photos-3 | 0.72 / 0.66 / 0.00 | 334 / 227 | 0.1939 / 0.1924 / 0.1815 | - / - / - | 238 / 196 | 40 | 10,240 | 431 | 59% | 3 / 2 | -1600 | 0 |
| text-1 | 0.41 / 0.39 / 0.00 | 309 / 176 | 1.8346 / 1.7867 / 1.5366 | 51.1% / 52.2% / 58.1% | 200 / 161 | 39 | 32,752 | 455 | 61% | 1 / 17 | -1600 | 0 |
| text-2 | 0.64 / 0.57 / 0.00 | 240 / 180 | 1.7912 / 1.7598 / 1.5590 | 52.0% / 52.6% / 57.4% | 200 / 159 | 41 | 47,240 | 615 | 59% | 0 / 3 | -1600 | 0 |
| text-3 | 0.45 / 0.52 / 0.00 | 224 / 140 | 1.8381 / 1.7769 / 1.5479 | 50.4% / 51.9% / 57.4% | 200 / 168 | 32 | 33,376 | 515 | 61% | 0 / 9 | -1600 | 0 |

The geometric mean of the efficiency at 50% is **0.57**: 0.60 for classification, 0.58 for
fine-tuning, 0.62 for masked photos and 0.49 for text. Over 423 versions, 29 honest turns paid a
fee and 100 were scaled down.

- The client refuses 79 to 89% of the collections as too small, so a run has 19 to 46 versions. Much of the
  gap of 17 to 20 accuracy points to pooled training on photos is therefore unused data.
- Classification ranges from 0.34 to 0.86, because its curve is flat. One seed says little there.
- The estimate of 15 minutes for a run was wrong. They took 13 to 26, with the photo index.
- The first start of classification-2 failed, because a replica's port was in the machine's ephemeral range.
  No turn had run, and it was started again.
- The rates of pooled training on labelled photos were at the low edge of their grids. For fine-tuning, a
  later run at 0.00007 gave 77.8% against 81.2%, so its optimum is bracketed.
