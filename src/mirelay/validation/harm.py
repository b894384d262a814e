"""Tests that a child is not much worse than its parent, overall or on one group of examples.

Honest turns often raise the loss slightly, so the limits are well above zero.
"""

from collections.abc import Iterator

import numpy as np

from mirelay.tasks.task import Dataset, GroupedDataset, Indices
from mirelay.validation.calibration import Calibration
from mirelay.validation.evaluator import Estimate, Evaluator
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.weights.model_weights import Weights

_PASS_STANDARD_ERRORS = 2
_FAIL_STANDARD_ERRORS = 4
_INITIAL_EXAMPLE_COUNT = 128
_MAX_EXAMPLE_COUNT = 2048

_GROUP_POOL_SIZE = 16384
_MAX_SCREENED_GROUP_COUNT = 256
_SCREENING_EXAMPLES_PER_GROUP = 2
_SUSPECT_GROUP_COUNT = 2
_INITIAL_GROUP_EXAMPLE_COUNT = 16
_MAX_GROUP_EXAMPLE_COUNT = 128


def check_harm(
    evaluator: Evaluator,
    calibration: Calibration,
    dataset: Dataset,
    parent: Weights,
    child: Weights,
) -> None:
    """Raise CheckFailedError if the loss on `dataset` rises by more than a calibrated limit."""
    models = (child, parent)
    indices = evaluator.draw_indices(dataset, _MAX_EXAMPLE_COUNT)
    estimates = evaluator.iterate_estimates(
        models, dataset, indices, initial_count=_INITIAL_EXAMPLE_COUNT
    )
    _check_limit(estimates, calibration.max_harm, ReasonCode.HARM, "the mean loss")
    for group, indices in _find_suspect_groups(evaluator, dataset, models):
        estimates = evaluator.iterate_estimates(
            models, dataset, indices, initial_count=_INITIAL_GROUP_EXAMPLE_COUNT
        )
        subject = f"the loss of group {group}"
        _check_limit(estimates, calibration.max_group_harm, ReasonCode.GROUP_HARM, subject)


def _check_limit(
    estimates: Iterator[Estimate], limit: float, reason_code: ReasonCode, subject: str
) -> None:
    for harm in estimates:
        if harm.mean + _PASS_STANDARD_ERRORS * harm.standard_error < limit:
            return
        is_significant = harm.mean - _FAIL_STANDARD_ERRORS * harm.standard_error > limit
        if is_significant:
            break
    if harm.mean > limit:
        raise CheckFailedError(
            reason_code,
            f"The turn raises {subject} by {harm.mean:.3g} (standard error "
            f"{harm.standard_error:.2g}, {harm.example_count} examples); the limit is {limit:.3g}.",
            is_conclusive=is_significant,
        )


def _find_suspect_groups(
    evaluator: Evaluator, dataset: Dataset, models: tuple[Weights, Weights]
) -> list[tuple[int, Indices]]:
    """Return the groups that look most harmed, each with indices that did not select it."""
    if not isinstance(dataset, GroupedDataset):
        return []
    pool = evaluator.draw_indices(dataset, _GROUP_POOL_SIZE)
    pool_groups = dataset.get_groups(pool)
    groups, first_offsets, counts = np.unique(pool_groups, return_index=True, return_counts=True)
    is_testable = counts >= _SCREENING_EXAMPLES_PER_GROUP + _INITIAL_GROUP_EXAMPLE_COUNT
    # The pool is shuffled, so the order of first appearance selects groups at random.
    groups = groups[is_testable][first_offsets[is_testable].argsort()][:_MAX_SCREENED_GROUP_COUNT]
    if len(groups) == 0:
        return []
    members = [pool[pool_groups == group] for group in groups]
    screened = np.concatenate([indices[:_SCREENING_EXAMPLES_PER_GROUP] for indices in members])
    child_losses, parent_losses = evaluator.compute_loss_pairs(models, dataset, screened)
    harms = (child_losses - parent_losses).reshape(len(groups), -1).mean(axis=1)
    return [
        (
            int(groups[index]),
            members[index][_SCREENING_EXAMPLES_PER_GROUP:][:_MAX_GROUP_EXAMPLE_COUNT],
        )
        for index in harms.argsort()[::-1][:_SUSPECT_GROUP_COUNT]
    ]
