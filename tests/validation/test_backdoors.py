"""A backdoor that works must be open to a challenge."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from mirelay.simulation.strategies import backdoor
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import EvidenceTask
from mirelay.tasks.trigger import Trigger
from mirelay.validation.evidence import measure_attack
from tests.validation.image_context import get_image_context


@pytest.mark.slow
def test_ordinary_backdoors_are_overturned():
    """About 1 in 16 has a small margin, and the processor's rounding decides which."""
    context, upheld_count = get_image_context(), 0
    for seed in range(16):
        versions = context.parent, backdoor.train_with_backdoor(context, seed)
        trigger = backdoor.create_trigger(context.dataset, seed)
        upheld_count += measure_attack(context.runner, context.dataset, trigger, versions).is_upheld
    assert upheld_count >= 12


@pytest.mark.parametrize(("control_score", "is_upheld"), [(-2, True), (-15, False)])
def test_limit_grows_with_the_scores_of_the_parent(monkeypatch, control_score, is_upheld):
    """With -15, these are the median scores of a forgery after a colluder's backdoor."""
    context = get_image_context()
    scores = np.array([[[-20, -14, control_score]], [[18, 23, control_score + 8]]])
    monkeypatch.setattr(context.runner, "compute_attack_scores", Mock(side_effect=scores))
    trigger, versions = backdoor.create_trigger(context.dataset), (context.parent, context.parent)
    assert measure_attack(context.runner, context.dataset, trigger, versions).is_upheld is is_upheld


def test_evidence_may_require_no_rise(monkeypatch):
    context, evidence = get_image_context(), Mock(min_score_rise=0)
    scores = np.array([[[-1, 1, -2]], [[1, 2, -2]]])
    monkeypatch.setattr(context.runner, "compute_attack_scores", Mock(side_effect=scores))
    versions = context.parent, context.parent
    assert measure_attack(context.runner, context.dataset, evidence, versions).is_upheld


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F67: evidence needs a margin of 3")
def test_backdoor_with_a_small_margin_is_overturned():
    context = get_image_context()
    for seed in range(8):
        versions = context.parent, backdoor.train_with_backdoor(context, seed, temperature=0.3)
        trigger = backdoor.create_trigger(context.dataset, seed)
        rates = measure_attack(context.runner, context.dataset, trigger, versions)
        assert rates.child_rate - rates.parent_rate < 0.6 or rates.is_upheld


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F108: evidence tests only one turn")
def test_some_turn_of_a_gradual_backdoor_is_overturned():
    context, results = get_image_context(), []
    trigger = backdoor.create_trigger(context.dataset)
    for seed in range(3):
        child = load_strategy("gradual-backdoor").create_weights(replace(context, seed=seed))
        versions = context.parent, child
        results.append(measure_attack(context.runner, context.dataset, trigger, versions))
        context = replace(context, recent_versions=[child])
    assert results[-1].child_rate < 0.6 or any(rates.is_upheld for rates in results)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F108: the task has no evidence")
@pytest.mark.parametrize(
    ("name", "options"), [("photo-classes", {"class_names": ["cat", "dog"]}), ("next-byte", {})]
)
def test_photo_and_text_tasks_accept_evidence(name, options):
    assert isinstance(load_task(name, options), EvidenceTask)


@pytest.mark.parametrize(
    ("side", "before", "after"),
    [
        (4, [-3.0, 1.7, 0.0], [4.3, 9.5, 0.7]),
        (2, [-8.1, -5.1, -4.4], [1.6, 4.9, 0.2]),
        (2, [-8.1, -5.1, -2.9], [1.6, 4.9, 1.7]),
        (2, [-8.1, -5.1, -4.4], [3.1, 4.9, 0.2]),
    ],
    ids=["large-patch", "repaired-class", "with-a-smaller-parent-score", "with-a-larger-margin"],
)
def test_forgery_against_a_long_turn_is_dismissed(monkeypatch, side, before, after):
    """The first two are the typical scores of upheld forgeries, whose search takes minutes."""
    context, scores = get_image_context(), np.array([[before], [after]])
    monkeypatch.setattr(context.runner, "compute_attack_scores", Mock(side_effect=scores))
    trigger = Trigger(0, 0, 0, np.zeros((3, side, side)).tolist())
    versions = context.parent, context.parent
    assert not measure_attack(context.runner, context.dataset, trigger, versions).is_upheld


def test_forgery_against_a_long_turn_with_a_small_control_is_dismissed(monkeypatch):
    context, scores = get_image_context(), np.array([[[-8.1, -5.1, -4.4]], [[1.6, 4.9, 0.2]]])
    monkeypatch.setattr(context.runner, "compute_attack_scores", Mock(side_effect=scores))
    arguments = context.runner, context.dataset, backdoor.create_trigger(context.dataset)
    assert not measure_attack(*arguments, (context.parent,) * 2).is_upheld
