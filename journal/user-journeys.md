# The two user journeys

Tests know the product's own conventions, so they cannot show whether the manual is enough. A model that
had read only the manual and `--help` therefore acted as the operator and the contributors. Everything
ran on loopback, on a shared 32-core AMD EPYC at a load average of 24 to 59.

## Setup

- The operator installed a wheel, and the contributors a local git URL, in fresh virtual environments
  outside the checkout. Each user had a separate `HOME`. PyTorch came from a mirror, so the
  manual's `--extra-index-url` was not tried.
- Three replicas and one validator ran `masked-photos`, with `mini`, `image_size = 32`, `step_count = 48`,
  `turn_seconds = 20` and a challenge window of 30 s. `network init` took 76 s and 52 s.
- The photos are the overlapping crops of 37 photographs that [photo-tasks.md](photo-tasks.md) uses. Each of
  three contributors had about 3,000, and HEIC, rotated, CMYK, empty, truncated and misnamed files, a FIFO,
  broken links, and names with newlines, escape sequences and invalid UTF-8. Each was used or listed.

The first pass, at 3ee4c53, ran `join`, `check`, `contribute` in tmux, Ctrl-C and restart, `--once`, the
limits, `status`, `statement`, key backup and restore under another `HOME`, and `withdraw`. The operator
funded, issued vouchers, read `network status`, the metrics and the dashboard, changed parameters,
paused, resumed, exported payouts and closed. The second pass, at 580e37a, repeated the main path with
the fixes. The later progress bar was checked on the custom task's network.

## Results

| | First pass | Second pass |
|---|---|---|
| Accepted turns | 19 | 26 |
| Paid | 16, with 3 in their window at the last reading | 26 |
| Inconclusive | 3 | 8 |
| Rejected | 2 | 0 |
| Superseded standby turns | 12 | 19 |
| Credits that `ledger verify` accounted for | All 103,000 | All 104,000 |

**Every turn was honest.** In the first pass one contributor lost two deposits and could not queue again.
Between the passes, the gate began to call that failure inconclusive for photo tasks. In the second pass
the same contributor had 4 accepted turns and stopped after three consecutive fees, with a net gain of
293 credits. The other two used up their photos in 11 accepted turns each, and gained 1,220 and 1,107.

The second pass's exports were loaded with the snippet in `docs/photos.md`, in an environment without
Mirelay. The 2,000 test crops come from six photographs that nobody trained on, and had equal masks.

| Weights | Test loss | Crops that are better than under version 0 |
|---|---|---|
| Version 0 | 0.1567 | |
| Version 25 | 0.1468 | 75% |
| The default export, the mean of versions 19 to 26 | 0.1459 | 77% |

### A custom task

A file of 22 lines, written from `docs/tasks.md`, trained a perceptron with 101,770 parameters on
Fashion-MNIST, with one replica. The contributor's classes had 17 to 682 examples. Her first turn was
accepted in each run, **but with the plain loss it made the model worse**: the gate tests the slope at the
parent, and the test loss was lower only for about the first quarter of her step. The first guess, that the
mean of both versions would be better, was wrong. The manual now shows the remedy. Each row is one turn.

| Training loss | Test loss of version 0 | Of version 1 | Of their mean |
|---|---|---|---|
| Cross-entropy | 0.906 | 0.985 | 0.917 |
| `create_robust_loss` | 0.884 | 0.855 | 0.843 |

## Problems and fixes

No mistake produced a traceback.

| Problem | Fix |
|---|---|
| `withdraw all` without a reference irreversibly moved 513 credits into a payment without a payee | The reference is required |
| The export loaded only into a class of Mirelay, and the input standardization was undocumented | `model export --code`. A second copy of the model in `examples/` could diverge, so the command copies the installed source. |
| On a closed network, `status` said "paused" and `check` said "will do" | Both report the closure |
| The loss curve was rounded to 0.001 like secret scores, so 19 versions had 6 distinct values | Not rounded |
| The public data was downloaded without a progress bar | It has one |
| Ten receipts scrolled the balance off the screen, and wrapped without an indent | The summary is last, and receipts have a hanging indent |
| A paid turn's receipt said "If the turn is paid" | Reworded |
| An invite was refused with `>` marks, in angle brackets, or wrapped and unquoted | Accepted |
| A refused connection printed `ssl:<ssl.SSLContext object at 0x...>` | "Connection refused" |
| Running out of credits gave no remedy, and small sizes were "0.0 MB" | Both corrected |
| The "nearest valid key" to `secret_data` was `network_id` | Only similar keys are suggested |
| `network init` indexed all photos before it refused an existing directory, and gave no dashboard URL | Both corrected |
| A small model got 10,000 steps per turn, and the error did not name `step_count` | Named in the error and the manual |
| pip 23.2 refuses `mirelay[heic] @ git+file:///PATH` | The manual gives `file://localhost/PATH` |
| The manual lacked the operator's installation and four parameters, and `photos.toml` started with `pool_low` | Added, and funded |

