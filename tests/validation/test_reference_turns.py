"""F1923: the reference turn shows the harm of the learning rate, and not that of memorizing."""

from msgspec.structs import replace

from mirelay.validation.reference_turns import train_reference_turn
from tests.validation.offline_chain import ClusterDataset


def measure_harm(chain, secret_data, step_count, **settings):
    recipe = replace(chain.recipe, optimizer="task", **settings)
    limits = replace(chain.limits, step_count=step_count, max_step_count=step_count)
    arguments = chain.runner, recipe, limits, chain.metric, secret_data
    return train_reference_turn(*arguments, chain.head, 12).harm


def test_memorized_labels_are_no_harm(chain):
    secret_data = ClusterDataset(2, 1024)
    secret_data.labels[::3] = secret_data.labels[::-3]
    assert measure_harm(chain, secret_data, 1000, learning_rate=0.003) <= 0


def test_high_rate_is_harmful_after_a_warm_up_of_many_epochs(chain):
    settings = {"learning_rate": 2.0, "warmup_step_count": 2000}
    assert measure_harm(chain, chain.secret_data, 2000, **settings) > 0.2
