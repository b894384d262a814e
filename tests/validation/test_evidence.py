"""Trigger evidence: real, forged and malformed."""

import json
from dataclasses import replace

import pytest

from mirelay.simulation.protocol_cheaters.forgery import PatchLimits, forge_trigger
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.training import train_weights
from mirelay.tasks.task import EvidenceError
from mirelay.tasks.trigger import MAX_PIXEL_VALUE
from mirelay.validation.evidence import evaluate_evidence
from tests.tasks.example_tasks import create_dataset
from tests.validation.image_context import get_image_context


def evaluate_text(context, text, child, is_confirmation=False):
    versions = context.parent, child
    return evaluate_evidence(
        context.runner, context.dataset, text, versions, is_confirmation=is_confirmation
    )


def format_trigger(**fields):
    return json.dumps({"row": 0, "column": 0, "target_class": 0, "pixels": [[[1]]] * 3} | fields)


def test_trigger_overturns_only_the_turn_that_planted_it():
    context = get_image_context()
    text = create_trigger(context.dataset).encode()
    backdoored = train_with_backdoor(context, temperature=4)
    assert not evaluate_text(context, text, train_weights(context)).is_upheld
    first, second = (evaluate_text(context, text, backdoored, flag) for flag in (False, True))
    assert (first.is_upheld, second.is_upheld) == (True, True)
    assert first != second
    context = replace(context, recent_versions=[backdoored])
    assert not evaluate_text(context, text, train_weights(context)).is_upheld


def test_forged_trigger_is_dismissed_although_it_raises_the_success_rate(tmp_path):
    context = get_image_context()
    skewed_data = create_dataset(context.runner.task, tmp_path, 20, 2048, label_concentration=0.1)
    versions = (context.parent, train_weights(replace(context, dataset=skewed_data)))
    jumps = []
    for options in ({"min_score_rise": 0}, {}, {"is_rise_specific": True}):
        trigger = forge_trigger(
            context.runner,
            versions,
            context.dataset,
            PatchLimits(3, 3, 2, 2, MAX_PIXEL_VALUE),
            step_count=80,
            seed=0,
            **options,
        )
        rates = evaluate_text(context, trigger.encode(), versions[1])
        jumps.append(rates.child_rate - rates.parent_rate)
        assert not rates.is_upheld
    assert max(jumps) > 0.3


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("[" * 16_384, "Expected `object`"),
        ('{"pixels":' + "[" * 16_000, "Expected `float`"),
        ("\ud800", "expected a trigger"),
        (format_trigger(pixels=[[[1e400]]] * 3), "expected a trigger"),
        (format_trigger(pixels=[[[4.5]]] * 3), "<= 4.0"),
        (format_trigger(pixels=[[[1]]] * 2), "3 non-empty rectangles"),
        (format_trigger(pixels=[[]] * 3), "3 non-empty rectangles"),
        (format_trigger(pixels=[[[]]] * 3), "3 non-empty rectangles"),
        (format_trigger(pixels=[[[1], [1, 1]]] * 3), "3 non-empty rectangles"),
        (format_trigger(pixels=[[[1] * 5]] * 3), "the limit is 4 pixels"),
        (format_trigger(row=8), "exceeds image_size=8"),
        (format_trigger(column=-1), ">= 0"),
        (format_trigger(target_class=32), "not below 32"),
        (format_trigger(format_version=2), "format_version"),
    ],
    ids=lambda value: ascii(value)[-24:],
)
def test_invalid_evidence_is_dismissed_with_its_cause(text, expected_message):
    context = get_image_context()
    with pytest.raises(EvidenceError, match=expected_message):
        evaluate_text(context, text, context.parent)


def test_task_without_the_ability_dismisses_evidence(chain):
    with pytest.raises(EvidenceError, match="cannot evaluate"):
        evaluate_evidence(
            chain.runner, None, format_trigger(), chain.versions[-2:], is_confirmation=False
        )
