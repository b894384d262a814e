"""Tests that a child is not much worse than its parent, overall or on one group of examples.

Honest turns often raise the loss slightly, so the limits are well above zero.
"""

import itertools
from collections.abc import Iterable

import numpy as np

from mirelay.tasks.task import Dataset, GroupedDataset, Indices
from mirelay.validation.calibration import Calibration
from mirelay.validation.evaluator import Estimate, Evaluator, create_estimate
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.weights.model_weights import Weights

_PASS_STANDARD_ERRORS = 2
_FAIL_STANDARD_ERRORS = 4
_INITIAL_EXAMPLE_COUNT = 128
_MAX_EXAMPLE_COUNT = 2048

_POOL_SIZE = 16384
_MAX_SCREENED_GROUP_COUNT = 256
_SCREENING_EXAMPLES_PER_GROUP = 2
_SUSPECT_GROUP_COUNT = 2
_SUSPECT_LIMIT_SHARE = 0.5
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
    pool = evaluator.draw_indices(dataset, _POOL_SIZE)
    groups = _list_group_offsets(dataset, pool)
    # The first sample also screens the groups, so it is extended for those that it lacks.
    initial_count = min(_INITIAL_EXAMPLE_COUNT, len(pool))
    screened = np.unique(
        np.concatenate(
            [
                np.arange(initial_count),
                *(offsets[:_SCREENING_EXAMPLES_PER_GROUP] for offsets in groups.values()),
            ]
        )
    )
    loss_pairs = evaluator.compute_loss_pairs(models, dataset, pool[screened])
    later_estimates = evaluator.iterate_estimates(
        models, dataset, pool[initial_count:][:_MAX_EXAMPLE_COUNT], initial_count=initial_count
    )
    estimates = itertools.chain([create_estimate(loss_pairs[:, :initial_count])], later_estimates)
    _check_limit(estimates, calibration.max_harm, ReasonCode.HARM, "the mean loss")

    harms = np.full(len(pool), np.nan)
    harms[screened] = loss_pairs[0, :, 0] - loss_pairs[1, :, 0]
    group_harms = {group: np.nanmean(harms[offsets]) for group, offsets in groups.items()}
    for group in sorted(groups, key=lambda group: -group_harms[group])[:_SUSPECT_GROUP_COUNT]:
        if group_harms[group] < _SUSPECT_LIMIT_SHARE * calibration.max_group_harm:
            break
        # The examples that selected the group would bias its test.
        indices = pool[np.setdiff1d(groups[group], screened)[:_MAX_GROUP_EXAMPLE_COUNT]]
        group_estimates = evaluator.iterate_estimates(
            models, dataset, indices, initial_count=_INITIAL_GROUP_EXAMPLE_COUNT
        )
        subject = f"the loss of group {group}"
        _check_limit(group_estimates, calibration.max_group_harm, ReasonCode.GROUP_HARM, subject)


def _check_limit(
    estimates: Iterable[Estimate], limit: float, reason_code: ReasonCode, subject: str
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
            f"The turn raises {subject} by {harm.mean:.2g} (standard error "
            f"{harm.standard_error:.1g}, {harm.example_count} examples); the limit is {limit:.2g}.",
            is_conclusive=is_significant,
        )


def _list_group_offsets(dataset: Dataset, pool: Indices) -> dict[int, Indices]:
    """Return the ascending offsets in `pool` of each group that is large enough to test."""
    if not isinstance(dataset, GroupedDataset):
        return {}
    pool_groups = dataset.get_groups(pool)
    groups, counts = np.unique(pool_groups[_INITIAL_EXAMPLE_COUNT:], return_counts=True)
    groups = groups[counts >= _SCREENING_EXAMPLES_PER_GROUP + _INITIAL_GROUP_EXAMPLE_COUNT]
    offsets = [np.flatnonzero(pool_groups == group) for group in groups]
    # The pool is shuffled, so the order of first appearance selects groups at random.
    items = sorted(zip(groups.tolist(), offsets, strict=True), key=lambda item: item[1][0])
    return dict(items[:_MAX_SCREENED_GROUP_COUNT])
