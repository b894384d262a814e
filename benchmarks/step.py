"""Times the training step of each backend alternately, against the matrix-product rate.

OMP_NUM_THREADS=1 python benchmarks/step.py classification fine-tuning masked-photos text
OMP_NUM_THREADS=4 python benchmarks/step.py large-classification large-masked-photos
"""

import argparse
import contextlib
import functools
import math
import operator
import statistics
import timeit
import tomllib
from pathlib import Path
from unittest import mock

import numpy as np
import torch
from torch.utils.flop_counter import FlopCounterMode

from mirelay.tasks.compute import cpu_kernels
from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import start_recipe_session
from mirelay.tasks.training.runner import ModelRunner

CLASSES = {"class_names": list("abcdefghij")}
LARGE = {"preset": "large", "image_size": 128}
WORKLOADS = {
    path.stem: operator.itemgetter("name", "options")(tomllib.loads(path.read_text())["task"])
    for path in (Path(__file__).parents[1] / "scenarios/real").glob("*.toml")
} | {
    "large-classification": ("photo-classes", CLASSES | LARGE),
    "large-masked-photos": ("masked-photos", LARGE),
}
EXAMPLE_COUNT = 64
ROUND_COUNT = 3
MIN_ROUND_DURATION_S = 1.5


class RandomDataset:
    def __init__(self, options):
        torch.manual_seed(0)
        size, length = options.get("image_size", 1), options.get("sequence_length", 64)
        self._columns = {
            "images": torch.randint(256, (EXAMPLE_COUNT, size, size, 3), dtype=torch.uint8),
            "labels": torch.randint(10, (EXAMPLE_COUNT,)),
            "sequences": torch.randint(128, (EXAMPLE_COUNT, length), dtype=torch.uint8),
        }

    def __len__(self):
        return EXAMPLE_COUNT

    def load_batch(self, indices):
        return {name: column[indices] for name, column in self._columns.items()}

    def get_groups(self, indices):
        return self._columns["labels"][indices].numpy()


def load_workload(name):
    task_name, options = WORKLOADS[name]
    runner = ModelRunner(load_task(task_name, options))
    return runner, runner.create_initial_weights(0), RandomDataset(options)


def start_session(runner, weights, dataset, backend):
    runner.training_backend = backend
    return runner.start_session(weights, dataset, np.arange(len(dataset)), seed=0)


def measure_durations(functions):
    """Alternate the calls, so that all see the same load on the machine. Return the medians."""
    rows = []
    while np.sum(rows) < MIN_ROUND_DURATION_S * len(functions):
        rows.append([timeit.timeit(function, number=1) for function in functions])
    return np.median(rows, axis=0)


def create_products(operation_count):
    """Return a function that runs about this many operations as large products, and its count."""
    inputs, weight = torch.randn(2048, 1024).bfloat16(), torch.randn(4096, 1024).bfloat16()
    product_size = 2 * inputs.numel() * len(weight)
    product_count = math.ceil(operation_count / product_size)

    def run_products():
        for _ in range(product_count):
            torch.nn.functional.linear(inputs, weight)

    return run_products, product_count * product_size


def count_operations(session):
    """Count what the step executes, so that a skipped output is no gain in efficiency."""

    def count_linear_operations(input_shape, weight_shape, *arguments, **options):
        return 2 * input_shape.numel() * weight_shape[0]

    mapping = {torch.ops.mkldnn._linear_pointwise: count_linear_operations}
    with FlopCounterMode(display=False, custom_mapping=mapping) as counter:
        session.run_step()
    return counter.get_total_flops()


