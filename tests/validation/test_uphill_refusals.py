"""The test for uphill deltas refuses poison, few honest turns, and never every turn."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.cli.sessions import MAX_CONSECUTIVE_REFUSAL_COUNT
from mirelay.validation import gate
from mirelay.validation.comparison import Comparison, compute_centered_slopes
from mirelay.validation.outputs import OutputRecorder, Outputs
from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import STEP_COUNT, ClusterDataset, hash_weights
from tests.validation.test_incentives import expect_failure, negate_training
from tests.validation.test_outputs import BATCH, create_runner


def train_on_all_examples(chain, dataset, step_count, seed):
    return chain.train_child(dataset, np.arange(len(dataset)), step_count, seed)


def test_few_honest_turns_are_refused():
    results = [
        item for offset in range(6) for item in GrowingChain(36, 1000 * offset).honest_results
    ]
    assert sum(result.outcome == "inconclusive" for result in results) <= 0.02 * len(results)


def test_head_that_overfits_the_secret_examples_does_not_block_honest_turns():
    chain, outcomes = GrowingChain(12), []
    for seed in range(6):
        child = train_on_all_examples(chain, ClusterDataset(2, 1024), 32, seed)
        chain.append_version(hash_weights(child))
    for seed in range(30):
        child = train_on_all_examples(chain, ClusterDataset(800 + seed, 768), STEP_COUNT // 6, seed)
        outcomes.append(chain.submit_child(child).outcome)
    assert outcomes.count("accepted") >= 27


def test_repeated_poison_is_refused_four_times_but_cannot_stop_a_client():
    chain, outcomes = GrowingChain(24), []
    _, child = negate_training(chain, ClusterDataset(900, 768), 900)
    delta = -0.05 * (child.parameters - chain.versions[-1].parameters)
    while "accepted" not in outcomes and len(outcomes) < MAX_CONSECUTIVE_REFUSAL_COUNT:
        outcomes.append(chain.submit_delta(delta).outcome)
    assert outcomes[:4] == ["inconclusive"] * 4
    assert outcomes[-1] == "accepted"


@pytest.mark.parametrize(
    ("harm", "slope", "mean_slope", "ancestor_count", "refusal_count", "is_refusal_expected"),
    [
        pytest.param(3, -2, -2, 8, 0, True, id="ascent"),
        pytest.param(4, -1, 1, 8, 0, True, id="small-ascent"),
        pytest.param(
            *(2.5, 0, 0, 8, 0, True),
            id="ascent-without-slope",
            marks=expect_failure("F68: a small gradient ascent can pass the gate"),
        ),
        pytest.param(2, -1.5, -1, 8, 0, False, id="ordinary-noise"),
        pytest.param(12, 4, 0, 8, 0, True, id="harm-above-slope"),
        pytest.param(12, 8, 0, 8, 0, False, id="overshoot"),
        pytest.param(-4, 2, -4, 8, 0, True, id="wrong-labels"),
        pytest.param(12, 0, 0, 1, 0, False, id="harm-at-version-0"),
        pytest.param(4, -4, -4, 1, 0, True, id="ascent-at-version-0"),
        pytest.param(3, -2, -2, 8, 1, False, id="after-a-refusal"),
        pytest.param(90, -90, -90, 8, 10, True, id="eleventh-turn"),
        pytest.param(90, -90, -90, 8, 11, False, id="twelfth-turn"),
    ],
)
def test_limits_on_z_scores(
    chain, monkeypatch, harm, slope, mean_slope, ancestor_count, refusal_count, is_refusal_expected
):
    noise = np.resize([-1, 1], 512) * np.sqrt(511)  # The standard error is 1.
    comparison = Comparison(harm + noise, noise, 1.0, None)
    monkeypatch.setattr(gate, "compare_outputs", lambda *_: comparison)
    monkeypatch.setattr(
        gate, "compute_centered_slopes", lambda *_: (slope + noise, mean_slope + noise)
    )
    hashes = ["ancestor"] * ancestor_count
    finding = gate.find_export_harm(None, chain.calibration, hashes, "child", refusal_count)
    assert bool(finding and finding.is_inconclusive) is is_refusal_expected


@pytest.mark.parametrize(("has_common_columns", "expected_slope"), [(True, 0), (False, 1)])
def test_common_offset_has_no_slope_unless_columns_are_sampled(has_common_columns, expected_slope):
    values = np.random.default_rng(0).standard_normal((64, 4), np.float32)
    gradients = 1 + values - values.mean(axis=0)
    parent = Outputs(np.zeros(64), values, gradients, np.ones(64, bool), has_common_columns)
    outputs = {"parent": parent, "child": dataclasses.replace(parent, values=values - 0.25)}
    cache = SimpleNamespace(get_outputs=lambda name, _: [outputs[name]])
    _, slopes = compute_centered_slopes(cache, ["parent"], "child", range(64))
    assert slopes.mean() == pytest.approx(expected_slope, abs=1e-6)


@pytest.mark.parametrize(("class_count", "has_common_columns"), [(512, True), (513, False)])
def test_recorder_marks_sampled_columns(class_count, has_common_columns):
    runner = create_runner(lambda model, vectors, loss: loss(model(vectors)), class_count)
    recorder = OutputRecorder(runner, np.random.default_rng(0))
    outputs = recorder.record_outputs(runner.create_initial_weights(0), [(0, BATCH)])
    assert outputs[0].has_common_columns is has_common_columns
