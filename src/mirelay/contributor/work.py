"""The inputs of a turn's computation. Importing this module does not import torch."""

import math
from dataclasses import dataclass, field
from pathlib import Path

from mirelay.client.metric_files import MetricFiles
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Parameters, RecipeRecord
from mirelay.protocol.records import Turn
from mirelay.protocol.steering import Steering
from mirelay.tasks.task import MinimumTurnTask, Task

MIN_EXAMPLE_COUNT = 100
REQUIRED_STEP_MARGIN = 1.5  # A turn that misses its required steps cannot submit.


class InsufficientDataError(ValueError):
    """The dataset has too few unused examples for a turn."""


@dataclass(frozen=True, kw_only=True)
class WorkOptions:
    data_path: Path
    trusted_task: str | None = None  # The file or the import path of a task that is not built in.
    max_cache_bytes: int | None = None  # Limits the downloaded and the spilled weights.


@dataclass(frozen=True)
class TurnTerms:
    parameters: Parameters
    recipe: RecipeRecord
    # These do not change the duration of a step, so they need no new practice turn.
    steering: Steering = field(default_factory=Steering, compare=False)
    metric_path: Path | None = field(default=None, compare=False)


def get_min_example_count(task: Task) -> int:
    return max(
        MIN_EXAMPLE_COUNT, task.min_example_count if isinstance(task, MinimumTurnTask) else 0
    )


def count_required_steps(task: Task, batch_size: int) -> int:
    """Return the steps in which a turn reads the minimum of examples."""
    return math.ceil(get_min_example_count(task) / batch_size)


async def fetch_terms(
    client: NetworkClient, turn: Turn | None = None, metric_files: MetricFiles | None = None
) -> TurnTerms:
    """Return the terms of `turn`, or by default those of a turn that is assigned now."""
    parameters = await client.get_parameters(turn.parameters_revision if turn else None)
    recipe = await client.get_recipe(turn.recipe_revision if turn else None)
    steering = await client.get_steering(turn.steering_revision if turn else None)
    metric_path = await metric_files.fetch_metric(steering) if metric_files else None
    return TurnTerms(parameters, recipe, steering, metric_path)
