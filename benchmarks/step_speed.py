"""Counts the steps of consecutive 3 s turns of `synthetic-images`. It also runs on `baseline`.

OMP_NUM_THREADS=1 PYTHONPATH=CHECKOUT/src python benchmarks/step_speed.py
"""

import argparse
import statistics
import tempfile
from pathlib import Path

import numpy as np

from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner

argparse.ArgumentParser(description=__doc__).parse_args()
task = load_task("synthetic-images", {})
with tempfile.TemporaryDirectory() as directory:
    path = Path(directory) / "dataset.json"
    task.write_synthetic_dataset(path, seed=1, example_count=100_000)
    dataset = task.load_dataset(path)
runner = ModelRunner(task)
weights, step_counts = runner.create_initial_weights(0), []
for seed in range(4):
    indices = np.random.default_rng(seed).permutation(len(dataset))
    result = runner.train_turn(
        weights, dataset, indices, step_count=10_000, time_limit_s=3, seed=seed
    )
    weights = result.weights
    step_counts.append(result.step_count)
print(f"steps per turn {step_counts}, median after the first {statistics.median(step_counts[1:])}")
