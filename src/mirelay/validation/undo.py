"""Subtracts one turn's delta from a later head, and checks the result (journal/undo.md)."""

import math
from typing import NamedTuple

import numpy as np

from mirelay.protocol.api import NO_TURN_ID, UndoTerms
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn

_SHARE_COUNT = 5
_SEARCH_EXAMPLE_COUNT = 256
_CHECK_EXAMPLE_COUNT = 512
_BITS_PER_PARAMETER = 8
# A restore discards training, so its loss must be lower by both of these.
_MIN_STANDARD_ERROR_COUNT = 3
_MIN_LOSS_SHARE = 0.05


class CheckedInverse(NamedTuple):
    percent: int
    segments: list[bytes]
    weights: Weights


def create_inverse(
    runner: ModelRunner,
    secret_data: Dataset,
    terms: UndoTerms,
    head: Weights,
    parent: Weights,
    child: Weights,
    generator: np.random.Generator,
) -> CheckedInverse | None:
    """Return `head` without a share of `child - parent`, or None if `parent` is clearly better."""
    indices = generator.permutation(len(secret_data))

    def compute_loss(percent: int) -> float:
        weights = subtract_delta(head, parent, child, percent / 100)
        loss = runner.compute_losses(weights, secret_data, indices[-_SEARCH_EXAMPLE_COUNT:]).mean()
        return float(loss) if np.isfinite(loss) else math.inf

    percent = terms.max_percent
    if terms.min_percent < percent:
        percents = np.linspace(percent, terms.min_percent, _SHARE_COUNT, dtype=int).tolist()
        percent = min(percents, key=compute_loss)
    target = subtract_delta(head, parent, child, percent / 100)
    segments, weights = encode_turn(
        head, terms.head.weights_hash, NO_TURN_ID, target, _BITS_PER_PARAMETER
    )
    losses, parent_losses = (
        runner.compute_losses(item, secret_data, indices[:_CHECK_EXAMPLE_COUNT])
        for item in (weights, parent)
    )
    if not np.isfinite(losses).all():
        return None
    increases = losses - parent_losses
    limit = max(
        _MIN_STANDARD_ERROR_COUNT * increases.std() / math.sqrt(len(increases)),
        _MIN_LOSS_SHARE * np.abs(parent_losses).mean(),
    )
    return None if increases.mean() > limit else CheckedInverse(percent, segments, weights)


def subtract_delta(head: Weights, parent: Weights, child: Weights, share: float) -> Weights:
    """Turns replace buffers, so only one that no later turn has replaced returns to `parent`."""
    result = head.copy()
    result.parameters -= np.float32(share) * (child.parameters - parent.parameters)
    for name, buffer in result.buffers.items():
        if np.array_equal(buffer, child.buffers[name]):
            buffer[...] = parent.buffers[name]
    return result
