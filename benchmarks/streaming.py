"""Measure the turns that the codec costs: `python benchmarks/streaming.py OUTPUT_DIRECTORY PLAN...`

Each plan trains one offline chain on the same shards as the lossless chain. A plan is

- `planner:20`: StreamPlanner on an uplink of 20 Mbit/s. The rate is scaled so that a bit per
  parameter takes as long as at 200M parameters, and a turn counts as 180 s. `planner:20:3` has a
  budget of 3 bits per parameter.
- `0.85:2+1:0.25`: a segment of 2 bits per parameter at 85% of the turn, and one of 0.25 at its end.
"""

import itertools
import math
import multiprocessing
import statistics
from collections import Counter, deque
from dataclasses import replace
from pathlib import Path

import click
import msgspec
import numpy as np
import torch
from gate_plan import HONEST_GROUPS, VARIANTS
from mirelay.weights.stream_plan import StreamPlanner, StreamStatus
from offline import BITS_PER_PARAMETER, create_synthetic_dataset

from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.calibrator import RECOMMENDED_PUBLIC_EXAMPLE_COUNT, calibrate
from mirelay.validation.context import ValidationContext
from mirelay.validation.gate import check_submission
from mirelay.validation.history import ANCHOR_LENGTH, History
from mirelay.validation.self_check import run_self_check
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import SegmentEncoder, get_turn_byte_budget

LOSSLESS = "lossless"
TURN_S = 180
ENCODE_S = 0.4
FULL_PARAMETER_COUNT = 200_000_000
TEST_EXAMPLE_COUNT = 16384
LOSS_INTERVAL = 10
GATE_INTERVAL = 5  # Coprime to the number of honest groups, so that each group is checked.

TEST, SECRET, PUBLIC, WARMUP, SHARD = range(5)


class ChainRecord(msgspec.Struct):
    losses: list[float] = []
    """The test loss of the anchor, after every `LOSS_INTERVAL` turns."""
    verdicts: list[str] = []
    segment_bits: list[tuple[float, float]] = []
    """The progress and the bits per parameter of each segment of the last turn."""


class FixedSchedule:
    def __init__(self, plan, manifest):
        self._manifest = manifest
        self._entries = [tuple(map(float, entry.split(":"))) for entry in plan.split("+")]

    def plan_segment(self, progress, sizes):
        start, bits = self._entries[len(sizes)]
        return get_turn_byte_budget(self._manifest, bits) if progress >= start else None


class PlannedSchedule:
    def __init__(self, plan, manifest, step_count):
        megabits_per_s, bits, *_ = [*map(float, plan.split(":")[1:]), BITS_PER_PARAMETER]
        self._rate = megabits_per_s * 1e6 / 8 * manifest.parameter_count / FULL_PARAMETER_COUNT
        self._planner = StreamPlanner(manifest, get_turn_byte_budget(manifest, bits), TURN_S)
        self._step_s = TURN_S / step_count
        self._status = StreamStatus(uplink_bytes_per_s=self._rate, encode_s=ENCODE_S)

    def plan_segment(self, progress, sizes):
        queued_count = self._status.unsent_byte_count + sum(sizes[self._status.segment_count :])
        self._status = replace(
            self._status,
            segment_count=len(sizes),
            encoded_byte_count=sum(sizes),
            unsent_byte_count=max(0, queued_count - int(self._rate * self._step_s)),
        )
        if progress == 1:
            return self._planner.plan_final_segment(self._status)
        remaining_s = (1 - progress) * TURN_S
        size = self._planner.plan_segment(self._status, progress, remaining_s, self._step_s)
        if size:
            self._status = replace(self._status, streamed_progress=progress)
        return size


