"""The protocols that a task implements. Importing this module does not import torch.

`Task` and `Dataset` are required. Each other protocol is an optional ability that enables one
check or one simulation feature, and callers detect it with `isinstance`.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias, TypeVar, runtime_checkable

import msgspec
import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from torch import Generator, Tensor, nn
    from torch.optim import Optimizer

Indices: TypeAlias = NDArray[np.int64]
ExampleIds: TypeAlias = NDArray[np.uint64]
Batch: TypeAlias = Mapping[str, "Tensor"]
BatchMetrics: TypeAlias = tuple["Tensor", Mapping[str, "Tensor"]]
LossFunction: TypeAlias = Callable[["nn.Module", Batch, "Generator"], "Tensor"]

_Options = TypeVar("_Options", bound=msgspec.Struct)


class TaskError(ValueError):
    """A task name, a task option or a dataset is invalid."""


class EvidenceError(ValueError):
    """The evidence of a challenge is malformed, or exceeds a limit of the task."""


def parse_options(
    task_name: str, options: Mapping[str, Any], options_type: type[_Options]
) -> _Options:
    return convert_settings(f"option for task {task_name!r}", options, options_type)


def convert_settings(
    label: str, fields: Mapping[str, Any], settings_type: type[_Options]
) -> _Options:
    try:
        return msgspec.convert(fields, settings_type)
    except msgspec.ValidationError as error:
        names = ", ".join(settings_type.__struct_fields__)
        raise TaskError(f"invalid {label}: {error}; the settings are {names}") from error


def create_default_optimizer(parameters: list[nn.Parameter]) -> Optimizer:
    from torch.optim import AdamW

    return AdamW(parameters)


@dataclass(frozen=True)
class TrainingRecipe:
    """A task's own optimizer, batch size and epoch limit, which `RecipeSettings` starts from.

    Only the ideal relay of a simulation uses `warmup_fraction`: its learning rate rises linearly
    during that share of a turn, and then falls linearly to zero.
    """

    create_optimizer: Callable[[list[nn.Parameter]], Optimizer] = create_default_optimizer
    batch_size: int = 32
    epoch_count: int = 1
    warmup_fraction: float = 0.1
    is_optimizer_per_tensor: bool = False
    """Lets the optimizer run during the backward pass, which saves one copy of the weights.

    Off by default, because it is wrong for an optimizer that relates tensors or counts its calls,
    as one that clips the total gradient norm does. Set it for a large model with SGD or AdamW
    (journal/photo-tasks.md).
    """

    def __post_init__(self) -> None:
        if self.batch_size < 1 or self.epoch_count < 1 or not 0 < self.warmup_fraction < 1:
            raise TaskError(
                f"recipe has batch_size={self.batch_size}, epoch_count={self.epoch_count} and "
                f"warmup_fraction={self.warmup_fraction}; expected positive counts and a "
                "fraction between 0 and 1"
            )


class Dataset(Protocol):
    """Examples with random access. One index always gives the same example."""

    def __len__(self) -> int: ...

    def load_batch(self, indices: Indices) -> Batch: ...

    def compute_fingerprint(self) -> str:
        """Return 64 hexadecimal digits that hash the content, independent of the path."""


@runtime_checkable
class Task(Protocol):
    """A model, its data format, its loss and its training recipe."""

    @property
    def recipe(self) -> TrainingRecipe:
        """`create_task` adds the default to a task that has none."""

    def create_model(self) -> nn.Module:
        """Return a float32 model. Parameters with `requires_grad=False` are frozen."""

    def load_dataset(self, path: Path) -> Dataset: ...

    def compute_losses(self, model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        """Return one loss per example.

        Random masks or noise must come from `generator`, so that two models can be compared on
        identical inputs.
        """


@runtime_checkable
class GroupedDataset(Protocol):
    """A dataset whose examples belong to groups, such as classes. Enables the group harm check."""

    def get_groups(self, indices: Indices) -> Indices:
        """Return the group of each example. This must be much cheaper than a forward pass."""


@runtime_checkable
class SourcedDataset(Protocol):
    """A dataset without groups, by whose sources a simulation can skew the collections."""

    def get_sources(self, indices: Indices) -> Indices:
        """Return a number for the source of each example, such as its directory or document."""


@runtime_checkable
class IdentifiedDataset(Protocol):
    """A dataset whose examples stay recognizable as used when others are added or removed."""

    def get_example_ids(self) -> ExampleIds:
        """Return 64 bits of a hash of each example's content, independent of its index and path."""


