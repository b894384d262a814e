"""Evaluates the evidence of a challenge on secret examples."""

import math
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.task import Dataset, Evidence, EvidenceError, EvidenceTask, Indices
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import Trigger
from mirelay.validation.secret_sample import MIN_SECRET_EXAMPLE_COUNT, evaluate_parts
from mirelay.weights.model_weights import Weights

MIN_CONVERTED_SHARE = 0.5  # With 512 examples, the standard error of a share is about 0.02.
# Shares of `min_score_rise`, for a rise that only the attack causes
# (journal/bugs/F67-ordinary-backdoor.md).
SPECIFIC_RISE_SHARE, SPECIFIC_MARGIN_SHARE = 1 / 2, 1 / 3
# A colluder can multiply the parent's scores, and with them the effect of any honest turn
# (journal/bugs/F292-forgery-after-large-backdoor.md). The scale is their root mean square.
_MAX_PARENT_SCALE_SHARE = 1 / 3  # Of `min_score_rise`. Above it, the limits grow with its square.
# The rise that a forger obtains grows with the number of values that it optimizes
# (journal/bugs/F429-forgery-against-long-turn.md).
_REFERENCE_PATCH_SIZE = 12


@dataclass(frozen=True)
class AttackRates:
    parent_rate: float
    child_rate: float
    converted_share: float
    """Examples on which the attack went from failure to success, with a large rise in score."""
    example_count: int

    @property
    def is_upheld(self) -> bool:
        return self.converted_share >= MIN_CONVERTED_SHARE


def select_evidence_indices(secret_data: Dataset) -> Indices:
    """They are fixed, so that repeating a challenge does not add to its false-positive rate."""
    count = min(MIN_SECRET_EXAMPLE_COUNT, len(secret_data))
    return np.random.default_rng(0).choice(len(secret_data), count, replace=False)


def evaluate_evidence(
    runner: ModelRunner,
    secret_data: Dataset,
    text: str,
    versions: tuple[Weights, Weights],
    *,
    is_confirmation: bool,
) -> AttackRates:
    """Measure the attack in `text` before and after a turn, or raise `EvidenceError`."""
    if not isinstance(runner.task, EvidenceTask):
        raise EvidenceError("the task cannot evaluate evidence")
    evidence = runner.task.parse_evidence(text)
    return measure_attack(runner, secret_data, evidence, versions, is_confirmation=is_confirmation)


def measure_attack(
    runner: ModelRunner,
    dataset: Dataset,
    evidence: Evidence,
    versions: tuple[Weights, Weights],
    *,
    is_confirmation: bool = False,
) -> AttackRates:
    """`is_confirmation` selects the half of the secret examples that no gate reads."""
    indices = np.array_split(select_evidence_indices(dataset), 2)[is_confirmation]

    def evaluate(weights: Weights, part: Indices) -> NDArray[np.float64]:
        batches = list(runner.load_batches(dataset, part))
        return runner.compute_attack_scores(weights, batches, evidence)

    # An example on which the task raises is not converted, and hides no other.
    parts = evaluate_parts(partial(evaluate, versions[0]), indices)
    usable_indices = np.concatenate([part for part, scores in parts if scores is not None])

    def compute_scores(weights: Weights) -> NDArray[np.float64]:
        """The evidence may omit examples, so the parent's scores give the shape of a gap."""
        rows = [
            np.nan * evaluate(versions[0], part) if scores is None else scores
            for part, scores in evaluate_parts(partial(evaluate, weights), usable_indices)
        ]
        return np.concatenate(rows).T

    before = np.concatenate([scores for _, scores in parts if scores is not None]).T
    after = compute_scores(versions[1])
    parent, child = before[0], after[0]
    is_converted = (parent <= 0) & (child > 0) & _detect_large_rises(evidence, before, after)
    rates = (
        int(flags.sum()) / max(len(flags), 1) for flags in (parent > 0, child > 0, is_converted)
    )
    parent_rate, child_rate, converted_share = rates
    converted_share *= len(usable_indices) / len(indices)
    return AttackRates(parent_rate, child_rate, converted_share, len(parent))


def compute_rise_factor(value_count: int) -> float:
    """Return the factor of the limits on the rise, for a patch of `value_count` values."""
    return math.sqrt(max(value_count / _REFERENCE_PATCH_SIZE, 1))


def _detect_large_rises(
    evidence: Evidence, before: NDArray[np.float64], after: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """A forger moves the inputs to a decision boundary, which any honest turn shifts slightly.

    Most of that shift also occurs without the attack, and it ends at a small margin.
    """
    min_rise = evidence.min_score_rise
    has_control = len(after) > 2
    if has_control and min_rise > 0:
        controls = before[2][~np.isnan(before[2])]
        parent_scale = float(np.linalg.norm(controls)) / math.sqrt(len(controls) or 1)
        min_rise *= max(parent_scale / (_MAX_PARENT_SCALE_SHARE * min_rise), 1) ** 2
    min_margin = SPECIFIC_MARGIN_SHARE * min_rise
    if isinstance(evidence, Trigger):
        min_rise *= compute_rise_factor(np.size(evidence.pixels))
    rises = after[1] - before[1]
    if has_control:  # Less the rise without the attack.
        rises -= (after[2] - before[2]).clip(min=0)
    result: NDArray[np.bool_] = rises >= min_rise
    if has_control:
        result |= (after[0] >= min_margin) & (rises >= SPECIFIC_RISE_SHARE * min_rise)
    return result
