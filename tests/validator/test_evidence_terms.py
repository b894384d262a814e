"""Evidence that does not meet the limits on both halves of the examples costs its bond."""

from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.protocol.api import JobKind
from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validator.evidence import judge_evidence
from tests.support.known_bugs import expect_failure
from tests.validation.image_context import get_image_context

# The margin, the score and the score without the trigger.
PARENT_SCORES, CHILD_SCORES = [-2, 1, 0], [4, 8, 0]


def judge_scores(monkeypatch, child_scores, kind=JobKind.CHALLENGE):
    """`child_scores` has a row for the first test's examples, and one for the confirmation's."""
    context = get_image_context()
    first_indices = np.array_split(select_evidence_indices(context.dataset), 2)[0]
    first_image = context.dataset.load_batch(first_indices[:1])["images"][0]

    def compute_attack_scores(weights, batches, evidence):
        is_first_half = batches[0]["images"][0].allclose(first_image, atol=1e-4)
        is_parent = weights is context.parent
        return np.array([PARENT_SCORES if is_parent else child_scores[not is_first_half]])

    monkeypatch.setattr(context.runner, "compute_attack_scores", compute_attack_scores)
    worker = SimpleNamespace(runner=context.runner, secret_data=context.dataset)
    text = create_trigger(context.dataset).encode()
    return judge_evidence(worker, kind, text, (context.parent, context.parent.copy()))


@pytest.mark.parametrize(
    ("child_scores", "expected"),
    [
        ([CHILD_SCORES, CHILD_SCORES], [True, True]),
        ([PARENT_SCORES, CHILD_SCORES], [False, True]),
        ([CHILD_SCORES, PARENT_SCORES], [False, False]),
    ],
)
def test_first_test_supports_only_what_a_confirmation_upholds(monkeypatch, child_scores, expected):
    kinds = JobKind.CHALLENGE, JobKind.CONFIRMATION
    assert [judge_scores(monkeypatch, child_scores, kind)[0] for kind in kinds] == expected


@expect_failure("U13: a trigger with a margin below 3 is dismissed like a false one")
def test_challenger_whose_trigger_converts_every_example_keeps_the_bond(monkeypatch):
    is_supported, finding = judge_scores(monkeypatch, [[2, 8, 0]] * 2)
    if (finding.values["parent_percent"], finding.values["child_percent"]) != (0, 100):
        pytest.fail(f"the trigger does not work: {finding}")
    assert is_supported