class Chain:
    def __init__(self, variant, seed):
        task_name, options, self._step_count = VARIANTS[variant]
        self._seed = seed
        self._runner = runner = ModelRunner(load_task(task_name, options))
        secret_data = self._create_dataset(SECRET)
        public_data = self._create_dataset(PUBLIC, example_count=RECOMMENDED_PUBLIC_EXAMPLE_COUNT)
        weights, calibration = calibrate(
            runner,
            training_data=self._create_dataset(WARMUP),
            secret_data=secret_data,
            public_data=public_data,
            turn_seconds=math.inf,
            bits_per_parameter=BITS_PER_PARAMETER,
            seed=seed,
            step_count=self._step_count,
        )
        self._context = ValidationContext(runner, calibration, secret_data, public_data)
        self._history = History(weights)

    def _create_dataset(self, *stream, example_count=1_000_000, **options):
        seed = int(np.random.default_rng([self._seed, *stream]).integers(1 << 62))
        return create_synthetic_dataset(self._runner.task, seed, example_count, **options)

    def run_turns(self, plan, turn_count, is_gate_enabled):
        """Every turn joins the chain, whatever its verdict, so that all plans see the same data."""
        record, recent_versions = ChainRecord(), deque(maxlen=ANCHOR_LENGTH)
        test_data = self._create_dataset(TEST, example_count=TEST_EXAMPLE_COUNT)
        for index in range(1, turn_count + 1):
            child, record.segment_bits = self._train_child(plan, index)
            if is_gate_enabled and index % GATE_INTERVAL == 0:
                record.verdicts.append(self._check_child(child, index))
            self._history = self._history.create_successor(child)
            recent_versions.append(child)
            if index % LOSS_INTERVAL == 0:
                anchor = average_weights(recent_versions)
                record.losses.append(self._runner.compute_mean_loss(anchor, test_data))
        return record

    def _train_child(self, plan, index):
        runner, parent = self._runner, self._history.head
        encoder = SegmentEncoder(parent, parent.compute_hash(), index)
        sizes, segment_bits = [], []
        if plan.startswith("planner:"):
            schedule = PlannedSchedule(plan, runner.manifest, self._step_count)
        else:
            schedule = None if plan == LOSSLESS else FixedSchedule(plan, runner.manifest)

        def encode_due_segment(progress):
            if schedule and (byte_budget := schedule.plan_segment(progress, sizes)):
                sizes.append(len(encoder.encode_segment(runner.get_live_weights(), byte_budget)))
                segment_bits.append((progress, 8 * sizes[-1] / runner.manifest.parameter_count))

        group = list(HONEST_GROUPS.values())[index % len(HONEST_GROUPS)]
        result = runner.train_turn(
            parent,
            self._create_dataset(SHARD, index, **group.dataset_options),
            np.arange(runner.count_required_examples(self._step_count)),
            step_count=self._step_count,
            time_limit_s=math.inf,
            seed=index,
            on_step=encode_due_segment,
        )
        return encoder.published if schedule else result.weights, segment_bits

    def _check_child(self, child, index):
        context, generator = self._context, np.random.default_rng([self._seed, index])
        check = run_self_check(
            self._runner,
            context.calibration,
            context.public_data,
            self._history.head,
            child,
            generator,
        )
        if not check.should_submit:
            return f"self-check {check.reason_code}"
        return f"gate {check_submission(context, self._history, child, generator).reason_code}"


def load_or_run_chain(directory, variant, seed, plan, turn_count, is_gate_enabled):
    path = directory / f"{variant}_{seed}_{plan}_{turn_count}_{is_gate_enabled}.json"
    if not path.exists():
        torch.set_num_threads(1)
        record = Chain(variant, seed).run_turns(plan, turn_count, is_gate_enabled)
        path.write_bytes(msgspec.json.encode(record))
    return msgspec.json.decode(path.read_bytes(), type=ChainRecord)


def compute_extra_turn_share(losses, lossless_losses):
    """Compare the turns to equal losses, over the second half of the chain that ends higher."""
    curves = [np.minimum.accumulate(values) for values in (losses, lossless_losses)]
    targets = max(curves, key=lambda curve: curve[-1])[len(losses) // 2 :]
    turn_counts, lossless_counts = (
        np.interp(-targets, -curve, np.arange(1, len(curve) + 1)) for curve in curves
    )
    return turn_counts.sum() / lossless_counts.sum() - 1


@click.command(help=__doc__)
@click.argument("output_directory", type=click.Path(file_okay=False, path_type=Path))
@click.argument("plans", nargs=-1, required=True)
@click.option("--variant", "variants", multiple=True, default=["images", "tokens"])
@click.option("--seed", "seeds", multiple=True, default=[101, 102])
@click.option("--turn-count", type=click.IntRange(min=4 * LOSS_INTERVAL), default=80)
@click.option("--gate", "is_gate_enabled", is_flag=True, help="Also check every fifth turn.")
@click.option("--process-count", default=4)
def run_benchmark(
    output_directory, plans, variants, seeds, turn_count, is_gate_enabled, process_count
):
    output_directory.mkdir(parents=True, exist_ok=True)
    plans = [LOSSLESS, *plans]
    keys = list(itertools.product(variants, seeds, plans))
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        arguments = [(output_directory, *key, turn_count, is_gate_enabled) for key in keys]
        records = dict(zip(keys, pool.starmap(load_or_run_chain, arguments, 1), strict=True))
    for variant, plan in itertools.product(variants, plans):
        chains = [records[variant, seed, plan] for seed in seeds]
        shares = [
            compute_extra_turn_share(chain.losses, records[variant, seed, LOSSLESS].losses)
            for seed, chain in zip(seeds, chains, strict=True)
        ]
        click.echo(
            f"{variant} {plan}: extra turns {' '.join(f'{share:+.1%}' for share in shares)}, "
            f"last loss {statistics.mean(chain.losses[-1] for chain in chains):.4f}, segments "
            f"{'+'.join(f'{start:.2f}:{bits:.2f}' for start, bits in chains[0].segment_bits)}",
        )
        if is_gate_enabled:
            click.echo(f"  {dict(Counter(item for chain in chains for item in chain.verdicts))}")


if __name__ == "__main__":
    run_benchmark()
