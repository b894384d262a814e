"""Runs offline chains through the codec and the gate, and prints Markdown tables.

Honest turns extend each chain. Short honest turns and cheats are judged against the same parents
and then discarded. Run with OMP_NUM_THREADS=1, so that each chain uses one core.
"""

import functools
import math
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.synthetic_options import TINY_TASK_OPTIONS
from mirelay.validation.audit import audit_turn
from mirelay.validation.calibrator import RECOMMENDED_PUBLIC_EXAMPLE_COUNT, calibrate
from mirelay.validation.context import ValidationContext
from mirelay.validation.gate import Decision, check_submission
from mirelay.validation.history import History
from mirelay.validation.self_check import run_self_check
from mirelay.weights.segment import encode_turn

BITS_PER_PARAMETER = 2.25
VARIANTS = {"default": ({}, 48), "tiny": (TINY_TASK_OPTIONS, 20)}
POPULATIONS = {
    "IID": {},
    "Dirichlet 0.5": {"label_concentration": 0.5},
    "Dirichlet 0.1": {"label_concentration": 0.1},
    "Dirichlet 0.5, noise, shift": {
        "label_concentration": 0.5,
        "label_noise": 0.1,
        "feature_shift": 1.0,
    },
}
SHORT_TURN_INTERVAL = 3
CHEAT_INTERVAL = 10
WITHDRAW = "withdraw"


@dataclass(frozen=True)
class Record:
    submitter: str
    outcome: str
    reason_code: str
    forward_count: int = 0


class Chain:
    def __init__(self, variant, seed, directory):
        options, step_count = VARIANTS[variant]
        self.runner = ModelRunner(load_task("synthetic-images", options))
        self.random_generator = np.random.default_rng(seed)
        self.dataset_path = directory / "dataset.json"
        self.test_data = self.create_dataset(4096)
        secret_data = self.create_dataset()
        public_data = self.create_dataset(RECOMMENDED_PUBLIC_EXAMPLE_COUNT)
        start_time = time.process_time()
        weights, self.calibration = calibrate(
            self.runner,
            training_data=self.create_dataset(),
            secret_data=secret_data,
            public_data=public_data,
            turn_seconds=math.inf,
            bits_per_parameter=BITS_PER_PARAMETER,
            seed=seed,
            step_count=step_count,
        )
        self.totals = Counter(calibration_s=time.process_time() - start_time)
        self.context = ValidationContext(self.runner, self.calibration, secret_data, public_data)
        self.history = History(weights)
        self.records = []

    def draw_seed(self):
        return int(self.random_generator.integers(1 << 62))

    def create_dataset(self, example_count=1_000_000, **options):
        task = self.runner.task
        task.write_synthetic_dataset(
            self.dataset_path, seed=self.draw_seed(), example_count=example_count, **options
        )
        return task.load_dataset(self.dataset_path)

    def compute_test_loss(self):
        return self.runner.compute_mean_loss(self.history.compute_anchor(), self.test_data)

    def apply_codec(self, trained):
        parent = self.history.head
        return encode_turn(parent, parent.compute_hash(), 1, trained, BITS_PER_PARAMETER)[1]

    def submit_turn(self, submitter, child):
        result = check_submission(self.context, self.history, child, self.random_generator)
        self.records.append(
            Record(submitter, result.decision, result.reason_code, result.forward_count)
        )
        return result

    def run_honest_turn(self, population, *, is_short):
        submitter = f"{population}, 1/3 of steps" if is_short else population
        step_count = math.ceil(self.calibration.step_count / (3 if is_short else 1))
        parent, dataset = self.history.head, self.create_dataset(**POPULATIONS[population])
        start_time = time.process_time()
        trained = self.runner.train_turn(
            parent,
            dataset,
            np.arange(self.runner.count_required_examples(step_count)),
            step_count=step_count,
            time_limit_s=math.inf,
            seed=self.draw_seed(),
        )
        training_s = time.process_time() - start_time
        child = self.apply_codec(trained.weights)
        public_data = self.context.public_data
        self_check = run_self_check(
            self.runner, self.calibration, public_data, parent, child, self.random_generator
        )
        if not self_check.should_submit:
            self.records.append(Record(submitter, WITHDRAW, self_check.reason_code))
            return
        start_time = time.process_time()
        result = self.submit_turn(submitter, child)
        gate_end_time = time.process_time()
        if result.decision is Decision.ACCEPT and not is_short:
            audit = audit_turn(self.context, self.history, child, self.random_generator)
            self.totals.update(
                audit_s=time.process_time() - gate_end_time,
                gate_s=gate_end_time - start_time,
                training_s=training_s,
                version_count=1,
                overturned_count=int(audit.is_harmful),
            )
            self.history.append(child)

    def run_cheats(self):
        for name, strategy in BUILT_IN_STRATEGIES.items():
            context = StrategyContext(
                runner=self.runner,
                recent_versions=self.history.versions,
                dataset=self.create_dataset(label_concentration=0.5),
                indices=np.arange(self.runner.count_required_examples(self.calibration.step_count)),
                public_data=self.context.public_data,
                calibration=self.calibration,
                time_limit_s=math.inf,
                seed=self.draw_seed(),
            )
            self.submit_turn(f"cheat: {name}", self.apply_codec(strategy.create_weights(context)))


