"""Times the gate, from a submission's bytes to its verdict, and a validator's periodic work.

python -m benchmarks.gate facebook/dinov2-large PHOTOS CACHE_DIRECTORY

The arguments are those of `benchmarks.slot`. The photos are repeated to form the secret dataset,
so only the durations are meaningful.
"""

import os
import time
from collections import defaultdict
from itertools import cycle
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.slot import TURN_ID, create_terms, create_trainer, record_duration
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.heap import retain_freed_memory, use_single_arena
from mirelay.tasks.data.subsets import create_subset
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.training.recipe import decode_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.validation import gate
from mirelay.validation.public_checks import measure_delta
from mirelay.validation.recent_copies import COPY_VERSION_COUNT, CopyDetector
from mirelay.validation.references import measure_limits
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.validator.gates import decode_submission
from mirelay.weights.segment import encode_turn

BITS_PER_PARAMETER, SECRET_EXAMPLE_COUNT = 0.65, 1024


def report_cpu_time(name, function, *arguments, **options):
    start_s = time.process_time()
    result = function(*arguments, **options)
    click.echo(f"{name}: {time.process_time() - start_s:.1f} CPU s")
    return result


def time_gates(runner, secret_data, limits, metric, gradient, parent, trained, gate_count):
    """Return the milliseconds of each part of each gate, and the last scale."""
    generator, samples = np.random.default_rng(0), defaultdict(list)
    turn = SimpleNamespace(turn_id=TURN_ID, parent_hash=parent.compute_hash())
    segments, child = encode_turn(parent, turn.parent_hash, TURN_ID, trained, BITS_PER_PARAMETER)
    submission = SimpleNamespace(weights_hash=child.compute_hash())
    detector = CopyDetector(len(parent.parameters), generator)
    base = detector.sample_weights(parent)
    ancestors = [*generator.normal(base, 1e-4, (COPY_VERSION_COUNT - 1, len(base))), base]
    for _ in range(gate_count):
        durations_ms = defaultdict(float)
        with record_duration(durations_ms, "preparation"):
            sample = gate.draw_sample(runner, secret_data, limits, parent, generator)
        start_s = time.process_time()
        with record_duration(durations_ms, "gate"):
            with record_duration(durations_ms, "decoding and hash"):
                _, child = decode_submission(turn, submission, parent, segments)
            with record_duration(durations_ms, "delta and norm"):
                delta = measure_delta(metric, parent, child)
            with record_duration(durations_ms, "copy test"):
                detector.is_copy(ancestors, child, 0)
            with record_duration(durations_ms, "slope and forward passes"):
                percent, version = gate.judge_child(limits, sample, child, delta, gradient)
                if percent < 100:
                    version.compute_hash()
        durations_ms["CPU time of the gate"] = 1000 * (time.process_time() - start_s)
        for name, duration_ms in durations_ms.items():
            samples[name].append(duration_ms)
    return samples, percent


@click.command(help=__doc__)
@click.argument("model_name")
@click.argument("data_path", type=click.Path(exists=True, path_type=Path))
@click.argument("cache_directory", type=click.Path(path_type=Path))
@click.option("--gate-count", default=100)
def run_benchmark(model_name, data_path, cache_directory, gate_count):
    cache_directory.mkdir(exist_ok=True)
    _, trainer, parent = create_trainer(model_name, data_path, cache_directory, block_count=2)
    runner, generator = trainer.runner, np.random.default_rng(0)
    runner.training_backend = runner.evaluation_backend = Backend(precision="bfloat16")
    metric_path = cache_directory / "metric"
    terms = create_terms(trainer, parent, metric_path, "whitened-muon", BITS_PER_PARAMETER)
    recipe = decode_recipe(terms.recipe.recipe_json)
    metric = decode_metric(metric_path.read_bytes(), parent.manifest)
    secret_data = create_subset(trainer.dataset, np.resize(trainer.indices, SECRET_EXAMPLE_COUNT))
    trained = train_recipe_turn(
        runner, recipe, [parent], 0, trainer.dataset, trainer.indices, metric=metric
    )
    runner.compute_losses(parent, trainer.dataset, trainer.indices)  # It fills the prefix cache.
    name = f"A gradient on {SECRET_EXAMPLE_COUNT} examples"
    gradient = report_cpu_time(
        name, compute_secret_gradient, runner, parent, secret_data, generator
    )
    arguments = runner, recipe, metric, parent, 0, secret_data, generator
    options = {"step_count": 4, "bits_per_parameter": BITS_PER_PARAMETER}
    limits = report_cpu_time("The limits", measure_limits, *arguments, **options)
    limits = replace(limits, max_norm=1.5 * limits.reference_norm)
    click.echo(f"Milliseconds on {len(os.sched_getaffinity(0))} cores: median, 99%")
    for excess in 1, 2:  # The second needs a scale, and so a second pass.
        with mock.patch.object(gate, "_compute_excess", side_effect=cycle([excess, 1])):
            samples, percent = time_gates(
                runner, secret_data, limits, metric, gradient, parent, trained, gate_count
            )
        click.echo(f"Accepted at {percent}%")
        for name, values in samples.items():
            click.echo(f"  {name:26}{np.median(values):6.0f}{np.quantile(values, 0.99):6.0f}")


if __name__ == "__main__":
    retain_freed_memory()
    use_single_arena()
    run_benchmark()
