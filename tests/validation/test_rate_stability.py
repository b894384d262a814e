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
from mirelay.validation.turn_settings import load_turn_settings
from tests.support.validation.small_chain import Chain


@functools.cache
def get_chain():
    chain = Chain(0.3)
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


@pytest.mark.parametrize(
    ("rate", "factor", "expected"), [(0.3, 1, 1), (3, 1, 1), (0.5, 3, 3), (1, 3, 1.5)]
)
def test_periodic_refresh_halves_only_a_high_rate_that_retired_rules_raised(rate, factor, expected):
    previous = Steering(version=4, rate_factor_micros=factor * 1_000_000)
    assert measure_record(rate, previous)[0].rate_factor == expected


@pytest.mark.parametrize(
    ("rate", "factor", "previous_version", "expected"),
    [
        pytest.param(8, 1, 4, 1 / 2, id="diverging"),
        pytest.param(100, 8, 4, 4, id="too high for a reference turn"),
        pytest.param(0.1, 2, 4, 2, id="stable and already used"),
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
def test_non_finite_secret_loss_does_not_prevent_a_metric(monkeypatch, value):
    chain = get_chain()
    compute_losses = chain.runner.task.compute_losses
    damaged = chain.dataset.load_batch(np.random.default_rng(0).permutation(8000)[:1])

    def compute_damaged_losses(model, batch, generator):
        key = next(name for name, item in batch.items() if item.ndim == 2)
        is_damaged = (batch[key] == damaged[key]).all(dim=1)
        return compute_losses(model, batch, generator) * torch.where(is_damaged, value, 1)

    monkeypatch.setattr(chain.runner.task, "compute_losses", compute_damaged_losses)
    _, metric = measure_record(0.3, Steering(version=4), has_metric=False)
    assert math.isfinite(metric.compute_delta_norm(*chain.versions[-2:]))


def test_limits_that_would_not_decode_are_not_published(monkeypatch):
    previous = Steering(version=4, limits_json=encode_limits(get_chain().limits))
    monkeypatch.setattr(references, "encode_turn", lambda head, *_: ((), head))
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
