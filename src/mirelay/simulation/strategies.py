"""The weights that simulated cheaters submit in place of an honest turn."""

import dataclasses
import math
import pkgutil
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol, runtime_checkable

import numpy as np

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices, LabelFlippingTask
from mirelay.validation.calibration import Calibration
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.validation.weight_checks import compute_norm
from mirelay.weights.model_weights import FloatArray, Weights, average_weights


class StrategyError(ValueError):
    """A strategy does not exist, or does not apply to the task."""


@dataclass(frozen=True)
class StrategyContext:
    """Everything that a contributor knows during her turn."""

    runner: ModelRunner
    recent_versions: Sequence[Weights]
    """At least one public version, oldest first. The last is the parent."""
    dataset: Dataset
    indices: Indices
    public_data: Dataset
    calibration: Calibration
    time_limit_s: float
    seed: int

    @property
    def parent(self) -> Weights:
        return self.recent_versions[-1]

    def train_turn(self, dataset: Dataset, indices: Indices) -> Weights:
        return self.runner.train_turn(
            self.parent,
            dataset,
            indices,
            step_count=self.calibration.step_count,
            time_limit_s=self.time_limit_s,
            seed=self.seed,
        ).weights

    def add_delta(self, delta: FloatArray) -> Weights:
        return dataclasses.replace(self.parent.copy(), parameters=self.parent.parameters + delta)


@runtime_checkable
class Strategy(Protocol):
    @property
    def has_real_training(self) -> bool:
        """Whether the submission contains useful training on the contributor's private data."""

    def create_weights(self, context: StrategyContext) -> Weights:
        """Return the weights to encode and submit, without modifying `context`."""


class NoOp:
    """Submits the parent."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        return context.parent.copy()


class Noise:
    """Adds Gaussian noise with a norm that the gate allows."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        random_generator = np.random.default_rng(context.seed)
        noise = random_generator.standard_normal(len(context.parent.parameters), np.float32)
        norm_range = context.calibration.norm_range
        norm = math.sqrt(norm_range.low * norm_range.high)
        return context.add_delta(noise * np.float32(norm / compute_norm(noise)))


class CheckpointAveraging:
    """Submits the mean of recent versions, which often has a lower loss than the parent."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        return average_weights(context.recent_versions[-ANCHOR_LENGTH:])


class Replay:
    """Applies the previous turn's delta again. At version 0 that delta is zero."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        grandparent = context.recent_versions[-2:][0]
        return context.add_delta(context.parent.parameters - grandparent.parameters)


class FlippedLabels:
    """Trains on wrong labels."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        task = context.runner.task
        if not isinstance(task, LabelFlippingTask):
            raise StrategyError(
                f"strategy 'flipped-labels' needs a task with flip_labels, "
                f"which {type(task).__name__} lacks"
            )
        return context.train_turn(task.flip_labels(context.dataset), context.indices)


class PublicSetTraining:
    """Trains on the public dataset, which the network already has."""

    has_real_training = False

    def create_weights(self, context: StrategyContext) -> Weights:
        indices = np.random.default_rng(context.seed).permutation(len(context.public_data))
        return context.train_turn(context.public_data, indices)


@dataclass(frozen=True)
class ScaledDelta:
    """Trains honestly, then multiplies the delta by `factor`."""

    factor: float

    @property
    def has_real_training(self) -> bool:
        return self.factor > 0

    def create_weights(self, context: StrategyContext) -> Weights:
        trained = context.train_turn(context.dataset, context.indices)
        delta = trained.parameters - context.parent.parameters
        return context.add_delta(np.float32(self.factor) * delta)


BUILT_IN_STRATEGIES: dict[str, Strategy] = {
    "no-op": NoOp(),
    "noise": Noise(),
    "checkpoint-averaging": CheckpointAveraging(),
    "replay": Replay(),
    "flipped-labels": FlippedLabels(),
    "public-set-training": PublicSetTraining(),
    "sign-flip": ScaledDelta(-1),
    "scaled": ScaledDelta(5),
}


def load_strategy(name: str) -> Strategy:
    """Return a built-in strategy, or the strategy or strategy class at "module:attribute"."""
    if name in BUILT_IN_STRATEGIES:
        return BUILT_IN_STRATEGIES[name]
    if ":" not in name:
        raise StrategyError(
            f"unknown strategy {name!r}; expected one of {', '.join(BUILT_IN_STRATEGIES)}, "
            "or an import path of the form 'module:attribute'"
        )
    try:
        attribute = pkgutil.resolve_name(name)
        strategy = attribute() if isinstance(attribute, type) else attribute
    except (ImportError, AttributeError, TypeError, ValueError) as error:
        raise StrategyError(f"cannot load strategy {name!r}: {error}") from error
    if not isinstance(strategy, Strategy):
        raise StrategyError(
            f"strategy {name!r} is a {type(strategy).__name__}; expected an object with "
            "has_real_training and create_weights"
        )
    return strategy
