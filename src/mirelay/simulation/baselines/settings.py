"""The `reference` and `pooled` tables of a scenario."""

from typing import Annotated, Any

import msgspec
from msgspec import Meta

from mirelay.protocol.types import Message, Positive
from mirelay.tasks.task import Task
from mirelay.tasks.training.recipe import RecipeSettings, create_recipe

ThreadCount = Annotated[int, Meta(ge=1, le=256)]


class ReferenceSettings(Message, frozen=True, kw_only=True):
    """The ideal relay. None selects the scenario's own value."""

    task_options: dict[str, Any] = msgspec.field(default_factory=dict)  # Override `task.options`.
    step_count: Positive | None = None
    turn_count: Positive | None = None
    turn_seconds: Annotated[float, Meta(ge=0.01, le=1e9)] | None = None
    scoring_thread_count: ThreadCount | None = None  # Scoring is between turns, and not timed.


class PooledSettings(Message, frozen=True, kw_only=True):
    """One learning rate schedule on the operator's training set and the shuffled collections."""

    recipe: dict[str, Any] = msgspec.field(default_factory=dict)  # Override the task's defaults.
    step_count: Positive
    thread_count: ThreadCount | None = None  # Default: the scenario's.

    def resolve_recipe(self, task: Task) -> RecipeSettings:
        """Shuffled batches need no correction for skew, and no distillation from version 0."""
        return create_recipe(task, {"label_counts": (), "distillation_weight": 0} | self.recipe)