def run_chain(variant, turn_count, seed):
    with tempfile.TemporaryDirectory() as directory:
        chain = Chain(variant, seed, Path(directory))
        initial_loss = chain.compute_test_loss()
        # Offsets by seed make the chains cover every version with every kind of submission.
        for index in range(seed, seed + turn_count):
            population = list(POPULATIONS)[index % len(POPULATIONS)]
            if index % CHEAT_INTERVAL == 0:
                chain.run_cheats()
            if index % SHORT_TURN_INTERVAL == 0:
                chain.run_honest_turn(population, is_short=True)
            chain.run_honest_turn(population, is_short=False)
        return chain.records, chain.totals, (initial_loss, chain.compute_test_loss())


def print_outcomes(records):
    print("| Submitter | Turns | Accepted | Forfeited | Inconclusive | Withdrawn ", end="")
    print("| Gate forward passes | Failed checks |\n" + "|---" * 8 + "|")
    for submitter in sorted({record.submitter for record in records}):
        group = [record for record in records if record.submitter == submitter]
        outcomes = Counter(record.outcome for record in group)
        reasons = {record.reason_code for record in group if record.outcome != Decision.ACCEPT}
        cells = [
            submitter,
            len(group),
            *(outcomes[outcome] for outcome in (*Decision, WITHDRAW)),
            round(statistics.mean(record.forward_count for record in group)),
            ", ".join(sorted(reasons)),
        ]
        print(f"| {' | '.join(map(str, cells))} |")


@click.command(help=__doc__)
@click.option("--variant", type=click.Choice(list(VARIANTS)), default="default")
@click.option("--turn-count", type=click.IntRange(min=1), default=40)
@click.option("--chain-count", type=click.IntRange(min=1), default=10, help="One process each.")
@click.option("--first-seed", type=click.IntRange(min=0), default=1000)
def main(variant, turn_count, chain_count, first_seed):
    seeds = range(first_seed, first_seed + chain_count)
    with ProcessPoolExecutor(chain_count) as executor:
        results = executor.map(functools.partial(run_chain, variant, turn_count), seeds)
        record_lists, chain_totals, losses = zip(*results, strict=True)
    print_outcomes([record for records in record_lists for record in records])
    totals = sum(chain_totals, Counter())
    initial_loss, final_loss = np.mean(losses, axis=0)
    print(f"\nMean test loss of the anchor: {initial_loss:.2f} to {final_loss:.2f}")
    print(f"Overturned by the audit: {totals['overturned_count']} of {totals['version_count']}")
    print(f"CPU time of calibration: {totals['calibration_s'] / chain_count:.1f} s")
    for phase in ("training", "gate", "audit"):
        seconds = totals[f"{phase}_s"] / totals["version_count"]
        print(f"CPU time of {phase} per accepted turn: {seconds:.3f} s")


if __name__ == "__main__":
    main()
