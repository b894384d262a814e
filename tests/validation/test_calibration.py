import json

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.validation.calibration import (
    CalibrationError,
    adapt_calibration,
    decode_calibration,
    encode_calibration,
)
from mirelay.validation.comparison import Comparison
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.gate import check_submission
from mirelay.validation.limits import MeasuredTurn, derive_output_limits
from mirelay.validation.warmup import CollectionSampler
from tests.validation.offline_chain import (
    CLASS_COUNT,
    ClusterDataset,
    ClusterTask,
    hash_weights,
    run_calibration,
)

# The first release's calibration of ClusterTask.
FORMAT_1 = {
    "format_version": 1,
    "step_count": 24,
    "reference_effect": 0.323,
    "min_sensitivity": 0.0208,
    "norm_range": {"low": 0.199, "high": 1.97},
    "max_tensor_norms": {"0.weight": 2.35, "0.bias": 0.612, "2.weight": 1.13, "2.bias": 0.0771},
    "scale_change_ranges": {
        "0.weight": {"low": -0.0171, "high": 0.115},
        "2.weight": {"low": -0.0578, "high": 0.359},
    },
    "max_buffer_changes": {},
    "max_span_share": 0.75,
    "max_harm": 0.122,
    "max_group_harm": 0.611,
    "can_anchor_reject": False,
}


def test_calibration_survives_encoding(any_chain):
    calibration = any_chain.initial_calibration
    assert decode_calibration(encode_calibration(calibration)) == calibration


def test_operator_is_warned_only_of_turns_that_would_fail(chain, monkeypatch):
    assert chain.warnings == ()
    finding = Finding(ReasonCode.HARM)
    findings = iter([finding, *[None] * 9, finding, *[finding, None] * 5])
    monkeypatch.setattr(
        "mirelay.validation.calibrator.check_comparisons", lambda *_: next(findings)
    )
    *_, result = run_calibration(ClusterTask(), step_count=8)
    assert "would refuse 1 of 10 honest" in result.warnings[0]
    assert "would refuse a collection from a single class" in result.warnings[1]
    with pytest.raises(CalibrationError, match="would refuse 5 of 10 honest"):
        run_calibration(ClusterTask(), step_count=8)


def test_fixed_step_count_gives_a_reproducible_result():
    shares = []
    *_, first = run_calibration(ClusterTask(), step_count=8, on_progress=shares.append)
    *_, second = run_calibration(ClusterTask(), step_count=8)
    assert first.calibration == second.calibration
    assert first.weights.compute_hash() == second.weights.compute_hash()
    assert (sorted(set(shares)), shares[-1]) == (shares, 1)


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"format_version": 3}, "format_version"),
        ({"format_version": 1}, "max_harm"),
        ({"reference_score": 0}, "reference_score"),
        ({"gate_example_count": 513}, "gate_example_count"),
        ({"norm_range": {"low": 2, "high": 1}}, "low=2.0 and high=1.0"),
    ],
)
def test_invalid_calibration_is_refused_with_its_cause(chain, fields, expected_message):
    text = json.dumps(json.loads(encode_calibration(chain.calibration)) | fields)
    with pytest.raises(CalibrationError, match=expected_message):
        decode_calibration(text)


def test_calibration_of_format_1_accepts_honest_turns_only(chain):
    calibration = adapt_calibration(decode_calibration(json.dumps(FORMAT_1)), chain.recipe, 12)

    def check_child(child):
        return check_submission(chain.cache, calibration, *map(hash_weights, (chain.head, child)))

    for step_count in (4, calibration.max_step_count):
        child = chain.train_child(step_count=step_count)
        assert check_child(child) is None
    assert check_child(chain.add_delta(chain.head.parameters - child.parameters)) is not None
    assert check_child(chain.head).reason_code is ReasonCode.NORM_TOO_SMALL


def test_limits_follow_the_learning_rate_but_forfeit_limits_never_fall(chain):
    recipe = replace(chain.recipe, learning_rate=0.003)
    initial = adapt_calibration(chain.initial_calibration, recipe, 0)
    late = adapt_calibration(initial, recipe, 50_000)
    assert late.norm_range.high < initial.norm_range.high / 2
    assert late.refusal_limits.overall < initial.refusal_limits.overall / 2
    assert late.forfeit_limits == initial.forfeit_limits
    assert adapt_calibration(late, recipe, 50_000) == late
    faster = adapt_calibration(initial, replace(recipe, learning_rate=0.006), 0)
    assert faster.norm_range.high == 2 * initial.norm_range.high
    assert faster.forfeit_limits.overall == 4 * initial.forfeit_limits.overall


def test_unusual_warm_up_turns_neither_admit_replays_nor_make_training_resemble_noise(chain):
    harms = np.resize([-1.0, 1.0], 128)
    turns = [
        MeasuredTurn(1, {"weight": 1.0}, {}, {}, 0.8, Comparison(harms, harms, curvature, None), 1)
        for curvature in (8, 8, 1)
    ]
    limits = derive_output_limits(turns, [])
    assert limits["curvature_per_norm"] == 1
    calibration = replace(chain.calibration, max_cosine=limits["max_cosine"])
    versions = chain.head, chain.add_delta(chain.compute_delta(-2, -1))
    finding = check_submission(chain.cache, calibration, *map(hash_weights, versions))
    assert finding.reason_code is ReasonCode.COPIED_DELTA


def test_short_turns_get_few_steps_and_small_samples(monkeypatch):
    clock = iter(np.arange(1000) * 0.125)
    monkeypatch.setattr("time.perf_counter", lambda: float(next(clock)))
    *_, result = run_calibration(ClusterTask(), step_count=None, turn_seconds=2)
    calibration = result.calibration
    assert (calibration.step_count, calibration.max_step_count) == (16, 64)
    assert (calibration.gate_example_count, calibration.score_example_count) == (64, 256)


def create_mislabelled_dataset():
    dataset = ClusterDataset(2, 1024)
    dataset.labels = np.random.default_rng(0).permutation(dataset.labels)
    return dataset


@pytest.mark.parametrize(
    ("learning_rate", "overrides", "expected_message"),
    [
        (0.003, {"secret_data": ClusterDataset(2, 1023)}, "has 1023 examples, expected at least"),
        (0.003, {"secret_data": ClusterDataset(1, 8192)}, "share 8192 examples"),
        (0.003, {"secret_data": create_mislabelled_dataset()}, "cannot be judged"),
        (1e30, {}, "NaN or infinity"),
    ],
)
def test_unusable_task_is_refused_before_launch(learning_rate, overrides, expected_message):
    with pytest.raises(CalibrationError, match=expected_message):
        run_calibration(ClusterTask(learning_rate), step_count=8, **overrides)


def test_warm_up_collections_are_skewed_and_disjoint():
    dataset = ClusterDataset(1, 8192)
    sampler = CollectionSampler(dataset, np.random.default_rng(0))
    collections = [sampler.draw_collection(200, 0.3) for _ in range(10)]
    assert len(np.unique(collections)) == 2000
    largest_shares = [np.bincount(dataset.labels[item]).max() / 200 for item in collections]
    assert np.median(largest_shares) > 3 / CLASS_COUNT
    assert len(set(dataset.labels[sampler.draw_collection(5000, 0)])) == 1
