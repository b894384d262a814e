"""Steering keeps long turns stable, and survives what it cannot measure (F1761, F1786)."""

import functools
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.steering import Steering
from mirelay.tasks.training.recipe import encode_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.validation import references, steering
from mirelay.validation.public_limits import decode_limits, encode_limits
from mirelay.validation.rate_steering import steer_recipe
from mirelay.validation.turn_settings import load_turn_settings
from tests.support.validation.rate_steering import Chain


@functools.cache
def get_chain():
    chain = Chain(0.3)
    chain.run_interval()
    arguments = chain.runner, chain.recipe, chain.metric, chain.versions[-1], 8, chain.dataset
    chain.limits = references.measure_limits(*arguments, chain.generator, step_count=8)
    return chain


def measure_record(rate, previous, has_metric=True, **options):
    chain = get_chain()
    return steering.measure_steering(
        chain.runner,
        chain.dataset,
        replace(chain.recipe, learning_rate=rate),
        chain.limits,
        previous,
        chain.metric,
        chain.versions[-1],
        8,
        np.random.default_rng(0),
        has_metric,
        **options,
    )


def test_periodic_refresh_keeps_the_rate():
    assert measure_record(0.3, Steering(version=4))[0].rate_factor == 1


@pytest.mark.parametrize(
    ("rate", "factor", "previous_version", "expected"),
    [
        pytest.param(8, 1, 4, 1 / 2, id="diverging"),
        pytest.param(100, 8, 4, 4, id="too high for a reference turn"),
        pytest.param(0.1, 2, 4, 2, id="stable and already used"),
        pytest.param(0.1, 2, 8, 1, id="raised and never used"),
        pytest.param(0.1, 1, 8, 1, id="failures of cheaters"),
    ],
)
def test_failed_turns_lower_only_a_suspect_rate(rate, factor, previous_version, expected):
    previous = Steering(version=previous_version, rate_factor_micros=factor * 1_000_000)
    assert measure_record(rate, previous, has_failed_turns=True)[0].rate_factor == expected


def test_step_beyond_float32_gives_non_finite_weights_and_no_error():
    chain = get_chain()
    arguments = chain.runner, replace(chain.recipe, learning_rate=1e60), chain.versions[-1:], 0
    child = train_recipe_turn(*arguments, chain.dataset, np.arange(128), metric=chain.metric)
    assert not np.isfinite(child.parameters).all()


@pytest.mark.parametrize("value", [math.inf, math.nan])
def test_non_finite_secret_loss_does_not_move_the_rate_or_prevent_a_metric(monkeypatch, value):
    chain = get_chain()
    task, seed = chain.runner.task, 0

    def steer_chain():
        return steer_recipe(
            chain.runner,
            chain.recipe,
            chain.dataset,
            chain.versions,
            version=8,
            previous_version=4,
            rate_factor=1.0,
            has_metric=False,
            generator=np.random.default_rng(seed),
        )

    def compute_damaged_losses(model, batch, generator):
        key = next(name for name, item in batch.items() if item.ndim == 2)
        is_damaged = (batch[key] == damaged[key]).all(dim=1)
        return compute_losses(model, batch, generator) * torch.where(is_damaged, value, 1)

    expected_factor, compute_losses = steer_chain()[0], task.compute_losses
    damaged = chain.dataset.load_batch(np.random.default_rng(seed).permutation(8000)[:1])
    monkeypatch.setattr(task, "compute_losses", compute_damaged_losses)
    factor, metric = steer_chain()
    assert expected_factor > 0.6
    assert factor == pytest.approx(expected_factor, rel=0.05)
    assert math.isfinite(metric.compute_delta_norm(*chain.versions[-2:]))


def test_limits_that_would_not_decode_are_not_published(monkeypatch):
    monkeypatch.setattr(references, "encode_turn", lambda head, *_: ((), head))
    previous = Steering(version=4, limits_json=encode_limits(get_chain().limits))
    assert decode_limits(measure_record(0.3, previous)[0].limits_json) == get_chain().limits


def test_published_limits_that_do_not_decode_give_way_to_the_calibration():
    chain = get_chain()
    record = RecipeRecord(encode_recipe(chain.recipe), encode_limits(chain.limits))
    invalid = Steering(limits_json=encode_limits(replace(chain.limits, reference_norm=math.nan)))
    assert load_turn_settings(chain.runner.task, record, invalid)[1] == chain.limits


def test_metric_that_no_replica_would_accept_is_omitted(caplog):
    assert measure_record(0.3, Steering(), has_metric=False)[1] is not None
    record, metric = measure_record(0.3, Steering(), has_metric=False, max_metric_bytes=100)
    assert metric is None and record.limits_json
    assert "metric.rank" in caplog.text
