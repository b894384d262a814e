"""An accepted turn on which the task raises does not stop later jobs (F1771)."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
import torch

from mirelay.client.lineage_average import LineageAverage
from mirelay.protocol.evaluations import create_evaluation
from mirelay.protocol.steering import Steering
from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import DeltaHistory
from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.scoring import TurnScorer
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.validation.steering import measure_steering
from mirelay.validator.evaluations import Evaluator
from tests.validation.offline_chain import ClusterTask


def create_raising_runner(should_raise):
    class RaisingTask(ClusterTask):
        def compute_losses(self, model, batch, generator):
            if should_raise(model, batch):
                raise ValueError("scale is not positive")
            return super().compute_losses(model, batch, generator)

    return ModelRunner(RaisingTask())


def compute_score(chain, child, should_raise):
    runner, generator = create_raising_runner(should_raise), np.random.default_rng(0)
    gradient = compute_secret_gradient(runner, chain.head, chain.secret_data, generator)
    norm, delta = chain.limits.reference_norm, child.parameters - chain.head.parameters
    scorer = TurnScorer(runner, chain.secret_data, gradient, chain.metric, norm, generator)
    return scorer.measure_turn(DeltaHistory(len(delta), 0), 0, delta, norm).compute_grade().level


def test_delta_that_raises_at_the_anchor_scores_0(chain):
    child, anchor = chain.train_child(), torch.from_numpy(chain.head.parameters)

    def has_moved(model, _):
        return not all(torch.isin(item.flatten()[:4], anchor).all() for item in model.parameters())

    assert compute_score(chain, child, lambda *_: False) > 0
    assert compute_score(chain, child, has_moved) == 0


def test_a_few_raising_examples_keep_the_score(chain):
    child, vectors = chain.train_child(), chain.secret_data.load_batch(np.arange(30))["vectors"]
    expected = compute_score(chain, child, lambda *_: False)
    score = compute_score(
        chain, child, lambda _, batch: torch.isin(vectors, batch["vectors"]).all(1).any()
    )
    assert score == pytest.approx(expected, rel=0.2)


def test_error_of_the_validator_gives_no_score(chain):
    with pytest.raises(ValueError, match="not positive"):
        compute_score(chain, chain.train_child(), lambda *_: True)


def create_worker(chain, index=5):
    """Its task raises on one secret example."""
    vector = chain.secret_data.load_batch(np.array([index]))["vectors"]

    async def run_function(function, *arguments, **keywords):
        return function(*arguments, **keywords)

    runner = create_raising_runner(lambda _, batch: torch.isin(vector, batch["vectors"]).all())
    return SimpleNamespace(runner=runner, secret_data=chain.secret_data, run_function=run_function)


async def test_version_that_raises_on_one_example_has_an_evaluation(chain):
    reader = AsyncMock(**{"get_average.return_value": LineageAverage(chain.head)})
    evaluation, _ = await Evaluator(None, create_worker(chain), reader).evaluate_average(12)
    indices = np.delete(np.arange(len(chain.secret_data)), 5)
    loss, _ = measure_quality(chain.runner, chain.head, chain.secret_data, indices)
    assert evaluation == create_evaluation(12, 1, loss, None, None)


def test_version_that_raises_on_one_example_is_steered(chain):
    runner, versions = create_worker(chain).runner, chain.versions[-2:]

    def measure_record(dataset):
        arguments = runner, dataset, chain.recipe, chain.limits, Steering(), chain.metric
        return measure_steering(*arguments, chain.head, 12, np.random.default_rng(0), False)

    with pytest.raises(ValueError, match="not positive"):
        measure_record(chain.secret_data)
    record, metric = run_without_raising_examples(
        runner, chain.secret_data, versions, measure_record
    )
    assert record.limits_json and metric


def test_error_that_no_example_causes_is_raised(chain):
    with pytest.raises(ZeroDivisionError):
        run_without_raising_examples(chain.runner, chain.secret_data, [chain.head], lambda _: 1 / 0)
