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
from mirelay.weights.segment import SegmentEncoder, apply_segments, get_turn_byte_budget

TURN_ID = 1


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
def record_seconds(samples: list[float]) -> Iterator[None]:
    start = time.perf_counter()
    yield
    samples.append(time.perf_counter() - start)


def measure_turn(
    parent: Weights, trained: Weights, bits: float, samples: dict[str, list[float]]
) -> None:
    parent_hash = parent.compute_hash()
    byte_budget = get_turn_byte_budget(parent.manifest, bits)
    encoder, decoded = SegmentEncoder(parent, parent_hash, TURN_ID), parent.copy()
    with record_seconds(samples["encode_s"]):
        segment = encoder.encode_segment(trained, byte_budget)
    with record_seconds(samples["apply_s"]):
        apply_segments(decoded, [segment], parent_hash=parent_hash, turn_id=TURN_ID)
    with record_seconds(samples["hash_s"]):
        decoded_hash = decoded.compute_hash()
    if decoded_hash != encoder.published.compute_hash():
        raise RuntimeError("the decoded weights differ from the published weights")
    samples["budget_used"].append(len(segment) / byte_budget)
    samples["unsent"].append(
        compute_squared_distance(trained, decoded) / compute_squared_distance(trained, parent)
    )


@click.command()
@click.argument("parameter_count", type=click.IntRange(min=1_000_000))
@click.option("--distribution", type=click.Choice(["gaussian", "heavy-tailed"]), default="gaussian")
@click.option("--repeat-count", default=5, help="Number of turns, each with new random weights.")
def run_benchmark(parameter_count: int, distribution: str, repeat_count: int) -> None:
    """Print median (minimum-maximum) of each figure. `unsent` is the relative squared error."""
    results: dict[float, dict[str, list[float]]] = {
        bits: defaultdict(list) for bits in (0.25, 1, 2, 4)
    }
    for seed in range(100, 100 + repeat_count):
        parent, trained = create_turn(parameter_count, distribution, seed)
        for bits, samples in results.items():
            measure_turn(parent, trained, bits, samples)
    for bits, samples in results.items():
        figures = (
            f"{name} {statistics.median(values):.3f} ({min(values):.3f}-{max(values):.3f})"
            for name, values in samples.items()
        )
        click.echo(f"{bits:4} bits  " + "  ".join(figures))


if __name__ == "__main__":
    run_benchmark()
