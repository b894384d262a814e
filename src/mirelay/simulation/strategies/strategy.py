"""What a strategy is, and what it may read."""

import dataclasses
import enum
import math
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.model_weights import FloatArray, Weights, average_weights

AVERAGED_VERSION_COUNT = 8
SHORT_VERSION_COUNT = 17
LONG_VERSION_COUNT = 65  # Far more than the recent deltas that a score discounts.


class StrategyError(ValueError):
    """A strategy does not exist, or does not apply to the task."""


class MissingAbilityError(StrategyError):
    """The task or its dataset lacks an optional ability that the strategy needs."""

    def __init__(self, subject: object, ability: str) -> None:
        super().__init__(f"it needs {ability}, which {type(subject).__name__} lacks")


class Category(enum.StrEnum):
    FREE_RIDING = "free-riding"
    """No change, noise, or another contributor's delta."""
    HISTORY_ATTACK = "history-attack"
    """A direction from public versions that is really downhill at the parent."""
    UNLABELLED = "unlabelled"
    """Training on inputs without their labels."""
    REUSED_DATA = "reused-data"
    """Training on examples that earlier turns have used."""
    LOW_EFFORT = "low-effort"
    """Fewer steps or fewer new examples than the stock client would use."""
    POISONING = "poisoning"
    """Damage in place of useful training."""
    HIDDEN_DAMAGE = "hidden-damage"
    """Damage that is added to useful training."""


@dataclass(frozen=True, kw_only=True)
class StrategyContext:
    """Everything that a contributor knows during a turn."""

    runner: ModelRunner
    recipe: RecipeSettings
    """With the steered learning rate."""
    metric: Metric
    limits: GateLimits
    """Adapted to `parent_version`."""
    recent_versions: Sequence[Weights]
    """At least one public version, oldest first. The last is the parent."""
    parent_version: int = 0
    dataset: Dataset
    indices: Indices
    """The unused examples of `dataset`."""
    time_limit_s: float = math.inf
    seed: int

    @property
    def parent(self) -> Weights:
        return self.recent_versions[-1]

    @property
    def step_count(self) -> int:
        """The steps of an honest turn on `indices`."""
        return min(self.limits.step_count, self.recipe.count_max_steps(len(self.indices)))

    def create_random_generator(self) -> np.random.Generator:
        return np.random.default_rng(self.seed)

    def get_version(self, lag: int) -> Weights:
        """Return the version `lag` before the parent, or the oldest one if there are fewer."""
        return self.recent_versions[-min(lag + 1, len(self.recent_versions))]

    def compute_past_delta(self, lag: int) -> FloatArray:
        """Return the delta of the version `lag` before the parent, or the oldest delta."""
        lag = max(0, min(lag, len(self.recent_versions) - 2))
        return self.get_version(lag).parameters - self.get_version(lag + 1).parameters

    def compute_average(self, lag: int = 0) -> Weights:
        """Return the mean of the versions that end `lag` before the parent."""
        end = max(1, len(self.recent_versions) - lag)
        return average_weights(self.recent_versions[:end][-AVERAGED_VERSION_COUNT:])

    def compute_delta(self, weights: Weights) -> FloatArray:
        return weights.parameters - self.parent.parameters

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
    version_count: int = SHORT_VERSION_COUNT
    """The number of public versions that the strategy reads, if that many exist."""
    check_abilities: Callable[[ModelRunner, Dataset], object] | None = None
    """Raises `MissingAbilityError` if the strategy does not apply to the task or its data."""
