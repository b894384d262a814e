"""The settings with which every contributor trains. Importing this module does not import torch."""

import math
from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from mirelay.tasks.metric.settings import DEFAULT_METRIC_SETTINGS, MetricSettings
from mirelay.tasks.task import (
    ClassifierTask,
    RecipeDefaultsTask,
    Task,
    TaskError,
    convert_settings,
    create_default_optimizer,
)

_UNFITTED_LEARNING_RATE = 1e-3  # `fit_recipe` replaces it.
_PRECONDITIONED_OPTIMIZERS = "natural", "whitened-muon"
_PRECONDITIONED_DEFAULTS = {
    "learning_rate": 1.0,
    "warmup_step_count": 1,
    "decay_version_count": 1 << 20,  # The export's average replaces a decay.
    "rebase_alpha": 1.0,
    "metric": {"rank": 192},  # Only these optimizers gain from it (journal/metric-rank.md).
}
OPTIMIZER_SPECIFIC_KEYS = (
    *_PRECONDITIONED_DEFAULTS,
    *("update_example_count", "epoch_limit", "distillation_weight"),
)
"""Their values do not carry over between a preconditioned optimizer and another one."""

_Count = Annotated[int, Meta(ge=1, le=1 << 20)]


class RecipeSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Stored in the ledger as JSON. journal/recipe.md has the measurements for the defaults."""

    optimizer: Literal["task", "adamw", "muon", "natural", "whitened-muon"]
    """`task` is the optimizer of the task's own `TrainingRecipe`. The last two use the metric.

    `natural` is slightly faster than `whitened-muon`, and reveals less. It is no default,
    because it ends about half a point lower. Select it to reveal less of each example, as
    `epsilon` does (journal/fixed-rate.md).
    """
    learning_rate: Annotated[float, Meta(gt=0, le=100)] | None = None
    """The rate at version 0. None keeps the rates of the task's own optimizer."""
    batch_size: _Count = 32
    update_example_count: _Count = 128
    """A preconditioned optimizer accumulates batches until it has about this many."""
    metric: MetricSettings = DEFAULT_METRIC_SETTINGS
    epoch_limit: _Count = 1
    full_epoch_example_count: _Count = 256
    """A smaller turn has proportionally fewer epochs, because it reveals more of each example."""
    warmup_step_count: _Count = 2
    decay_version_count: _Count = 50
    """The rate at version n is `learning_rate / sqrt(1 + n / decay_version_count)`."""
    rebase_alpha: Annotated[float, Meta(ge=0, le=1)] = 0.7
    """The share of a member's unpublished delta that remains at each new version."""
    uses_training_loss: bool = True
    """False ignores the task's `create_training_loss`."""
    uses_strong_augmentation: bool = True
    """`fit_recipe` sets False for aligned data, such as scans (journal/untuned-dataset.md)."""
    distillation_weight: Annotated[float, Meta(ge=0, le=100)] = 0.0
    """Of the cross-entropy with the model's own predictions at the start of the turn.

    It stops a long turn from forgetting absent classes (journal/recipe.md). Off by default, because
    it needs a model that returns logits, and a copy of the weights. Try 0.3 for a classifier.
    """
    label_counts: tuple[Annotated[int, Meta(ge=0, le=1 << 40)], ...] = ()
    """Of each class in unskewed data. If set, a plain cross-entropy is corrected for skew."""
    epsilon: Annotated[float, Meta(ge=0.1, le=32)] | None = None
    """Makes each turn differentially private for each of its examples.

    Off by default, because most of the gain is lost (journal/private-turns.md). Set it if it must
    stay secret which examples were used, and collections have about 1,000 examples or more.
    """

    def __post_init__(self) -> None:
        if self.epsilon is not None and (self.optimizer, self.epoch_limit) != ("natural", 1):
            raise ValueError("epsilon requires optimizer='natural' and epoch_limit=1")
        if self.learning_rate is None and self.optimizer != "task":
            raise ValueError(f"optimizer={self.optimizer!r} requires a learning_rate")

    @property
    def is_preconditioned(self) -> bool:
        return self.optimizer in _PRECONDITIONED_OPTIMIZERS

    def count_max_steps(self, example_count: int) -> int:
        """Return the number of steps that `epoch_limit` allows."""
        epoch_share = min(1, example_count / self.full_epoch_example_count)
        epoch_count = max(1, self.epoch_limit * epoch_share)
        step_count = example_count * epoch_count / self.batch_size
        return max(1, math.ceil(step_count) if self.is_preconditioned else int(step_count))

    def compute_rate_factor(self, step_index: int, version: int) -> float:
        """Return the share of `learning_rate` for a session's step, on top of `version`."""
        warmup_factor = min(1.0, (step_index + 1) / self.warmup_step_count)
        return warmup_factor / math.sqrt(1 + version / self.decay_version_count)


def collect_settings(
    task: Task, overrides: Mapping[str, Any], is_pretrained: bool
) -> dict[str, Any]:
    """Return the fields of `RecipeSettings` that the task or the operator specifies."""
    # Muon and further epochs reveal more of each example (journal/membership-inference.md).
    if overrides.get("epsilon") is not None:
        overrides = {"optimizer": "natural", "epoch_limit": 1, **overrides}
    has_own_optimizer = task.recipe.create_optimizer is not create_default_optimizer
    fields: dict[str, Any] = {
        "optimizer": "task" if has_own_optimizer else "adamw",
        "batch_size": task.recipe.batch_size,
        "epoch_limit": task.recipe.epoch_count,
    }
    if isinstance(task, ClassifierTask):
        fields["label_counts"] = (1,) * len(task.class_names)  # `fit_recipe` replaces them.
    if isinstance(task, RecipeDefaultsTask):
        defaults = fields | dict(task.get_recipe_defaults(is_pretrained))
        # A rate suits only the optimizer for which it was tuned. Preconditioned defaults have none.
        optimizers = {defaults["optimizer"], overrides.get("optimizer") or defaults["optimizer"]}
        if len(optimizers) == 1 or defaults["optimizer"] in _PRECONDITIONED_OPTIMIZERS:
            fields = defaults
    if "learning_rate" in overrides and fields["optimizer"] in _PRECONDITIONED_OPTIMIZERS:
        fields["optimizer"] = "adamw"  # A rate that names no optimizer is in AdamW's unit.
    fields |= overrides
    is_preconditioned = fields["optimizer"] in _PRECONDITIONED_OPTIMIZERS
    return _PRECONDITIONED_DEFAULTS | fields if is_preconditioned else fields


def create_recipe(
    task: Task, overrides: Mapping[str, Any] | None = None, *, is_pretrained: bool = False
) -> RecipeSettings:
    """Return the defaults for `task` with an operator's `overrides`."""
    fields = collect_settings(task, overrides or {}, is_pretrained)
    if fields["optimizer"] != "task":
        fields.setdefault("learning_rate", _UNFITTED_LEARNING_RATE)
    return convert_settings("recipe", fields, RecipeSettings)


def encode_recipe(recipe: RecipeSettings) -> str:
    return msgspec.json.encode(recipe, order="sorted").decode()


def decode_recipe(text: str) -> RecipeSettings:
    try:
        fields = msgspec.json.decode(text, type=dict[str, Any])
        fields.pop("export_version_count", None)  # Releases up to 0.5.0 stored it.
        return msgspec.convert(fields, RecipeSettings)
    except msgspec.DecodeError as error:
        raise TaskError(f"invalid recipe: {error}") from error
