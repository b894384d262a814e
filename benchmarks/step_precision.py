"""Measures what bfloat16 does to the gradient, to learning and to paired loss differences.

python benchmarks/step_precision.py text DATA SEED
"""

import argparse
from pathlib import Path

import numpy as np
from step import load_workload

from mirelay.tasks.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.backend_selection import _compute_rounding_norm, _practice_training

BACKENDS = [Backend(), Backend(precision="bfloat16")]
STEP_COUNT = 600
TURN_STEP_COUNT = 24
TEST_EXAMPLE_COUNT = 1024


def report_errors(name, data_path, seed):
    runner, _, _ = load_workload(name)
    dataset, initial = runner.task.load_dataset(data_path), runner.create_initial_weights(seed)
    order = np.random.default_rng(seed).permutation(len(dataset))
    test_indices, indices = np.split(order, [TEST_EXAMPLE_COUNT])

    def train_weights(parent, backend, rate_factors):
        runner.training_backend = backend
        with runner.start_session(parent, dataset, indices, seed=seed) as session:
            for factor in rate_factors:
                session.run_step(float(factor))
            return session.get_live_weights()

    def compute_losses(weights, backend):
        runner.evaluation_backend = backend
        return runner.compute_losses(weights, dataset, test_indices)

    schedule = np.interp(range(STEP_COUNT), [-1, STEP_COUNT / 10, STEP_COUNT], [0, 1, 0])
    for backend in BACKENDS:
        parent = train_weights(initial, backend, schedule)
        print(f"{backend}: test loss {compute_losses(parent, BACKENDS[0]).mean():.4f}", end="")
        for weights in (initial, parent):
            expected, actual = (
                _practice_training(runner, weights, dataset, item)[1][1]
                for item in (REFERENCE_BACKEND, backend)
            )
            print(f", gradient error {actual.dist(expected) / expected.norm():.1e}", end="")
        print()
    for factor in (0.3, 0.03, 0.003):
        child = train_weights(parent, BACKENDS[1], [factor] * TURN_STEP_COUNT)
        expected, *differences = (
            compute_losses(parent, backend) - compute_losses(child, backend)
            for backend in (REFERENCE_BACKEND, *BACKENDS)
        )
        delta_norm = np.linalg.norm(child.parameters - parent.parameters)
        print(f"delta over rounding {delta_norm / _compute_rounding_norm(parent):.2f}", end="")
        for backend, actual in zip(BACKENDS, differences, strict=True):
            errors = (actual - expected) / expected.std()
            bias = errors.mean() * TEST_EXAMPLE_COUNT**0.5
            print(f"; {backend.precision} noise {errors.std():.1e}, bias {bias:.2f} SE", end="")
        print(flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("data", type=Path)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    report_errors(arguments.workload, arguments.data, arguments.seed)