@runtime_checkable
class PackingTask(Protocol):
    """A task whose public and secret data may be directories."""

    def pack_dataset(self, source: Path, destination: Path) -> None:
        """Write the examples of `source` to one file that `load_dataset` reads.

        The file may be published, so it must hold nothing but the examples.
        """


@runtime_checkable
class ReplaceableHeadTask(Protocol):
    """A task that can start from the checkpoint of a model with other output layers."""

    @property
    def head_prefix(self) -> str:
        """The common prefix of the tensor names of the output layers."""


@runtime_checkable
class ClassifierTask(Protocol):
    """A task whose loss is the cross-entropy of its logits and `batch["labels"]`."""

    @property
    def class_names(self) -> Sequence[str]:
        """The index of a name is its label."""

    def compute_logits(self, model: nn.Module, batch: Batch) -> Tensor:
        """Return shape (examples, classes)."""


@runtime_checkable
class RecipeDefaultsTask(Protocol):
    """A task that recommends settings of the recipe, which an operator may override."""

    def get_recipe_defaults(self, is_pretrained: bool) -> Mapping[str, Any]:
        """Return fields of `RecipeSettings`. `is_pretrained` means a start from a checkpoint."""


@runtime_checkable
class CheckpointAdaptingTask(Protocol):
    """A task that can start from the checkpoint of a related model, such as for larger images."""

    def adapt_checkpoint_tensor(self, name: str, tensor: Tensor) -> Tensor:
        """Return the tensor in the shape of the task's model, or unchanged if it cannot be."""


@runtime_checkable
class MetricTask(Protocol):
    """A task with measures of quality besides its loss, which simulations report."""

    def compute_metrics(self, model: nn.Module, batch: Batch, generator: Generator) -> BatchMetrics:
        """Return the result of `compute_losses`, and one value per example of each metric."""


@runtime_checkable
class TrainingLossTask(Protocol):
    """A task that trains on a different loss than the one that validators measure."""

    def create_training_loss(self, dataset: Dataset, indices: Indices) -> LossFunction:
        """Return the per-example loss for a turn on the examples at `indices`."""


@runtime_checkable
class AugmentingTask(Protocol):
    """A task whose examples can be varied at random, so that a turn memorizes less of them."""

    def augment_batch(self, batch: Batch, generator: Generator, is_strong: bool) -> Batch:
        """Return a new batch for one training step. Unless `is_strong`, change it only slightly."""


@runtime_checkable
class MinimumTurnTask(Protocol):
    """A task whose turns need more examples than usual, or they would reveal which were used."""

    @property
    def min_example_count(self) -> int: ...


class Evidence(Protocol):
    """An attack that a challenger claims one turn made possible, such as a backdoor's trigger."""

    @property
    def min_score_rise(self) -> float:
        """A rise in an example's score that a forger cannot obtain from an honest turn."""

    def compute_scores(self, model: nn.Module, batch: Batch) -> Tensor:
        """Return a row (margin, score) for each example that the attack applies to.

        The attack succeeds if the margin is positive. The score is the strength of the response.
        An optional third column has the score of the same example without the attack.
        """


@runtime_checkable
class EvidenceTask(Protocol):
    """A task that accepts challenges with evidence."""

    def parse_evidence(self, text: str) -> Evidence:
        """Parse untrusted text, or raise `EvidenceError`.

        Limit the attack's size, or a challenger can optimize one against an honest turn.
        """


@runtime_checkable
class SyntheticTask(Protocol):
    """A task that generates its own data, for simulations without a real dataset."""

    def write_synthetic_dataset(
        self,
        path: Path,
        *,
        seed: int,
        example_count: int,
        label_concentration: float | None = None,
        label_noise: float = 0.0,
        feature_shift: float = 0.0,
    ) -> None:
        """Write a dataset that `load_dataset` can read. Different seeds give different examples.

        `label_concentration` is the Dirichlet parameter of the label distribution, or None for
        uniform labels. `label_noise` is the share of random labels. `feature_shift` is the
        strength of an input distortion that is specific to the dataset.
        """


@runtime_checkable
class LabelFlippingTask(Protocol):
    """A task that can mislabel a dataset, for simulated cheaters."""

    def flip_labels(self, dataset: Dataset) -> Dataset:
        """Return the same examples with every label replaced by a wrong one."""


@runtime_checkable
class LogitScaleTask(Protocol):
    """Without effect. A task that a network of format 1 pins may import it."""

    def compute_scaled_losses(
        self, model: nn.Module, batch: Batch, generator: Generator, logit_scales: Sequence[float]
    ) -> Tensor: ...


@runtime_checkable
class MatchedDataTask(Protocol):
    """Without effect, like `LogitScaleTask`."""

    @property
    def has_matched_data(self) -> bool: ...
