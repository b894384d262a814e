"""F1923: the reference turn shows the harm of the learning rate, and not that of memorizing."""

import math
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.validation.reference_turns import train_reference_turn
from mirelay.validation.secret_sample import SecretSample
from mirelay.validator.worker import _derive_sampling_key
from tests.support.validation.stalled_gate import RECIPE, get_gate
from tests.validation.offline_chain import ClusterDataset


class DamagedDataset(ClusterDataset):
    def load_batch(self, indices):
        if 7 in indices:
            raise ValueError("malformed line")
        return super().load_batch(indices)


def measure_harm(chain, secret_data, step_count, max_norm=math.inf, **settings):
    """The chain's own `max_norm` was measured for another rate and `step_count`."""
    recipe = replace(chain.recipe, optimizer="task", **settings)
    limits = replace(chain.limits, step_count=step_count, max_step_count=step_count)
    limits = replace(limits, max_norm=max_norm)
    arguments = chain.runner, recipe, limits, chain.metric, secret_data
    return train_reference_turn(*arguments, chain.head, 12).harm


def test_memorized_labels_are_no_harm(chain):
    secret_data = ClusterDataset(2, 1024)
    secret_data.labels[::3] = secret_data.labels[::-3]
    assert measure_harm(chain, secret_data, 1000, learning_rate=0.003) <= 0


def test_high_rate_is_harmful_after_a_warm_up_of_many_epochs(chain):
    settings = {"learning_rate": 2.0, "warmup_step_count": 2000}
    assert measure_harm(chain, chain.secret_data, 2000, **settings) > 0.2


def test_harm_is_that_of_the_delta_within_max_norm(chain):
    settings = {"learning_rate": 2.0, "max_norm": 0.01 * chain.limits.reference_norm}
    assert measure_harm(chain, chain.secret_data, 16, learning_rate=2.0) > 1
    assert measure_harm(chain, chain.secret_data, 16, **settings) < 0.01


def test_failure_after_step_count_makes_the_turn_incomplete(chain):
    """F2230."""
    limits = replace(chain.limits, step_count=2, max_step_count=8)
    arguments = chain.runner, chain.recipe, limits, chain.metric, chain.secret_data, chain.head, 12
    assert train_reference_turn(*arguments, is_longest=True).is_complete
    on_step = Mock(side_effect=[None] * 4 + [OSError])
    assert not train_reference_turn(*arguments, on_step, is_longest=True).is_complete


def test_unreadable_example_is_omitted(chain):
    """F2231."""
    assert measure_harm(chain, DamagedDataset(2, 1024), 64, learning_rate=2.0) > 1


def test_unreadable_example_is_omitted_from_the_sampling_key():
    """F2231: the key of 32 examples reads all of them."""
    keys = {_derive_sampling_key(DamagedDataset(seed, 32)) for seed in (2, 2, 3)}
    assert len(keys) == 2


@pytest.mark.slow
def test_upper_bound_covers_the_gate_of_a_larger_dataset():
    """F2232: `rotate-secret` can follow the gate."""
    options = {"step_count": 50, "max_step_count": 1000, "bits_per_parameter": 0.3}
    limits, reference = get_gate(1, 65_536).measure_terms(**options)
    gate = get_gate(1, 1024)
    arguments = gate.runner, RECIPE, limits, gate.metric, gate.secret_data, gate.parent, 0
    train = partial(train_reference_turn, *arguments, is_longest=True)
    assert train().harm < reference.harm / 2 < train(is_upper_bound=True).harm


def test_outliers_do_not_hide_harm_from_the_upper_bound(chain, monkeypatch):
    """F2236."""
    harms = np.concatenate([np.full(3, -1e6), np.ones(253)])
    monkeypatch.setattr(SecretSample, "measure_harms", lambda *_: harms)
    limits = replace(chain.limits, step_count=2, max_step_count=2)
    arguments = chain.runner, chain.recipe, limits, chain.metric, chain.secret_data, chain.head, 12
    assert train_reference_turn(*arguments, is_upper_bound=True).harm == 1
