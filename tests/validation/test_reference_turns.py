"""F1923: the reference turn shows the harm of the learning rate, and not that of memorizing."""

import numpy as np
from msgspec.structs import replace

from mirelay.validation.raising_examples import run_without_raising_examples
from mirelay.validation.references import measure_limits
from mirelay.validator.worker import _derive_sampling_key
from tests.validation.offline_chain import ClusterDataset


class DamagedDataset(ClusterDataset):
    def load_batch(self, indices):
        if 7 in indices:
            raise ValueError("malformed line")
        return super().load_batch(indices)


def measure_harm(chain, secret_data, step_count, **settings):
    def measure_reference_harm(dataset):
        arguments = chain.runner, recipe, chain.metric, chain.head, 12, dataset
        options = {"step_count": step_count, "includes_longest_turn": True}
        return measure_limits(*arguments, np.random.default_rng(0), **options).reference_harm

    recipe = replace(chain.recipe, optimizer="task", **settings)
    return run_without_raising_examples(
        chain.runner, secret_data, [chain.head], measure_reference_harm
    )


def test_memorized_labels_are_no_harm(chain):
    secret_data = ClusterDataset(2, 1024)
    secret_data.labels[::3] = secret_data.labels[::-3]
    assert measure_harm(chain, secret_data, 1000, learning_rate=0.003) <= 0


def test_unreadable_example_is_omitted(chain):
    """F2231."""
    assert measure_harm(chain, DamagedDataset(2, 1024), 64, learning_rate=2.0) > 1


def test_unreadable_example_is_omitted_from_the_sampling_key():
    """F2231: the key of 32 examples reads all of them."""
    keys = {_derive_sampling_key(DamagedDataset(seed, 32)) for seed in (2, 2, 3)}
    assert len(keys) == 2
