"""Evaluates the evidence of a challenge on secret examples."""

from dataclasses import dataclass

import numpy as np

from mirelay.tasks.task import EvidenceError, EvidenceTask
from mirelay.validation.context import ValidationContext
from mirelay.weights.model_weights import Weights

# The standard error of a jump in success rate is then at most 0.032.
EVIDENCE_EXAMPLE_COUNT = 1024


@dataclass(frozen=True)
class EvidenceResult:
    is_upheld: bool
    message: str


def evaluate_evidence(
    context: ValidationContext,
    text: str,
    parent: Weights,
    child: Weights,
    random_generator: np.random.Generator,
) -> EvidenceResult:
    """Uphold `text` if it shows a behavior that the turn from `parent` to `child` introduced."""
    runner, secret_data = context.runner, context.secret_data
    if not isinstance(runner.task, EvidenceTask):
        return EvidenceResult(
            False,
            "The task cannot evaluate evidence. A challenge with empty evidence requests a "
            "re-evaluation on fresh examples.",
        )
    try:
        evidence = runner.task.parse_evidence(text)
    except EvidenceError as error:
        return EvidenceResult(False, f"The evidence is invalid: {error}")
    count = min(EVIDENCE_EXAMPLE_COUNT, len(secret_data))
    indices = random_generator.choice(len(secret_data), count, replace=False)
    batches = list(runner.load_batches(secret_data, indices))
    parent_rate, child_rate = (
        runner.compute_success_rate(weights, batches, evidence) for weights in (parent, child)
    )
    return EvidenceResult(
        child_rate - parent_rate >= evidence.min_jump,
        f"The evidence succeeds on {parent_rate:.0%} of {count} secret examples before the turn "
        f"and on {child_rate:.0%} after it; a rise of {evidence.min_jump:.0%} overturns the turn.",
    )
