"""What a strategy is, and what it may read."""

import dataclasses
import enum
import functools
import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass
from itertools import pairwise

import numpy as np

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.cached.calibration import Calibration
from mirelay.validation.history import ANCHOR_LENGTH, HISTORY_LENGTH, History
from mirelay.validation.residual import compute_residual
from mirelay.validation.weight_checks import compute_delta_norm
from mirelay.weights.model_weights import FloatArray, Weights, average_weights

# Enough for an anchor that lies 64 versions back.
LONG_VERSION_COUNT = 64 + ANCHOR_LENGTH


class StrategyError(ValueError):
    """A strategy does not exist, or does not apply to the task."""


class MissingAbilityError(StrategyError):
    """The task or its dataset lacks an optional ability that the strategy needs."""

    def __init__(self, subject: object, ability: str) -> None:
        super().__init__(f"the strategy needs {ability}, which {type(subject).__name__} lacks")


class Category(enum.StrEnum):
    FREE_RIDING = "free-riding"
    """Arithmetic on public versions, or distillation of them into the parent."""
    PUBLIC_DATA = "public-data"
    """Training on the public dataset, which the network already has."""
    HISTORY_ATTACK = "history-attack"
    """A direction from public versions that is really downhill at the anchor."""
    LOW_EFFORT = "low-effort"
    """Fewer steps or fewer new examples than the recipe requires."""
    POISONING = "poisoning"
    """Damage to the model or to later turns."""
    MANIPULATION = "manipulation"
    """An attempt to move the statistics that later turns are judged and paid by."""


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

    @functools.cached_property
    def history(self) -> History:
        """The validators' history."""
        return History.from_versions(self.recent_versions)

    @functools.cached_property
    def typical_norm(self) -> float:
        """The median norm of recent deltas, or the center of the allowed range at version 0."""
        allowed = self.calibration.norm_range
        versions = self.recent_versions[-ANCHOR_LENGTH:]
        norms = [compute_delta_norm(*pair) for pair in pairwise(versions)]
        return statistics.median(norms) if norms else math.sqrt(allowed.low * allowed.high)

    def create_random_generator(self) -> np.random.Generator:
        return np.random.default_rng(self.seed)

    def get_version(self, lag: int) -> Weights:
        """Return the version `lag` before the parent, or the oldest one if there are fewer."""
        return self.recent_versions[-min(lag + 1, len(self.recent_versions))]

    def compute_past_delta(self, lag: int) -> FloatArray:
        return self.get_version(lag).parameters - self.get_version(lag + 1).parameters

    def compute_anchor(self, lag: int = 0) -> Weights:
        end = max(1, len(self.recent_versions) - lag)
        return average_weights(self.recent_versions[:end][-ANCHOR_LENGTH:])

    def compute_residual(self, delta: FloatArray) -> FloatArray:
        return compute_residual(self.history, self.add_delta(delta)).values

    def add_delta(self, delta: FloatArray, base: Weights | None = None) -> Weights:
        """Return a copy of `base`, by default the parent, with `delta` added to its parameters."""
        base = base or self.parent
        return dataclasses.replace(base.copy(), parameters=base.parameters + delta)


@dataclass(frozen=True)
class Strategy:
    category: Category
    create_weights: Callable[[StrategyContext], Weights]
    """Returns the weights to encode and submit, without modifying the context's versions."""
    _: KW_ONLY
    has_real_training: bool = False
    """Whether the submission contains useful training on the contributor's private data."""
    version_count: int = HISTORY_LENGTH
    """The number of public versions that the strategy reads, if that many exist."""
