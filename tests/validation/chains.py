"""Calibrated chains without a network, each built once per test process."""

import copy
import dataclasses
import functools
import math
import tempfile
from pathlib import Path

import numpy as np

from mirelay.protocol.commands import GateDecision
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.recipe import create_recipe
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validation.calibrator import calibrate
from mirelay.validation.context import ValidationContext
from mirelay.validation.gate import check_submission
from mirelay.validation.history import HISTORY_LENGTH, History
from mirelay.validation.self_check import prepare_submission, run_self_check
from mirelay.weights.segment import encode_turn
from tests.tasks.example_tasks import MaskedAutoencoderTask, create_dataset

STEP_COUNT = 20
BITS_PER_PARAMETER = 2.25


class Chain:
    def __init__(self, task):
        self.runner = ModelRunner(task)
        self.random_generator = np.random.default_rng(0)
        secret_data, public_data = self.create_dataset(), self.create_dataset(2048)
        weights, calibration = calibrate(
            self.runner,
            training_data=self.create_dataset(),
            secret_data=secret_data,
            public_data=public_data,
            turn_seconds=math.inf,
            bits_per_parameter=BITS_PER_PARAMETER,
            seed=0,
            step_count=STEP_COUNT,
        )
        self.context = ValidationContext(self.runner, calibration, secret_data, public_data)
        self.history, self.versions = History(weights), (weights,)

    def copy(self):
        chain = copy.copy(self)
        chain.random_generator = np.random.default_rng(1)
        return chain

    def append_version(self, child):
        self.history = self.history.create_successor(child)
        self.versions = (*self.versions, child)[-HISTORY_LENGTH:]

    def create_dataset(self, example_count=20_000, **options):
        seed = int(self.random_generator.integers(1 << 30))
        with tempfile.TemporaryDirectory() as directory:
            return create_dataset(self.runner.task, Path(directory), seed, example_count, **options)

    def apply_codec(self, trained):
        parent = self.history.head
        return encode_turn(parent, parent.compute_hash(), 1, trained, BITS_PER_PARAMETER)[1]

    def train_child(self, step_count=STEP_COUNT, **dataset_options):
        result = self.runner.train_turn(
            self.history.head,
            self.create_dataset(**dataset_options),
            np.arange(self.runner.count_required_examples(step_count)),
            step_count=step_count,
            time_limit_s=math.inf,
            seed=int(self.random_generator.integers(1 << 30)),
        )
        return self.apply_codec(result.weights)

    def create_strategy_context(self):
        return StrategyContext(
            runner=self.runner,
            recent_versions=self.versions,
            dataset=self.create_dataset(),
            indices=np.arange(self.runner.count_required_examples(STEP_COUNT)),
            recipe=create_recipe(self.runner.task),
            calibration=self.context.calibration,
            time_limit_s=math.inf,
            seed=0,
        )

    def create_cheat(self, strategy_name, seed=0):
        context = dataclasses.replace(self.create_strategy_context(), seed=seed)
        return self.apply_codec(load_strategy(strategy_name).create_weights(context))

    def check_child(self, child):
        return check_submission(self.context, self.history, child, self.random_generator)

    def run_self_check(self, child):
        calibration, public_data = self.context.calibration, self.context.public_data
        return run_self_check(
            self.runner, calibration, public_data, self.history.head, child, self.random_generator
        )

    def prepare_submission(self, trained):
        calibration, public_data = self.context.calibration, self.context.public_data
        child = self.apply_codec(trained)
        result = prepare_submission(
            self.runner,
            calibration,
            public_data,
            self.history.head,
            child,
            self.apply_codec,
            self.random_generator,
        )
        return child, result


def create_chain(task_kind, version):
    """Return an independent chain of `version` honest turns, all of which passed the gate."""
    return _build_chain(task_kind, version).copy()


@functools.cache
def _build_chain(task_kind, version):
    if version == 0:
        is_classifier = task_kind == "classifier"
        return Chain(
            load_task("synthetic-images", TINY_TASK_OPTIONS)
            if is_classifier
            else MaskedAutoencoderTask()
        )
    chain = create_chain(task_kind, 0)
    chain.random_generator = np.random.default_rng(2)
    for _ in range(version):
        child = chain.train_child()
        result = chain.check_child(child)
        assert result.decision is GateDecision.ACCEPT, result.message
        chain.append_version(child)
    return chain
