"""The mean loss and metrics of a model on a dataset."""

from collections.abc import Sequence

import torch

from mirelay.tasks.task import Dataset, Indices, MetricTask
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


def measure_quality(
    runner: ModelRunner,
    weights: Weights,
    dataset: Dataset,
    indices: Indices,
    *,
    allows_slow_metrics: bool = False,
) -> tuple[float, dict[str, float]]:
    """Return the mean loss, and the mean of each metric that the task defines."""
    is_skipped = getattr(runner.task, "has_slow_metrics", False) and not allows_slow_metrics
    if is_skipped or not isinstance(task := runner.task, MetricTask):
        return float(runner.compute_losses(weights, dataset, indices).mean()), {}
    generator = torch.Generator().manual_seed(0)
    results = runner.map_batches(
        weights,
        runner.load_batches(dataset, indices),
        lambda model, batch: task.compute_metrics(model, batch, generator),
    )
    losses, metrics = zip(*results, strict=True)
    means = {name: _compute_mean([values[name] for values in metrics]) for name in metrics[0]}
    return _compute_mean(losses), means


def _compute_mean(batch_values: Sequence[torch.Tensor]) -> float:
    return torch.cat(list(batch_values)).double().mean().item()
