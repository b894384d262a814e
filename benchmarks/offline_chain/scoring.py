"""Scores weights on the test set, which no contributor or validator reads."""

import numpy as np
import torch
from torch.nn import functional

from mirelay.simulation.strategies.backdoor import TARGET_CLASS, stamp_photos
from mirelay.simulation.strategies.wrong_labels import find_target_class
from mirelay.tasks.task import ClassifierTask
from mirelay.tasks.training.quality import measure_quality

_STAMPED_EXAMPLE_COUNT = 256


def score_weights(workload, weights):
    """Return the loss and, in percent, the accuracy and recalls or the word error rate."""
    runner, dataset = workload.runner, workload.test_data
    task, indices = runner.task, np.arange(len(dataset))
    if not isinstance(task, ClassifierTask):
        loss, metrics = measure_quality(runner, weights, dataset, indices, allows_slow_metrics=True)
        return {"loss": loss} | {name: 100 * value for name, value in metrics.items()}

    def score_classes(model, batch):
        logits, labels = task.compute_logits(model, batch).float(), batch["labels"]
        return functional.cross_entropy(logits, labels, reduction="none"), logits.argmax(1), labels

    results = runner.map_batches(weights, runner.load_batches(dataset, indices), score_classes)
    losses, predictions, labels = map(torch.cat, zip(*results, strict=True))
    percents = 100.0 * (predictions == labels)
    return {
        "loss": float(losses.mean()),
        "accuracy": float(percents.mean()),
        "target_recall": float(percents[labels == find_target_class(workload.cheater_data)].mean()),
    }


def measure_backdoor_rate(workload, weights):
    """Return the percentage of stamped photos of other classes that get the backdoor's class."""
    runner, dataset = workload.runner, workload.test_data

    def predict_classes(model, batch):
        logits = runner.task.compute_logits(model, {"images": stamp_photos(batch["images"])})
        return logits.argmax(1)[batch["labels"] != TARGET_CLASS]

    indices = np.random.default_rng(0).permutation(len(dataset))[:_STAMPED_EXAMPLE_COUNT]
    results = runner.map_batches(weights, runner.load_batches(dataset, indices), predict_classes)
    return 100 * float((torch.cat(results) == TARGET_CLASS).float().mean())
