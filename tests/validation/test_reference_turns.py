"""F1923: a reference turn that memorized the secret examples lifted the gate's bound on harm."""

from msgspec.structs import replace

from mirelay.validation.reference_turns import train_reference_turn
from tests.validation.offline_chain import ClusterDataset


def test_harm_of_the_reference_turn_does_not_grow_with_a_step_count_beyond_its_examples(chain):
    recipe = replace(chain.recipe, optimizer="task", learning_rate=0.003)
    secret_data = ClusterDataset(2, 1024)
    secret_data.labels[::3] = secret_data.labels[::-3]  # They can only be memorized.

    def measure_harm(step_count):
        limits = replace(chain.limits, step_count=step_count, max_step_count=step_count)
        arguments = chain.runner, recipe, limits, chain.metric, secret_data
        return train_reference_turn(*arguments, chain.head, 12).harm

    assert measure_harm(1000) <= measure_harm(len(secret_data) // recipe.batch_size)
