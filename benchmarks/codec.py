"""Measure the segment codec: `python benchmarks/codec.py PARAMETER_COUNT`."""

import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import click
import numpy as np

from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentEncoder, create_child, get_turn_byte_budget

TURN_ID = 1
PLANS = ((2.25,), (1.35, 0.9, 0.0), (1.0,), (4.0,))


def create_turn(parameter_count: int, distribution: str, seed: int) -> tuple[Weights, Weights]:
    """Return parent and trained weights of 48 linear layers with unequal update sizes."""
    width = round((parameter_count / 48) ** 0.5)
    manifest = Manifest(
        tuple(
            TensorSpec(f"layer{index}.{name}", shape, "float32", TensorRole.PARAMETER)
            for index in range(48)
            for name, shape in (("weight", (width, width)), ("bias", (width,)))
        )
    )
    generator = np.random.default_rng(seed)
    parent, trained = Weights.allocate(manifest), Weights.allocate(manifest)
    for span in manifest.parameter_slices.values():
        size = span.stop - span.start
        update = generator.standard_normal(size, np.float32)
        if distribution == "heavy-tailed":
            update *= np.exp(generator.standard_normal(size, np.float32))
        parent.parameters[span] = 0.02 * generator.standard_normal(size, np.float32)
        trained.parameters[span] = parent.parameters[span] + update * generator.lognormal(-7, 0.3)
    return parent, trained


def compute_squared_distance(first: Weights, second: Weights) -> float:
    return sum(
        float(np.square(first.parameters[span] - second.parameters[span]).sum())
        for span in first.manifest.parameter_slices.values()
    )


@contextmanager
def record_milliseconds(samples: list[float]) -> Iterator[None]:
    start = time.perf_counter()
    yield
    samples.append(1000 * (time.perf_counter() - start))


def measure_turn(
    parent: Weights, trained: Weights, plan: tuple[float, ...], samples: dict[str, list[float]]
) -> None:
    """Time the author's and another member's work, for segments of `plan` bits per parameter."""
    parent_hash = parent.compute_hash()
    encoder, segments = SegmentEncoder(parent, parent_hash, TURN_ID), []
    byte_budgets = [get_turn_byte_budget(parent.manifest, bits) for bits in plan]
    for index, byte_budget in enumerate(byte_budgets, start=1):
        with record_milliseconds(samples["final_ms" if index == len(plan) else "streamed_ms"]):
            segments.append(encoder.encode_segment(trained, byte_budget))
    with record_milliseconds(samples["hash_ms"]):
        weights_hash = encoder.published.compute_hash()
    with record_milliseconds(samples["apply_ms"]):
        child = create_child(parent, segments, parent_hash=parent_hash, turn_id=TURN_ID)
    with record_milliseconds(samples["load_ms"]):
        loaded = child.copy()  # All that ModelRunner.train_turn does to load its parent.
    if loaded.compute_hash() != weights_hash:
        raise RuntimeError("the decoded weights differ from the published weights")
    samples["handoff_ms"].append(
        sum(samples[name][-1] for name in ("final_ms", "hash_ms", "apply_ms", "load_ms"))
    )
    samples["budget_percent"].append(100 * sum(map(len, segments)) / sum(byte_budgets))
    samples["unsent_percent"].append(
        100 * compute_squared_distance(trained, child) / compute_squared_distance(trained, parent)
    )


@click.command()
@click.argument("parameter_count", type=click.IntRange(min=1_000_000))
@click.option("--distribution", type=click.Choice(["gaussian", "heavy-tailed"]), default="gaussian")
@click.option("--repeat-count", default=5, help="Number of turns, each with new random weights.")
def run_benchmark(parameter_count: int, distribution: str, repeat_count: int) -> None:
    """Print median (minimum-maximum) of each figure. Unsent is the relative squared error."""
    results: dict[tuple[float, ...], dict[str, list[float]]] = {
        plan: defaultdict(list) for plan in PLANS
    }
    for seed in range(100, 100 + repeat_count):
        parent, trained = create_turn(parameter_count, distribution, seed)
        for plan, samples in results.items():
            measure_turn(parent, trained, plan, samples)
    for plan, samples in results.items():
        figures = (
            f"{name} {statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f})"
            for name, values in samples.items()
        )
        click.echo(f"{' + '.join(map(str, plan))} bits  " + "  ".join(figures))


if __name__ == "__main__":
    run_benchmark()
