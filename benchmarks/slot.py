"""Times a member's slot, from a new head's delta to its last segment, beside the rooflines.

python benchmarks/slot.py facebook/dinov2-large PHOTOS CACHE_DIRECTORY

PHOTOS has one subdirectory for each class, and about 128 photos in all. CACHE_DIRECTORY keeps the
converted model, its metric and the frozen layers' outputs, so that two commits get equal inputs.
"""

import dataclasses
import json
import os
import statistics
import tempfile
import time
import timeit
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import click
import msgspec
import numpy as np
import torch

from mirelay.client.transfers import describe_blob
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.contributor.segment_split import list_trailing_names
from mirelay.contributor.selections import load_selection
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.turn_examples import TurnExampleCheck
from mirelay.contributor.work import TurnTerms
from mirelay.protocol.network import Parameters, RecipeRecord, TaskSpecification
from mirelay.protocol.steering import Steering
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.cpu_kernels import multiply_matrices
from mirelay.tasks.compute.heap import use_single_arena
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.photos.backbones.conversion import import_model
from mirelay.tasks.pretrained.sources import download_model
from mirelay.tasks.training.recipe import create_recipe, encode_recipe
from mirelay.validation.public_limits import GateLimits, encode_limits
from mirelay.weights.segment import apply_segments

TURN_ID, IMAGE_SIZE, METRIC_EXAMPLE_COUNT = 1, 112, 64
METRIC_RANK = 64
BEFORE_SLOT = "before the slot"


def create_trainer(model_name, data_path, cache_directory, block_count):
    options_path, checkpoint = cache_directory / "options.json", cache_directory / "checkpoint"
    if not options_path.exists():
        source = download_model(model_name)
        depth = json.loads((source.directory / "config.json").read_text())["num_hidden_layers"]
        options = {
            "class_names": sorted(path.name for path in data_path.iterdir()),
            "image_size": IMAGE_SIZE,
            "trainable_modules": [
                f"dinov2.encoder.layer.{index}" for index in range(depth - block_count, depth)
            ],
        }
        options = import_model(source, options, checkpoint, 0, data_path)
        options_path.write_bytes(msgspec.json.encode(options))
    task = TaskSpecification("photo-classes", options_path.read_text(), "", "")
    trainer = Trainer(task, None, data_path)
    trainer.runner.task.prefix_cache.shared_path = cache_directory / "prefixes.sqlite"
    trainer.select_examples()
    return task, trainer, load_checkpoint(trainer.runner, checkpoint, 0)


def create_terms(trainer, weights, metric_path, optimizer, bits):
    if not metric_path.exists():
        indices = trainer.indices[:METRIC_EXAMPLE_COUNT]
        metric = measure_metric(trainer.runner, weights, trainer.dataset, indices)
        metric_path.write_bytes(encode_metric(metric))
    rate = 0.5 if optimizer in ("natural", "whitened-muon") else 1e-4
    settings = {"optimizer": optimizer, "learning_rate": rate}
    recipe = create_recipe(trainer.runner.task, settings, is_pretrained=True)
    limits = GateLimits(
        step_count=4,
        max_step_count=8,
        reference_norm=1e30,
        min_norm=0,
        max_norm=1e30,
        euclidean_norm=1,
        max_buffer_changes={},
    )
    parameters = Parameters(
        turn_duration_ms=20_000,
        turn_timeout_ms=60_000,
        lease_ms=1,
        gate_timeout_ms=1,
        window_ms=1,
        max_upload_bytes=1,
        centibits_per_parameter=round(100 * bits),
    )
    record = RecipeRecord(encode_recipe(recipe), encode_limits(limits))
    steering = Steering(metric=describe_blob(metric_path.read_bytes()))
    return TurnTerms(parameters, record, steering, metric_path)


@contextmanager
def record_duration(durations_ms, name):
    start_s = time.perf_counter()
    yield
    durations_ms[name] += 1000 * (time.perf_counter() - start_s)


def apply_result(parent, result):
    """Like `WeightsSynchronizer`, which needs a network."""
    weights = parent.weights.copy()
    apply_segments(weights, result.segments, parent_hash=parent.weights_hash, turn_id=TURN_ID)
    if (weights_hash := weights.compute_hash()) != result.weights_hash:
        raise RuntimeError(f"the result has hash {weights_hash}, expected {result.weights_hash}")
    return HeldVersion(parent.version + 1, weights_hash, weights)


def run_turn(trainer, example_check, terms, base, other_result):
    """Run the effects of a turn in which `other_result` becomes the head just before the slot."""
    durations_ms = defaultdict(float)
    budget = trainer.start_session(base._replace(weights=base.weights.copy()), terms)
    for _ in range(budget.max_step_count - 1):
        trainer.run_step()
    example_check.approve_planned_examples(trainer)
    if budget.can_split_step:
        with record_duration(durations_ms, BEFORE_SLOT):
            trainer.run_partial_step()
            trainer.encode_first_segment(trainer.get_trained_weights(), byte_share=1.0)
    base.weights.copy()  # A member has just freed the version before its base.
    batches = []
    with record_duration(durations_ms, "apply"):
        head = apply_result(trainer.base, other_result) if other_result else base
    with record_duration(durations_ms, "rebase"):
        trainer.rebase_session(head)
    load_batch = trainer.dataset.load_batch
    trainer.dataset.load_batch = lambda indices: batches.append(indices) or load_batch(indices)
    with record_duration(durations_ms, "last step and update"):
        trainer.run_step()
    del trainer.dataset.load_batch
    with record_duration(durations_ms, "encode"):
        result = trainer.encode_result(TURN_ID, trainer.get_trained_weights(), byte_share=1.0)
    with record_duration(durations_ms, "self-check"):
        checked_result = trainer.check_result(result)
    with record_duration(durations_ms, "exclusions"):
        example_check.require_allowed_examples(np.frombuffer(result.example_ids, "<u8"), trainer)
    durations_ms["slot"] = sum(value for name, value in durations_ms.items() if name != BEFORE_SLOT)
    return durations_ms, sum(map(len, batches)), head, checked_result


