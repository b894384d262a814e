"""Measuring, storing and adapting the public limits."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from torch import nn

from mirelay.protocol.steering import Steering
from mirelay.tasks.metric.metric import create_euclidean_metric
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.findings import ReasonCode
from mirelay.validation.public_limits import adapt_limits, decode_limits, encode_limits
from mirelay.validation.references import measure_limits
from mirelay.validation.steering import measure_steering
from tests.validation.offline_chain import CLASS_COUNT, FEATURE_COUNT, ClusterTask

# The first release's calibration of ClusterTask.
FORMAT_1 = {
    "format_version": 1,
    "step_count": 24,
    "reference_effect": 0.323,
    "norm_range": {"low": 0.199, "high": 1.97},
    "max_tensor_norms": {"0.weight": 2.35, "0.bias": 0.612, "2.weight": 1.13, "2.bias": 0.0771},
    "max_buffer_changes": {},
    "max_harm": 0.122,
}
FORMAT_2 = FORMAT_1 | {
    "format_version": 2,
    "max_step_count": 96,
    "typical_norm": 1.1,
    "norm_range": {"low": 0.0004, "high": 7.5},
}


def test_limits_survive_encoding(any_chain):
    assert decode_limits(encode_limits(any_chain.limits)) == any_chain.limits


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"format_version": 5}, "format_version"),
        ({"format_version": 1}, "norm_range"),
        ({"max_norm": 0}, "max_norm"),
    ],
)
def test_invalid_limits_are_refused_with_their_cause(chain, fields, expected_message):
    with pytest.raises(CalibrationError, match=expected_message):
        decode_limits(json.dumps(json.loads(encode_limits(chain.limits)) | fields))


@pytest.mark.parametrize("fields", [FORMAT_1, FORMAT_2])
def test_calibration_of_an_earlier_release_accepts_honest_turns_only(chain, fields):
    chain = chain.copy_chain()
    chain.limits = adapt_limits(decode_limits(json.dumps(fields)), chain.recipe, 12)
    chain.metric = create_euclidean_metric(chain.head.manifest)
    for step_count in (4, chain.limits.max_step_count):
        assert chain.check_child(child := chain.train_child(step_count=step_count)) is None
    assert not chain.check_child(chain.add_delta(chain.head.parameters - child.parameters)).is_exact
    assert chain.check_child(chain.head).reason_code is ReasonCode.NORM_TOO_SMALL


def test_limits_follow_the_learning_rate(chain):
    recipe = replace(chain.recipe, learning_rate=0.003)
    initial = adapt_limits(chain.limits, recipe, 0)
    late = adapt_limits(initial, recipe, 50_000)
    assert late.max_norm < initial.max_norm / 2
    assert adapt_limits(late, recipe, 50_000) == late
    faster = adapt_limits(initial, replace(recipe, learning_rate=0.006), 0)
    assert (faster.max_norm, faster.slope_deviation) == (
        2 * initial.max_norm,
        2 * initial.slope_deviation,
    )


@pytest.mark.parametrize(
    ("rate", "expected_message"), [(1e30, "NaN or infinity"), (1e-30, "did not change")]
)
def test_unusable_reference_turn_leaves_the_previous_record(chain, caplog, rate, expected_message):
    recipe, previous = replace(chain.recipe, learning_rate=rate), Steering(limits_json="{}")
    arguments = chain.runner, chain.secret_data, recipe, chain.limits, previous, chain.metric
    result = measure_steering(*arguments, chain.head, 12, np.random.default_rng(0), False)
    assert result == (replace(previous, version=12), None)
    assert expected_message in caplog.text


def test_limits_of_a_model_with_many_buffers_fit_a_steering_record(chain):
    task = ClusterTask()
    task.create_model = lambda: nn.Sequential(
        *(nn.BatchNorm1d(FEATURE_COUNT, affine=False) for _ in range(200)),
        nn.Linear(FEATURE_COUNT, CLASS_COUNT),
    )
    runner = ModelRunner(task)
    arguments = (
        runner,
        chain.recipe,
        create_euclidean_metric(runner.manifest),
        runner.create_initial_weights(0),
    )
    limits = measure_limits(
        *arguments, 0, chain.secret_data, np.random.default_rng(0), step_count=1
    )
    assert msgspec.convert({"limits_json": encode_limits(limits)}, Steering).limits_json
    assert limits.get_buffer_limit("199.num_batches_tracked") > limits.max_step_count
