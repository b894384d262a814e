# F644: with a long challenge window, dashboards blocked the status commands

**Found by** an independent, model-run test of the core (the reproduction `long_window_viewers_block_commands`).

**Symptom.** With a window of one day, 560 open turns and 2,000 viewers, `status` and `network status` failed or did not exit in 45 s on a healthy network.

**Cause.** `/v1/overview` embedded every open turn, although the dashboard shows eight. Each viewer read it every second, as a paced download, and together they held every download slot.

**Fix.** The overview has the turns that are not accepted, the eight newest accepted ones, and the number of the others. In the reproduction, all three commands now take 1 s,
and viewers got 12,871 answers and 72 refusals.

**Cost.** A reader of that route needs `/v1/status` for all open turns. That one still [grows with the window](F440-many-open-turns.md).

**Test.** `tests/dashboard/test_overview_size.py` fails without the fix.
