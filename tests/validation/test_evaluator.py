import dataclasses

import numpy as np
import pytest

from mirelay.validation.evaluator import Evaluator, create_estimate
from mirelay.validation.failures import CheckFailedError
from tests.validation.chains import create_chain


def create_model_pair(task_kind):
    chain = create_chain(task_kind, 0)
    parent, child = chain.history.head, chain.train_child()
    step = (child.parameters - parent.parameters) / 8
    return chain, (parent, dataclasses.replace(parent, parameters=parent.parameters + step))


def test_skipping_easy_examples_keeps_the_mean_slope():
    chain, models = create_model_pair("classifier")
    dataset, indices = chain.context.secret_data, np.arange(8192)
    batches = list(chain.runner.load_batches(dataset, indices))
    first, second = (chain.runner.compute_batch_losses(item, batches, seed=0) for item in models)
    evaluator = Evaluator(chain.runner, chain.random_generator)
    losses = evaluator.compute_loss_pairs(models, dataset, indices, is_normalized=True)
    is_easy = first[:, 0] < 0.2
    estimated = (losses[0] - losses[1])[is_easy, losses.shape[2] // 2].mean()
    assert evaluator.forward_count < 2 * len(indices) - is_easy.sum() / 3
    assert estimated == pytest.approx((first - second)[is_easy].mean(), rel=0.25)


def test_task_with_random_masks_compares_models_on_equal_inputs():
    chain, (parent, _) = create_model_pair("autoencoder")
    evaluator = Evaluator(chain.runner, chain.random_generator)
    estimate = evaluator.compute_estimate(
        (parent, parent), chain.context.secret_data, 300, is_normalized=True
    )
    assert not chain.runner.has_independent_losses
    assert (estimate.mean, estimate.deviation) == (0, 0)


def test_buffers_change_the_plain_loss_but_not_a_slope():
    chain, (parent, _) = create_model_pair("autoencoder")
    shifted = parent.copy()
    shifted.buffers["1.running_mean"] += 1
    evaluator = Evaluator(chain.runner, chain.random_generator)
    arguments = ((shifted, parent), chain.context.secret_data, 256)
    assert evaluator.compute_estimate(*arguments).mean > 0
    assert evaluator.compute_estimate(*arguments, is_normalized=True).mean == 0


def test_estimate_interpolates_the_best_logit_scale():
    log_scales = np.linspace(-1, 1, 5)
    common = np.tile((log_scales - 0.3) ** 2, (4, 1))
    estimate = create_estimate(np.stack([common + log_scales, common - log_scales]))
    assert estimate.mean == pytest.approx(0.6)


def test_finite_weights_with_a_non_finite_loss_fail_conclusively():
    chain, (parent, _) = create_model_pair("autoencoder")
    overflowing = parent.copy()
    overflowing.buffers["1.running_mean"][...] = 3e38
    evaluator = Evaluator(chain.runner, chain.random_generator)
    with pytest.raises(CheckFailedError, match="loss is not finite") as caught:
        evaluator.compute_estimate((parent, overflowing), chain.context.secret_data, 256)
    assert caught.value.is_conclusive
