"""Everything in a genesis record that needs torch. Importing this module does not import it."""

from dataclasses import dataclass

from mirelay.operator.genesis.estimates import TrainingSummary
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.model_weights import Weights


@dataclass(frozen=True)
class InitialModel:
    """Several networks can share one."""

    weights: Weights
    recipe: RecipeSettings
    limits: GateLimits
    secret_data_hash: str
    source_hash: str | None = None
    training: TrainingSummary | None = None
    minimum_turn_ms: int = 0  # Of the steps for the task's `min_example_count`.
    metric_blob: bytes | None = None  # Without one, the metric is Euclidean.
    step_ms: int = 0  # Of one training step on the operator's machine.
