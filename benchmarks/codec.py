"""Times the arithmetic of a handoff: `python benchmarks/codec.py PARAMETER_COUNT`."""

import statistics
import time
from collections import defaultdict
from contextlib import contextmanager

import click
import torch
from torch import nn

from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.metric.factor import Factor
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.tasks.models.model_state import (
    bind_weights,
    create_manifest,
    read_weights,
    rebase_model,
)
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer
from mirelay.validation.public_checks import measure_delta
from mirelay.weights.segment import create_child, encode_turn

TURN_ID, METRIC_RANK, MAX_WIDTH = 1, 64, 1024
BLOCK_SHAPES = [(1, 1)] * 4 + [(1, 4), (4, 1)]  # Of a transformer, in units of its width.


def create_model(parameter_count):
    width = min(MAX_WIDTH, round((parameter_count / 12) ** 0.5))
    shapes = BLOCK_SHAPES * round(parameter_count / (12 * width**2))
    return nn.ModuleList(nn.Linear(width * a, width * b, bias=False) for a, b in shapes)


def create_factor(size):
    values = 1 + size / torch.arange(1, METRIC_RANK + 1)
    return Factor(torch.randn(size, METRIC_RANK).half(), values, torch.ones(1))


def create_gradient(shape):
    """Return a random matrix whose singular values fall as 1 / index."""
    rank = min(shape)
    return torch.randn(shape[0], rank) / torch.arange(1, rank + 1) @ torch.randn(rank, shape[1])


@contextmanager
def record_durations(samples):
    wall_s, cpu_s = time.perf_counter(), time.process_time()
    yield
    samples.append((1000 * (time.perf_counter() - wall_s), 1000 * (time.process_time() - cpu_s)))


def measure_turn(model, metric, parent, bits, samples):
    trained, parent_hash = parent.copy(), parent.compute_hash()
    with bind_weights(model, trained):
        optimizer = PreconditionedOptimizer(
            model, metric, rate=1e3, steps_per_update=1, is_orthogonalized=True
        )
        for parameter in model.parameters():
            parameter.grad = create_gradient(parameter.shape)
        with record_durations(samples["rebase"]):
            rebase_model(model, parent, parent, 1.0)
        with record_durations(samples["update"]):
            optimizer.add_batch(1.0)
    with record_durations(samples["encode"]):
        segments, child = encode_turn(parent, parent_hash, TURN_ID, trained, bits)
    with record_durations(samples["hash"]):
        weights_hash = child.compute_hash()
    with record_durations(samples["norm"]):
        measure_delta(metric, parent, child)
    with record_durations(samples["apply"]):
        decoded = create_child(parent, segments, parent_hash=parent_hash, turn_id=TURN_ID)
    if decoded.compute_hash() != weights_hash:
        raise RuntimeError("the decoded weights differ from the encoder's")


@click.command()
@click.argument("parameter_count", type=click.IntRange(min=1_000_000))
@click.option("--bits", default=0.8, help="Bits per parameter.")
@click.option("--repeat-count", default=5, help="Number of turns, each with new gradients.")
def run_benchmark(parameter_count, bits, repeat_count):
    """Print the median (minimum-maximum) wall time of each operation, and its median CPU time."""
    torch.manual_seed(100)
    model, samples = create_model(parameter_count), defaultdict(list)
    parent = read_weights(model, create_manifest(model))
    shapes = {name: parameter.shape for name, parameter in model.named_parameters()}
    tensors = {name: TensorMetric(*map(create_factor, shape)) for name, shape in shapes.items()}
    for _ in range(repeat_count):
        measure_turn(model, Metric(parent.manifest, tensors), parent, bits, samples)
    for name, durations in samples.items():
        wall_ms, cpu_ms = zip(*durations, strict=True)
        click.echo(
            f"{name}: {statistics.median(wall_ms):.0f} ({min(wall_ms):.0f}-{max(wall_ms):.0f}) ms, "
            f"{statistics.median(cpu_ms):.0f} ms of CPU"
        )


if __name__ == "__main__":
    retain_freed_memory()
    run_benchmark()
