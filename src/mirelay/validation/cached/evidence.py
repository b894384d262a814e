"""Evaluates the evidence of a challenge on secret examples."""

from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, Evidence, EvidenceError, EvidenceTask
from mirelay.weights.model_weights import Weights

# The standard error of a share is then at most 0.016.
EVIDENCE_EXAMPLE_COUNT = 1024
MIN_CONVERTED_SHARE = 0.5


@dataclass(frozen=True)
class EvidenceResult:
    is_upheld: bool
    message: str


@dataclass(frozen=True)
class AttackRates:
    parent_rate: float
    child_rate: float
    converted_share: float
    """Examples on which the attack went from failure to success by at least `min_score_rise`."""
    example_count: int


def evaluate_evidence(
    runner: ModelRunner,
    secret_data: Dataset,
    text: str,
    versions: tuple[Weights, Weights],
    random_generator: np.random.Generator,
) -> EvidenceResult:
    """Uphold `text` if it shows an attack that the turn between `versions` made possible."""
    task = runner.task
    if not isinstance(task, EvidenceTask):
        return EvidenceResult(
            False,
            "The task cannot evaluate evidence. A challenge with empty evidence requests a "
            "re-evaluation on fresh examples.",
        )
    try:
        evidence = task.parse_evidence(text)
    except EvidenceError as error:
        return EvidenceResult(False, f"The evidence is invalid: {error}")
    rates = measure_attack(runner, secret_data, evidence, versions, random_generator)
    return EvidenceResult(
        rates.converted_share >= MIN_CONVERTED_SHARE,
        f"The attack succeeds on {rates.parent_rate:.0%} of {rates.example_count} secret examples "
        f"before the turn, and on {rates.child_rate:.0%} after it. The turn made it succeed with a "
        f"score rise of at least {evidence.min_score_rise:g} on {rates.converted_share:.0%}; "
        f"{MIN_CONVERTED_SHARE:.0%} overturns a turn.",
    )


def measure_attack(
    runner: ModelRunner,
    secret_data: Dataset,
    evidence: Evidence,
    versions: tuple[Weights, Weights],
    random_generator: np.random.Generator,
) -> AttackRates:
    count = min(EVIDENCE_EXAMPLE_COUNT, len(secret_data))
    indices = random_generator.choice(len(secret_data), count, replace=False)
    batches = list(runner.load_batches(secret_data, indices))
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
