"""Checks that a network starts from the operator's model (journal/bugs/U22-other-model.md)."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
from torch import Tensor

from mirelay.tasks.task import ClassifierTask, Dataset, Indices, TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_COMPARED_EXAMPLE_COUNT = 8
_RELATIVE_TOLERANCE = 1e-4  # Of the largest output. Both models run in float32.
_MIN_PREDICTION_COUNT, _PREDICTION_COUNT_PER_CLASS = 256, 8
_MIN_TEST_COUNT = 32


def reject_adapter(directory: Path) -> None:
    """Its base model is unpinned or, if it is in `directory`, may already contain the adapter."""
    if (directory / "adapter_config.json").exists():
        raise TaskError(
            f"{directory} contains a peft adapter. To start from the adapted model, save the "
            "result of `merge_and_unload()` to a new directory. To start without the adapter, "
            "remove its files."
        )


def sample_indices(dataset: Dataset, count: int = _COMPARED_EXAMPLE_COUNT) -> Indices:
    return np.random.default_rng(0).choice(len(dataset), min(count, len(dataset)), replace=False)


def check_equal_outputs(actual: Tensor, expected: Tensor, name: str, cause: str) -> None:
    """`expected` is from the checkpoint `name` in its own library."""
    tolerance = _RELATIVE_TOLERANCE * max(1.0, float(expected.nan_to_num(0, 0, 0).abs().max()))
    if not actual.allclose(expected, rtol=0, atol=tolerance, equal_nan=True):
        raise TaskError(
            f"Version 0 would differ from {name} in its own library: on {len(actual)} examples of "
            f"training_data, their outputs differ by up to {(actual - expected).abs().max():.3g}, "
            f"expected at most {tolerance:.3g}. {cause}"
        )


def check_class_order(
    runner: ModelRunner, task: ClassifierTask, weights: Weights, dataset: Dataset
) -> None:
    """Refuse `weights` that classify `dataset` far better with their outputs in another order.

    One half of a sample selects that order, and the other half tests it.
    """
    names = task.class_names
    count = max(_MIN_PREDICTION_COUNT, _PREDICTION_COUNT_PER_CLASS * len(names))
    if (test_count := len(indices := sample_indices(dataset, count)) // 2) < _MIN_TEST_COUNT:
        return
    results = runner.map_batches(
        weights,
        runner.load_batches(dataset, indices),
        lambda model, batch: torch.stack(
            [task.compute_logits(model, batch).argmax(dim=1), batch["labels"].long()]
        ),
    )
    predictions, labels = torch.cat(results, dim=1).numpy()
    order = _match_labels(predictions[test_count:], labels[test_count:], len(names))
    predictions, labels = predictions[:test_count], labels[:test_count]
    accuracy = np.mean(predictions == labels)
    reordered_accuracy = np.mean(order[predictions] == labels)
    # A constant prediction reaches the share of the largest class.
    baseline = max(accuracy, np.bincount(labels).max() / test_count)
    if reordered_accuracy - baseline > max((1 - baseline) / 2, 1 / np.sqrt(test_count)):
        raise TaskError(
            f"The checkpoint has an accuracy of {accuracy:.0%} on training_data, but of "
            f"{reordered_accuracy:.0%} with class_names={[names[label] for label in order]}. Use "
            "the order that it was trained with. If its output layer is untrained, set it to zero."
        )


def _match_labels(predictions: Sequence[int], labels: Sequence[int], class_count: int) -> Indices:
    """Return a distinct label for each output, by assigning the most frequent pairs first."""
    counts = np.eye(class_count) / 2  # Without evidence, an output keeps its label.
    np.add.at(counts, (predictions, labels), 1)
    order = np.arange(class_count)
    for _ in range(class_count):
        output, label = np.unravel_index(counts.argmax(), counts.shape)
        order[output] = label
        counts[output] = counts[:, label] = -1
    return order