def compare_backends(name):
    workload = load_workload(name)
    backends = [REFERENCE_BACKEND, Backend(), Backend(precision="bfloat16")]
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(start_session(*workload, item)) for item in backends]
        operation_count = count_operations(sessions[-1])
        for session in sessions:
            session.run_step()
        print(f"{name}, {operation_count / 1e9:.1f} GFLOP: {'; '.join(map(str, backends))}")
        run_products, product_operation_count = create_products(operation_count)
        for _ in range(ROUND_COUNT):
            steps = [session.run_step for session in sessions]
            *durations, products_s = measure_durations([*steps, run_products])
            rate = product_operation_count / products_s
            print(
                *(f"{duration_s * 1e3:7.1f} ms" for duration_s in durations),
                f"{durations[0] / durations[-1]:5.2f}x,",
                f"{operation_count / durations[-1] / rate:.1%} of {rate / 1e9:.0f} GFLOP/s",
                flush=True,
            )


def compare_recipes(name):
    """Print the default recipe's step at two batch sizes, and AdamW's."""
    runner, weights, dataset = load_workload(name)
    runner.training_backend, indices = Backend(precision="bfloat16"), np.arange(len(dataset))
    for overrides in {"batch_size": 32}, {"batch_size": 64}, {"optimizer": "adamw"}:
        recipe = create_recipe(runner.task, overrides)
        with start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as session:
            session.run_step()
            operation_count = count_operations(session)
            run_products, product_operation_count = create_products(operation_count)
            print(f"{name}, {overrides}, {operation_count / 1e9:.1f} GFLOP", end=":")
            for _ in range(ROUND_COUNT):
                step_s, products_s = measure_durations([session.run_step, run_products])
                share = operation_count / step_s / (product_operation_count / products_s)
                print(f" {step_s * 1e3:.1f} ms, {share:.1%};", end="", flush=True)
            print()


def remove_kernel(function):
    return mock.patch.dict(cpu_kernels._REPLACEMENTS, {function: function})


def compare_changes(name, precision):
    """Print the step's duration without each change, over its duration with all of them."""
    with start_session(*load_workload(name), Backend(precision=precision)) as session:
        removals = {
            "linear": remove_kernel(torch.nn.functional.linear),
            "attention": remove_kernel(torch.nn.functional.scaled_dot_product_attention),
            "patches": remove_kernel(torch.nn.functional.conv2d),
            "gather": remove_kernel(torch.Tensor.take_along_dim),
            "model": mock.patch.object(session._model, "_is_optimized", False, create=True),
            "recomputation": mock.patch.object(session, "_is_saving_memory", False),
        }
        session.run_step()
        pair_count = max(ROUND_COUNT, int(1 / measure_durations([session.run_step])[0]))
        print(name, end=":")
        for change, removal in removals.items():
            ratios = []
            for _ in range(pair_count):
                with removal:
                    duration_s = timeit.timeit(session.run_step, number=1)
                ratios.append(duration_s / timeit.timeit(session.run_step, number=1))
            print(f" {change} {statistics.median(ratios):.3f}", end="", flush=True)
        print()


def report_selection(name):
    runner, weights, dataset = load_workload(name)
    duration_s = timeit.timeit(lambda: select_training_backend(runner, weights, dataset), number=1)
    print(f"{name}: selected {runner.training_backend} in {duration_s:.1f} s")
    with (
        start_session(runner, weights, dataset, runner.training_backend) as selected,
        start_session(runner, weights, dataset, REFERENCE_BACKEND) as reference,
    ):
        for _ in range(ROUND_COUNT):
            old_s, new_s = measure_durations([reference.run_step, selected.run_step])
            print(f"  reference {old_s * 1e3:.1f} ms, selected {new_s * 1e3:.1f} ms", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    reports = {
        "backends": compare_backends,
        "recipes": compare_recipes,
        "changes": functools.partial(compare_changes, precision="bfloat16"),
        "float32-changes": functools.partial(compare_changes, precision="float32"),
        "choice": report_selection,
    }
    parser.add_argument("--report", choices=reports, default="backends")
    parser.add_argument("--retain-memory", action="store_true", help="Affects all backends.")
    arguments = parser.parse_args()
    if arguments.retain_memory:
        retain_freed_memory()
    for workload_name in arguments.workloads:
        reports[arguments.report](workload_name)