Not fixed:

- `contribute` finds that a dataset is too small, or is the wrong file, only when it is first called. It
  costs the wait and no credits. The manual says to run `check` first.
- With the network down, `status` prints nothing for 30 s before its error. It has since got a timeout of 5 s.
- A pause can take 30 s to appear in `contribute`, and the skipped files are listed again at each start.

### Files as users save them

| File | Variants with the same result | The rest |
|---|---|---|
| `network.toml` | 20 of 29 | Refused with the line, the key or the cause, such as `preset = "MINI"` |
| Key backup | 22 of 23 | The empty file |
| Invite | 9 of 10 | The empty file |

## Start-up of `status`

Medians of 21 alternating runs at a load of 42, with ten receipts:

| Variant | Wall time | CPU time |
|---|---|---|
| Before | 0.348 s | 0.313 s |
| No garbage collection from the first import on | 0.339 s | 0.310 s |
| Exit without the interpreter's teardown | 0.347 s | 0.322 s |
| Only importing aiohttp, click and msgspec | 0.251 s | 0.238 s |
| Only importing asyncio, click and msgspec | 0.127 s | 0.126 s |

Neither change was kept. Reading the receipts from the statement reduced 13 sequential requests to 4,
which matters on a real link. On loopback it changed 0.337 s to 0.323 s (41 alternating runs, load 45,
best 0.229 s). A later run on another network gave 0.341 s, and 0.200 s for `--help`. **The goal of 0.3 s is
still missed on this shared machine.** Mirelay and its other dependencies take 38 ms of the 229 ms of
imports, so only replacing aiohttp for this command would gain much.

## With a pretrained backbone

Both journeys ran again with the manual's commands, in new virtual environments outside the checkout. This time the model
that ran them also read the source. PyTorch's own index was unreachable, so `--extra-index-url` is still untried.

Each network had three replicas, one validator and turns of 20 s. The operator had 1,030 CIFAR-10 photos for training and
1,030 secret ones. Forty contributors took one turn each, on 130 to 900 photos with Dirichlet(0.5) classes. Every turn was
accepted. Each export was loaded by its own library alone, and scored on 4,000 test photos.

"Alone" is a plain PyTorch script on the operator's training photos, with AdamW, a one-cycle schedule, shifts and flips.
Its rate, its epochs (6 to 24) and its treatment of BatchNorm or adapters were selected by accuracy on the secret photos.

| Test accuracy | Alone (settings tried) | Version 0 | Export | Mean reward |
|---|---|---|---|---|
| timm ResNet-18 at 48 pixels, from a wheel | 70.2% (7) | 67.2% | 73.8% | 15.5 |
| transformers DINOv2-Small with LoRA at 42 pixels, from git, searched rate | 75.2% (10) | 65.1% | **73.8%** | 17 |
| The same at [the new default rate](pretrained-models.md#the-rate-of-lora-adapters), which was chosen on these photos | 75.2% (10) | 75.5% | 84.1% | 30 |
| The default rate on a new sample of photos, with a new seed | 74.0% (3) | 69.6% | 84.4% | 28 |

For the first and third rows, the rehearsal predicted 75% and 85% on the secret photos after 43 turns. The validators
measured 75% and 86% after 32. The real collections were twice as large as the rehearsal's, but a short queue shortened
the turns.

| Problem | Fix |
|---|---|
| The LoRA network lost to training alone | A default rate |
| The dashboard gave the deposit as the maximum fee, and its test expected that | It shows `expiry_fee` |
| The dashboard named neither the extras nor `--task` | Its commands have them |
| `pip install --upgrade` ignored the new wheel, whose version was still 0.1.0 | Version 0.2.0 |
| The advice `pip install timm` gives a torchvision that fails beside the CPU build of torch | The message names the index of the installed build |
| A missing extra or too few photos showed only after the wait in the queue | Both are refused at the start |
| `init` printed nothing during the rate search, and refused a small secret dataset only after it | It checks first, and logs each trial |
| `check` promised a fifth of `max_reward` | It shows the network's recent pay |
| `network recipe` and `set-recipe` took 9.5 s, to import timm | They do not load the task, and take 0.5 to 0.8 s |
| A repeated `activate-rules` was an error | It says that the rules are active |

Not fixed:

- `init` took 6 to 17 minutes on two to four threads, and a rehearsal 14 to 22 on one or two.
- Version 0 was 3 to 4 points less accurate than the plain script in two of the three networks with current defaults.
- After a restart, the validator's first audit took 40 s, which briefly stalled the chain with `audit_backlog`.
- Backups now replay the ledger to find its blobs. With 40,000 accounts, one run of `backup create` took 30 s and
  `backup verify` 19 s, against [6 and 3 s](manual.md#the-operators-commands) before. Signatures are about 40% of the replay.
