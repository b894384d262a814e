# Four workloads on real data

## The problem

Every speed figure so far came from synthetic data. Later changes need fixed workloads on real data, with a
baseline that is not easy to beat: a weak one would fake their gains. A run should fit 15 minutes on eight
cores. [docs/real-data.md](../docs/performance.md) has the commands.

All numbers are from **seed 0**, one run each, on one thread of loaded 8-core AMD EPYC virtual machines.
`turn_seconds` applied, so the steps within a row differ by up to 11%. The test set has 2,048 examples.

## Sizes against counts

CIFAR-10 leaves 49,248 photos after the operator's, test and cheaters' sets. Log-uniform sizes from 100 to
3,000 would give 58 contributors. And 200 turns of 5 s would take 17 minutes for the ideal relay alone.

So sizes follow a Pareto distribution with exponent 1.7: 196 to 238 collections on seeds 0 to 3, with a median
near 155. The client of 4cd41ba takes exactly `step_count / epoch_count * batch_size` = 256 photos, and refuses
smaller collections. That leaves 42 to 54 turns. **The recipe uses about a quarter of the photos**, and pooled
training uses all, so part of the quality gap is unused data. Text is plentiful: its 200 collections are
log-uniform, and 32 to 54 of them cover a turn of one epoch.

Admitting everyone by raising `epoch_count` from 6 to 12 weakened the baseline. In a first grid, the final loss
rose from 1.640 to 1.877 for classification, and from 0.732 to 1.047 for fine-tuning.

That grid had six blocks, and **wrongly let a turn read its whole collection**. Its steps took 170 to 350 ms,
too long for the budget, so the scenarios have two to four blocks. A turn reads 1,152 or 1,536 examples, near
the 1,760 that the `large` preset reads in 180 s. Shorter turns would exaggerate the gate's cost.

## The ideal relay

Cells are the test loss after half of the turns / after all. The first number decided, because the headline
figure is measured there. Each rate trained its own version 0.

| Rate | 0.000025 | 0.00005 | 0.0001 | 0.0002 | 0.0004 | 0.0008 |
|---|---|---|---|---|---|---|
| Classification, 48 steps, 6 epochs | 1.788 / 1.746 | 1.745 / 1.698 | **1.729 / 1.683** | 1.762 / 1.736 | 1.838 / 1.795 | 1.982 / 1.972 |
| 24 steps, 3 epochs, in half the time | | 1.784 / 1.740 | 1.762 / 1.710 | 1.770 / 1.729 | 1.827 / 1.799 | |
| Fine-tuning, 48 steps, 6 epochs, 350 s | | 1.189 / 1.102 | 1.154 / 1.027 | 1.115 / 1.018 | 1.280 / 1.374 | 1.756 / 1.679 |
| 36 steps, 3 epochs, exponent 1.5, 147 s | | 1.174 / 1.036 | **1.085 / 0.979** | 1.451 / 0.943 | 1.482 / 1.040 | |
| 24 steps, 2 epochs, exponent 1.5, 99 s | | | | 1.206 / 0.984 | | |

| Rate | 0.00025 | 0.0005 | 0.001 | 0.002 | 0.004 |
|---|---|---|---|---|---|
| Masked photos, turns of 5 s | 0.1995 / 0.1956 | 0.1967 / 0.1925 | **0.1942 / 0.1904** | 0.1954 / 0.1922 | 0.2025 / 0.1983 |

| Text, batch size | Rate: losses |
|---|---|
| 32 | 0.001: 2.069 / 1.854; 0.002: 1.909 / 1.753; 0.004: 1.855 / 1.729; 0.008: 1.994 / 1.829; 0.016: 2.744 / 2.727 |
| 16 | 0.002: 1.840 / 1.713; 0.003: 1.807 / 1.697; 0.004: 1.813 / 1.705; 0.008: 1.975 / 1.821 |
| **8** | 0.0015: 1.789 / 1.685; **0.003: 1.775 / 1.678**; 0.006: 1.862 / 1.749 |
| 4 | 0.002: 1.817 / 1.713 |

- **The default of six epochs was the wrong guess for fine-tuning.** Three reach a lower loss in 42% of the time,
  so the default would have given any later change a free factor of more than 2. Two epochs, tried at one rate,
  end at a similar loss sooner still, so up to 1.5 times may remain.
- At 0.0002 and above, the fine-tuning loss jumps from 1.1 to 1.5 for about eight versions. The ideal relay has
  no gate. Look at its curve before trusting a ratio: a jump at the half makes the target easy.
- Batches of 16 did not help classification (1.796 / 1.729) or fine-tuning (1.219 / 1.126), both at 0.0002 and
  six epochs. They helped masked photos a little (0.1932 / 0.1898), which keeps the default of 32. Its turns
  became 6 s, because 5 s cut them short of the pinned steps.
- **The classification curve is flat**, from 1.78 at a quarter to 1.68 and 40.5%, so a small gain in loss is a
  large ratio of times. Two blocks with patches of 4, batch 16 and three epochs gave 1.659 / 1.583 and 44.0%. An
  example costs 2.4 times as much there, which pooled training cannot afford.

## Pooled training

Batches of 64. An epoch is 800 steps for photos and 3,100 for text. Cells are the final loss and accuracy. Version
0 came from untuned settings here.

| Scenario, steps | Rate: result |
|---|---|
| Classification, **3,200** | **0.0003: 1.172, 58.5%**; 0.001: 1.276, 54.5%; 0.003: 1.859, 31.2% |
| 6,400 | 0.003: 1.828, 32.4% |
| Fine-tuning, **1,600** | **0.0002: 0.589, 81.2%**; 0.0006: 0.570, 80.1%; 0.002: 0.744, 73.9% |
| 3,200 | 0.0002: 0.763, 80.7%; 0.002: 0.736, 75.7% |
| Masked photos, 1,600 | 0.0005: 0.1881; 0.0015: 0.1843; 0.0045: 0.1853 |
| **3,200** | 0.0005: 0.1838; **0.0015: 0.1807**; 0.0045: 0.1819 |
| Text, **2,700** | 0.002: 1.593, 56.8%; 0.005: 1.541, 57.9%; **0.012: 1.536, 57.9%**; 0.03: 1.558, 57.4% |
| 5,400 | 0.002: 1.520, 58.5%; 0.012: 1.483, 59.1% |

Masked photos and text still improve with more steps. Their step counts are set by the time budget, so their
quality gaps are lower bounds. So is that of any row whose best value is at its edge.

## Inputs

The backbone's download has SHA-256 `fecf81b492bd13ee7a5297cb74d1d417aac8bf7e1b7d96aed89c4691984587ed`. It loaded
only at 224 pixels, and `network init --dry-run` did not read it. Position embeddings are now resampled, and
the dry run checks the checkpoint.

`text.pack` has 1,116,306 sequences and the fingerprint
`b9d2147a005bf121dda024b9fc4cb9999c154552fd2753124856a892be9e1ba4`. It is from cmake-doc 3.25.1-1, debian-policy
4.6.2.0, ghc-doc 9.0.2-4, git-doc 1:2.39.5-0+deb12u3, linux-doc-6.1 6.1.197-1, llvm-14-doc 1:14.0.6-12, perl-doc
5.36.0-7+deb12u4, python-pandas-doc 1.5.3+dfsg-2, python3.11-doc 3.11.2-6+deb12u9, sphinx-doc 5.3.0-4 and
vim-runtime 2:9.0.1378-2+deb12u2.

The first text run failed after four minutes, when a cheater of the default mix tried to flip labels. The two
scenarios without labels use `sign-flip` instead.
