import math
import statistics

import numpy as np
import pytest
from msgspec.structs import replace
from torch import nn

from mirelay.tasks.runner import ModelRunner
from mirelay.validation.output_cache import (
    MAX_STACK_LENGTH,
    STACK_LENGTH,
    HashedWeights,
    OutputCache,
)
from mirelay.validation.score import measure_benefit, score_turn
from mirelay.weights.model_weights import average_weights
from tests.validation.offline_chain import (
    FEATURE_COUNT,
    STEP_COUNT,
    ClusterDataset,
    ClusterTask,
    hash_weights,
)


def create_regression_runner():
    task = ClusterTask()
    task.create_model = lambda: nn.Linear(FEATURE_COUNT, 1, bias=False)
    task.compute_losses = lambda model, batch, _: (
        (model(batch["vectors"])[:, 0] - batch["vectors"][:, 0]) ** 2
    )
    return ModelRunner(task)


def compute_mean_score(chain, step_count):
    children = [chain.train_child(seed, step_count) for seed in range(3, 7)]
    return statistics.mean(map(chain.score_child, children))


def test_score_follows_the_data_and_not_public_history(any_chain):
    chain = any_chain
    full_score = compute_mean_score(chain, STEP_COUNT)
    assert 0 < compute_mean_score(chain, STEP_COUNT // 4) < full_score / 2
    replay = chain.compute_delta(-4, -3)
    noise = np.random.default_rng(0).normal(0, replay.std(), len(replay))
    for child in (average_weights(chain.versions[-8:]), *map(chain.add_delta, (replay, noise))):
        assert chain.score_child(child) < full_score / 4


def test_gate_and_score_together_evaluate_each_example_once(chain):
    cache, child = chain.create_cache(), chain.train_child()
    assert chain.score_child(chain.head, cache) == 0
    initial_count = cache.forward_count
    assert chain.check_child(child, cache=cache) is None
    assert not cache.has_version(chain.calibration, child.compute_hash())
    score = chain.score_child(child, cache)
    assert cache.has_version(chain.calibration, child.compute_hash())
    assert cache.forward_count - initial_count == chain.calibration.score_example_count
    assert score == chain.score_child(child)
    assert 2 * math.log2(score) == pytest.approx(round(2 * math.log2(score)))


def test_first_turn_is_scored_against_version_0_alone(chain):
    lineage = list(map(hash_weights, chain.versions[:2]))
    for version in lineage:
        chain.cache.add_version(chain.calibration, version)
    assert score_turn(chain.cache, chain.calibration, [item.weights_hash for item in lineage]) > 0


def test_stack_grows_to_its_limit_while_the_cache_stays_bounded(chain):
    cache, calibration = chain.create_cache(), replace(chain.calibration, score_example_count=64)
    hashes = [str(version) for version in range(3 * MAX_STACK_LENGTH)]
    for count, weights_hash in enumerate(hashes, start=1):
        cache.add_version(calibration, HashedWeights(weights_hash, chain.head))
        lineage = cache.extend_lineage(calibration, hashes[:count][-STACK_LENGTH - 1 :])
        assert lineage == hashes[:count][-MAX_STACK_LENGTH - 1 :]
    assert not cache.has_version(calibration, hashes[0])


def test_benefit_approaches_the_gain_of_exact_least_squares(monkeypatch):
    monkeypatch.setattr("mirelay.validation.score._CURVATURE_FLOOR", 0)
    # An infinite error disables the veto of the versions' mean, which leaves the stack's gain.
    monkeypatch.setattr("mirelay.validation.score.compute_standard_error", lambda _: math.inf)
    runner, dataset = create_regression_runner(), ClusterDataset(2, 1024)
    cache, versions = (
        OutputCache(runner, dataset),
        list(map(runner.create_initial_weights, range(6))),
    )
    versions[0].parameters[:] = 0  # Affine combinations then equal linear ones.
    versions[-1].parameters[0] += 0.5
    for name, weights in zip("abcdef", versions, strict=True):
        cache.compute_outputs(HashedWeights(name, weights), range(1024))
    vectors = dataset.load_batch(np.arange(1024))["vectors"].numpy()
    outputs = vectors @ np.stack([weights.parameters for weights in versions[1:]], axis=1)
    [before], [after] = (
        np.linalg.lstsq(item, vectors[:, 0])[1] for item in (outputs[:, :-1], outputs)
    )
    assert measure_benefit(cache, "abcdef", 1024) == pytest.approx(
        (before - after) / 1024, rel=0.02
    )


def test_turn_that_improves_its_parent_has_the_minimum_score(chain):
    calibration, child = replace(chain.calibration, reference_score=1e9), chain.train_child()
    negated = chain.add_delta(chain.head.parameters - child.parameters)
    for weights, expected in ((child, 2**-16), (negated, 0)):
        chain.score_child(weights)
        hashes = [item.compute_hash() for item in (*chain.versions, weights)]
        assert score_turn(chain.cache, calibration, hashes) == expected


def test_turn_whose_harm_reaches_the_limit_is_unpaid(chain):
    child = chain.train_child()
    overshoot = chain.add_delta(6 * (child.parameters - chain.head.parameters))
    assert chain.score_child(child) > 0.01
    assert chain.score_child(overshoot) == 0


def test_turn_that_helps_the_stack_but_harms_the_mean_has_no_benefit():
    runner, dataset = create_regression_runner(), ClusterDataset(2, 1024)
    cache = OutputCache(runner, dataset)
    # The target is feature 0. Each version adds feature 1, which the stack can subtract.
    for name, coefficients in {
        "a": (0, 0),
        "b": (0, 1),
        "c": (0, 2),
        "harmful": (0.3, 3),
        "useful": (0.3, 2),
    }.items():
        weights = runner.create_initial_weights(0)
        weights.parameters[:] = np.pad(coefficients, (0, FEATURE_COUNT - 2))
        cache.compute_outputs(HashedWeights(name, weights), range(1024))
    assert measure_benefit(cache, [*"abc", "useful"], 1024) > 0.1
    assert measure_benefit(cache, [*"abc", "harmful"], 1024) == 0
