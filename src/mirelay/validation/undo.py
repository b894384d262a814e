"""Subtracts one turn's delta from a later head, and checks the result (journal/undo.md)."""

import dataclasses
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from mirelay.protocol.api import NO_TURN_ID, UndoTerms
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.secret_sample import compute_z_score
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
    ancestor: Weights | None = None,
) -> CheckedInverse | None:
    """Return `head` without a share of `child - parent`, or None to restore `parent` instead.

    A restore discards all later turns for good, so `parent` must be clearly better than both the
    result and `head`. If `parent` is undone itself, buffers return to `ancestor` instead.
    """
    base = select_base(parent, ancestor)
    indices = generator.permutation(len(secret_data))
    percent = terms.max_percent
    if terms.min_percent < percent:
        percents = np.linspace(percent, terms.min_percent, _SHARE_COUNT, dtype=int).tolist()
        candidates = (subtract_delta(head, base, child, item / 100) for item in percents)
        losses = _compare_losses(runner, secret_data, indices[-_SEARCH_EXAMPLE_COUNT:], candidates)
        percent = percents[losses.sum(axis=1).argmin()]
    inverse = encode_inverse(terms, head, base, child, percent)
    if terms.can_restore:
        parent_losses, *other_losses = _compare_losses(
            runner, secret_data, indices[:_CHECK_EXAMPLE_COUNT], (parent, inverse.weights, head)
        )
        if all(_is_clearly_lower(parent_losses, losses) for losses in other_losses):
            return None
    return inverse


def select_base(parent: Weights, ancestor: Weights | None) -> Weights:
    return parent if ancestor is None else dataclasses.replace(parent, buffers=ancestor.buffers)


def encode_inverse(
    terms: UndoTerms, head: Weights, base: Weights, child: Weights, percent: int
) -> CheckedInverse:
    target = subtract_delta(head, base, child, percent / 100)
    arguments = head, terms.head.weights_hash, NO_TURN_ID, target, _BITS_PER_PARAMETER
    return CheckedInverse(percent, *encode_turn(*arguments))


def _compare_losses(
    runner: ModelRunner, secret_data: Dataset, indices: Indices, candidates: Iterable[Weights]
) -> Losses:
    """Return one row for each candidate, without the examples on which no loss is finite.

    Any other non-finite loss counts as twice the largest one, so that a few decide no restore.
    """
    losses = np.stack([runner.compute_losses(item, secret_data, indices) for item in candidates])
    losses = losses[:, np.isfinite(losses).any(axis=0)]
    is_finite = np.isfinite(losses)
    return np.where(is_finite, losses, 2 * np.abs(losses).max(where=is_finite, initial=0))


def _is_clearly_lower(losses: Losses, other_losses: Losses) -> bool:
    if len(increases := other_losses - losses) < 2:
        return False
    return bool(
        compute_z_score(increases) > _MIN_STANDARD_ERROR_COUNT
        and increases.mean() > _MIN_LOSS_SHARE * np.abs(losses).mean()
    )


def subtract_delta(head: Weights, parent: Weights, child: Weights, share: float) -> Weights:
    """Turns replace buffers, so only one that no later turn has replaced returns to `parent`."""
    result = head.copy()
    result.parameters -= np.float32(share) * (child.parameters - parent.parameters)
    for name, buffer in result.buffers.items():
        if np.array_equal(buffer, child.buffers[name]):
            buffer[...] = parent.buffers[name]
    return result