def compute_rooflines_ms(weights, optimizer, precision, example_count):
    """Count passes over the float32 parameters and matrix products, at this machine's rates."""

    def measure_ms(function):
        return 1000 * min(timeit.repeat(function, number=1, repeat=7))

    def measure_product_ms(dtype):
        """Return the time of one multiplication and addition for each parameter."""
        left, right = torch.ones(2048, 1024, dtype=dtype), torch.ones(1024, 2048, dtype=dtype)
        share = len(weights.parameters) / (left.numel() * right.shape[1])
        return share * measure_ms(lambda: multiply_matrices(left, right))

    first, second = torch.ones(2, len(weights.parameters))
    pass_ms, hash_ms = measure_ms(lambda: first.add_(second)) / 3, measure_ms(weights.compute_hash)
    exact_ms, training_ms = map(measure_product_ms, (torch.float32, getattr(torch, precision)))
    spans = weights.manifest.parameter_slices
    share = 1 - spans[list_trailing_names(weights.manifest)[0]].start / len(weights.parameters)
    if optimizer in ("natural", "whitened-muon"):
        update_ms = 4 * METRIC_RANK * exact_ms
    else:
        share, update_ms = 1, 4 * pass_ms
    token_count = example_count * ((IMAGE_SIZE // 14) ** 2 + 1)
    rooflines_ms = {
        "apply": 2 * pass_ms + hash_ms,
        "rebase": 4 * pass_ms,
        "last step and update": (1 + 2 * share) * token_count * training_ms
        + share * (3 * pass_ms + update_ms),
        "encode": (2 + share) * pass_ms + hash_ms,
        "self-check": share * 2 * METRIC_RANK * exact_ms,
        "exclusions": 0,
    }
    return rooflines_ms | {"slot": sum(rooflines_ms.values())}


@click.command()
@click.argument("model_name")
@click.argument("data_path", type=click.Path(exists=True, path_type=Path))
@click.argument("cache_directory", type=click.Path(path_type=Path))
@click.option("--optimizer", "optimizers", multiple=True, default=["natural", "whitened-muon"])
@click.option("--precision", type=click.Choice(["bfloat16", "float32"]), default="bfloat16")
@click.option("--block-count", default=2, help="Number of trained blocks.")
@click.option("--bits", default=0.65, help="Bits per parameter.")
@click.option("--excess", default=0.0, help="Share by which a delta exceeds the norm's limit.")
@click.option("--repeat-count", default=3, help="Number of timed turns for each optimizer.")
def run_benchmark(
    model_name,
    data_path,
    cache_directory,
    optimizers,
    precision,
    block_count,
    bits,
    excess,
    repeat_count,
):
    """Print the median, the range and the roofline of each part, in milliseconds."""
    cache_directory.mkdir(exist_ok=True)
    task, trainer, weights = create_trainer(model_name, data_path, cache_directory, block_count)
    base = HeldVersion(0, weights.compute_hash(), weights)
    with tempfile.TemporaryDirectory() as state_path:
        state = StateDirectory(Path(state_path))
        trainer.selection = load_selection(state, data_path)
        for optimizer in optimizers:
            backend = Backend(precision=precision)
            trainer.runner.training_backend = trainer.runner.evaluation_backend = backend
            terms = create_terms(trainer, weights, cache_directory / "metric", optimizer, bits)
            example_check = TurnExampleCheck(state, task, data_path)
            *_, other_result = run_turn(trainer, example_check, terms, base, None)
            if excess:
                child = apply_result(base, other_result).weights
                norm = trainer.metric.compute_delta_norm(weights, child) / (1 + excess)
                limits = msgspec.structs.replace(trainer.limits, reference_norm=norm, max_norm=norm)
                record = RecipeRecord(terms.recipe.recipe_json, encode_limits(limits))
                terms = dataclasses.replace(terms, recipe=record)
            samples = defaultdict(list)
            for _ in range(repeat_count):
                example_check = TurnExampleCheck(state, task, data_path)
                durations_ms, example_count, head, result = run_turn(
                    trainer, example_check, terms, base, other_result
                )
                apply_result(head, result)
                del head
                for name, duration_ms in durations_ms.items():
                    samples[name].append(duration_ms)
            click.echo(
                f"{optimizer} on {trainer.runner.training_backend}, {len(os.sched_getaffinity(0))} "
                f"cores, {example_count} examples in the slot, "
                f"{' + '.join(str(len(item)) for item in result.segments)} bytes"
            )
            rooflines_ms = compute_rooflines_ms(weights, optimizer, precision, example_count)
            for name, values in samples.items():
                click.echo(
                    f"  {name:22}{statistics.median(values):6.0f} "
                    f"({min(values):.0f} to {max(values):.0f})"
                    + (f", roofline {rooflines_ms[name]:.0f}" if name in rooflines_ms else "")
                )


if __name__ == "__main__":
    use_single_arena()
    run_benchmark()
