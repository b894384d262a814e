"""An accepted turn on which the task raises does not stop the audits (F1771)."""

import numpy as np
import pytest
import torch

from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.delta_history import DeltaHistory
from mirelay.validation.scoring import measure_turn
from mirelay.validation.secret_gradient import compute_secret_gradient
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
    return measure_turn(
        runner,
        chain.secret_data,
        DeltaHistory(len(child.parameters), 0),
        limits=chain.limits,
        metric=chain.metric,
        gradient=compute_secret_gradient(runner, chain.head, chain.secret_data, generator),
        parent_version=0,
        parent=chain.head,
        child=child,
        generator=generator,
    ).compute_score_micros()


def test_delta_whose_negation_raises_scores_0(chain):
    child, bias = chain.train_child(), chain.head.get_tensors()["2.bias"][0]
    child.get_tensors()["2.bias"][0] = bias + 0.1
    assert compute_score(chain, child, lambda *_: False) > 0
    assert compute_score(chain, child, lambda model, _: model[2].bias[0] < bias) == 0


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


@pytest.mark.xfail(strict=True, raises=ValueError, reason="F1771: only gates and audits skip it")
def test_version_that_raises_on_one_example_has_an_evaluation(chain):
    vector = chain.secret_data.load_batch(np.array([5]))["vectors"]
    runner = create_raising_runner(lambda _, batch: torch.isin(vector, batch["vectors"]).all())
    loss, _ = measure_quality(runner, chain.head, chain.secret_data, np.arange(64))
    assert np.isfinite(loss)
