"""Trial turns predict the verdicts on contributors' examples, which version 0 has not seen."""

import dataclasses

import numpy as np
import pytest

from mirelay.operator.estimates import Quality, TrainingSummary
from mirelay.operator.offline_chain import OfflineChain
from mirelay.operator.trial_turns import run_trial_turns
from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT, CalibrationError
from mirelay.validation.output_cache import select_secret_indices
from tests.validation.growing_chain import GrowingChain
from tests.validation.offline_chain import CLASS_COUNT, ClusterDataset

SECRET_DATA = ClusterDataset(2, 1024)


def run_harmful_trial(epoch_count, weight_factor=1):
    """Wrong labels stand in for memorized examples: training on either raises the secret loss."""
    chain, training_data = GrowingChain(24), ClusterDataset(1, 8192)
    training_data.labels = (training_data.labels + 1) % CLASS_COUNT
    head = chain.versions[-1]
    model = dataclasses.replace(
        chain.model,
        weights=dataclasses.replace(head, parameters=weight_factor * head.parameters),
        training=TrainingSummary(Quality(1, None), 8192, epoch_count, 1, True),
    )
    return run_trial_turns(
        chain.runner, model, chain.parameters, training_data=training_data, secret_data=SECRET_DATA
    )


def test_overfitted_training_data_does_not_refuse_a_usable_version_0(monkeypatch):
    def train_child(self, dataset, indices, *arguments):
        secret_indices.extend(indices if dataset is SECRET_DATA else [])
        return original_method(self, dataset, indices, *arguments)

    secret_indices, original_method = [], OfflineChain.train_child
    monkeypatch.setattr(OfflineChain, "train_child", train_child)
    assert "more than 512 examples are untested" in run_harmful_trial(epoch_count=15)[0]
    gate_indices = select_secret_indices(SECRET_DATA)[:MAX_GATE_EXAMPLE_COUNT]
    assert len(secret_indices) >= 8 * 512
    assert not np.isin(secret_indices, gate_indices).any()


@pytest.mark.parametrize(("epoch_count", "weight_factor"), [(0.5, 1), (15, 0.001)])
def test_failures_that_overfitting_does_not_explain_are_refused(epoch_count, weight_factor):
    with pytest.raises(CalibrationError, match="the gate would refuse 5 of"):
        run_harmful_trial(epoch_count, weight_factor)


@pytest.mark.parametrize(
    "secret_count",
    [
        8192,
        pytest.param(
            1024,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="F604: no dataset of the operator has the examples for a full turn",
            ),
        ),
    ],
)
def test_version_0_that_fails_only_full_turns_is_refused(monkeypatch, secret_count):
    def train_child(self, dataset, indices, *arguments):
        child, parent = original_method(self, dataset, indices, *arguments), self.versions[-1]
        if len(indices) > 1000:  # Such a turn diverges.
            child = dataclasses.replace(child, parameters=2 * parent.parameters - child.parameters)
        return self.apply_codec(child)

    chain, original_method = GrowingChain(0), OfflineChain.train_child
    monkeypatch.setattr(OfflineChain, "train_child", train_child)
    with pytest.raises(CalibrationError, match="the gate would refuse 5 of 5"):
        run_trial_turns(
            chain.runner,
            chain.model,
            chain.parameters,
            training_data=ClusterDataset(1, 2048),
            secret_data=ClusterDataset(2, secret_count),
        )
