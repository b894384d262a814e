"""Prints the seconds that a turn and a slope test take with each photo preset.

    OMP_NUM_THREADS=4 python benchmarks/photo_presets.py

Both are extrapolated from a few batches of random pixels, whose values do not affect the time.
"""

import argparse
import math
import statistics
import time

import numpy as np

from mirelay.tasks.photos.options import PRESETS
from mirelay.tasks.registry import load_task

TASK_OPTIONS = {"masked-photos": {}, "photo-classes": {"class_names": ["first", "second"]}}
TURN_STEP_COUNT = 96
SLOPE_EXAMPLE_COUNT = 8192
TIMED_STEP_COUNT = 3
TIMED_EXAMPLE_COUNT = 64


def measure_task(task, image_size):
    """Return the seconds of one step, and of one example's forward pass."""
    # After `load_task`, which sets the environment that torch reads on import.
    from mirelay.tasks.photos.dataset import LabelledPhotoDataset
    from mirelay.tasks.runner import ModelRunner

    indices = np.arange(TIMED_EXAMPLE_COUNT)
    shape = (len(indices), image_size, image_size, 3)
    images = np.random.default_rng(0).integers(256, size=shape, dtype=np.uint8)
    dataset = LabelledPhotoDataset([], indices % 2, images.__getitem__)
    runner, step_times = ModelRunner(task), []
    weights = runner.train_turn(
        runner.create_initial_weights(0),
        dataset,
        indices,
        step_count=TIMED_STEP_COUNT + 1,  # The first step allocates the optimizer state.
        time_limit_s=math.inf,
        seed=0,
        on_step=lambda _: step_times.append(time.monotonic()),
    ).weights
    start_time = time.monotonic()
    runner.compute_mean_loss(weights, dataset)
    return statistics.median(np.diff(step_times)), (time.monotonic() - start_time) / len(indices)


def main():
    argparse.ArgumentParser(description=__doc__).parse_args()
    print(f"Seconds for {TURN_STEP_COUNT} steps, and for a slope on {SLOPE_EXAMPLE_COUNT} photos")
    for task_name, options in TASK_OPTIONS.items():
        for name, preset in PRESETS.items():
            task = load_task(task_name, options | {"preset": name})
            step_s, forward_s = measure_task(task, preset.image_size)
            turn_s, slope_s = TURN_STEP_COUNT * step_s, 2 * SLOPE_EXAMPLE_COUNT * forward_s
            print(f"{task_name} {name}: {turn_s:.0f}, {slope_s:.0f}", flush=True)


if __name__ == "__main__":
    main()
