"""F1491: the gate's limits followed a harmful fixed rate, and admitted its damage."""

import pytest
from msgspec.structs import replace

from mirelay.validation.calibration import CalibrationError
from mirelay.validation.rate_limit import limit_learning_rate
from tests.validation.offline_chain import ClusterDataset, ClusterTask, get_chain, train_version_0


def limit_rate(runner, recipe, head, is_specified=False):
    secret_data = ClusterDataset(2, 1024)
    return limit_learning_rate(runner, recipe, head, 0, secret_data, is_specified=is_specified)


def test_harmless_rate_is_kept():
    chain = get_chain("classifier")
    assert limit_rate(chain.runner, chain.recipe, chain.head, is_specified=True) == chain.recipe


def test_harmful_rate_of_the_task_is_lowered_until_a_turn_keeps_the_loss():
    chain = get_chain("classifier").copy_chain()
    chain.runner, recipe, *_ = train_version_0(ClusterTask(learning_rate=0.5))
    losses = []
    for item in (recipe, limit_rate(chain.runner, recipe, chain.head)):
        chain.recipe = item
        child = chain.train_child(concentration=100)
        losses.append(chain.runner.compute_mean_loss(child, chain.secret_data))
    assert recipe.learning_rate is None
    assert (
        losses[1] < 1.5 * chain.runner.compute_mean_loss(chain.head, chain.secret_data) < losses[0]
    )


def test_harmful_rate_of_the_operator_is_refused_with_one_that_passes():
    chain = get_chain("classifier")
    recipe = replace(chain.recipe, learning_rate=0.5)
    rate = limit_rate(chain.runner, recipe, chain.head).learning_rate
    with pytest.raises(CalibrationError, match=f"learning_rate=0.5, .* lower it to {rate:g} or"):
        limit_rate(chain.runner, recipe, chain.head, is_specified=True)
    recipe = replace(recipe, learning_rate=rate)
    assert limit_rate(chain.runner, recipe, chain.head, is_specified=True) == recipe
