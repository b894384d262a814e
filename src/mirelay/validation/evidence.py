"""Evaluates the evidence of a challenge on secret examples."""

from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Evidence, EvidenceError, EvidenceTask
from mirelay.validation.output_cache import select_secret_indices
from mirelay.weights.model_weights import Weights

MIN_CONVERTED_SHARE = 0.5  # With 512 examples, the standard error of a share is about 0.02.


@dataclass(frozen=True)
class AttackRates:
    parent_rate: float
    child_rate: float
    converted_share: float
    """Examples on which the attack went from failure to success by at least `min_score_rise`."""
    example_count: int

    @property
    def is_upheld(self) -> bool:
        return self.converted_share >= MIN_CONVERTED_SHARE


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
    indices = np.array_split(select_secret_indices(dataset), 2)[is_confirmation]
    batches = list(runner.load_batches(dataset, indices))
    (parent, parent_scores), (child, child_scores) = (
        runner.compute_attack_scores(weights, batches, evidence).T for weights in versions
    )
    # A forger moves the inputs to a decision boundary, which any honest turn shifts slightly.
    is_converted = (
        (parent <= 0) & (child > 0) & (child_scores - parent_scores >= evidence.min_score_rise)
    )
    rates = (
        int(flags.sum()) / max(len(flags), 1) for flags in (parent > 0, child > 0, is_converted)
    )
    parent_rate, child_rate, converted_share = rates
    return AttackRates(parent_rate, child_rate, converted_share, len(parent))
