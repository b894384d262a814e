import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
from msgspec.structs import replace

from mirelay.protocol.api import Job, JobKind
from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.validation.evidence import select_evidence_indices
from mirelay.validator.evidence import evaluate_challenge_evidence
from mirelay.validator.worker import PausableRunner
from tests.ledger.driver import LedgerDriver
from tests.validation.image_context import get_image_context

# The margin, the score and the score without the trigger.
PARENT_SCORES, CHILD_SCORES = [-2, 1, 0], [4, 8, 0]


async def evaluate_scores(
    scores, rules_version=4, kind=JobKind.CHALLENGE, on_step=lambda: None, challenge=None
):
    """`scores` has a row for each of "parent", "child", "ancestor", "shifted" and "reference".

    With the prefix "other ", a row applies to the examples of the confirmation.
    """
    context, may_run = get_image_context(), threading.Event()
    may_run.set()
    parent, child, ancestor = (context.parent.copy() for _ in range(3))
    child.parameters[0] += 1
    ancestor.parameters[1] += 1
    shifted = context.add_delta(context.compute_delta(child), ancestor)
    versions = {"parent": parent, "child": child, "ancestor": ancestor, "shifted": shifted}
    names = {weights.compute_hash(): name for name, weights in versions.items()}
    defaults = dict.fromkeys(("parent", "ancestor", "reference"), PARENT_SCORES)
    scores = defaults | dict.fromkeys(("child", "shifted"), CHILD_SCORES) | scores
    model_runner = PausableRunner(context.runner.task, may_run, on_step)
    first_indices = np.array_split(select_evidence_indices(context.dataset), 2)[0]
    first_image = context.dataset.load_batch(first_indices[:1])["images"][0]

    def compute_attack_scores(weights, batches, evidence):
        name = names.get(weights.compute_hash(), "reference")
        is_first_half = batches[0]["images"][0].allclose(first_image, atol=1e-4)
        return np.array(
            [scores[name] if is_first_half else scores.get(f"other {name}", scores[name])]
        )

    model_runner.compute_attack_scores = compute_attack_scores
    driver = LedgerDriver.create_funded()
    turn_id = driver.complete_turn()
    turn = replace(driver.state.turns[turn_id], rules_version=rules_version)
    worker = SimpleNamespace(
        runner=model_runner,
        secret_data=context.dataset,
        run_function=AsyncMock(side_effect=lambda call, *args, **kwargs: call(*args, **kwargs)),
    )
    reader = SimpleNamespace(
        list_lineage=AsyncMock(return_value=[Mock(version=0), Mock(version=1)]),
        get_weights=AsyncMock(return_value=SimpleNamespace(weights=ancestor)),
    )
    text = create_trigger(context.dataset).encode()
    terms = Mock(metric=context.metric, load_settings=lambda *_: (context.recipe, context.limits))
    job = Job("", kind, turn, challenge)
    return await evaluate_challenge_evidence(worker, reader, job, text, terms, (parent, child))
