import numpy as np
import pytest

from mirelay.cli.network.text import format_rehearsal
from mirelay.operator.genesis import inputs
from mirelay.operator.genesis.estimates import DailyEstimate, Quality, TrainingSummary
from mirelay.operator.genesis.training import InitialTrainer
from mirelay.operator.rehearsals.forecasts import Rehearsal, list_forecasts
from mirelay.operator.rehearsals.offline_chain import OfflineChain
from tests.support.commands import get_error_message, run_mirelay_json
from tests.validation.offline_chain import ClusterDataset, ClusterTask

SPECIFICATION = """
name = "clusters"
task = "synthetic-images"
training_data = "training"
secret_data = "secret"
turn_seconds = 8
step_count = 24
replicas = [{port = 1, internal_port = 2}]
"""


@pytest.fixture
def specification_path(tmp_path, monkeypatch):
    task = ClusterTask()
    task.load_dataset = lambda path: ClusterDataset(len(path.name), 2048)
    monkeypatch.setattr(inputs, "load_specified_task", lambda specification: task)
    for name in ("training", "secret", "network.toml"):
        (tmp_path / name).write_text(SPECIFICATION)
    return tmp_path / "network.toml"


def test_rehearsal_relays_only_new_examples_and_counts_failures(specification_path, monkeypatch):
    train_weights, train_child, used = InitialTrainer.train_weights, OfflineChain.train_child, []

    def record_training(trainer, weights, indices, *arguments):
        used[:] = [indices]
        return train_weights(trainer, weights, indices, *arguments)

    def record_turn(chain, dataset, indices, *arguments, **options):
        used.append(indices)
        if len(used) == 3:
            return chain.versions[-1]  # The self-check refuses an empty delta.
        return train_child(chain, dataset, indices, *arguments, **options)

    monkeypatch.setattr(InitialTrainer, "train_weights", record_training)
    monkeypatch.setattr(OfflineChain, "train_child", record_turn)
    result = run_mirelay_json("network", "rehearse", specification_path, "--turn-count", 8)

    measured = result["measured"]
    assert (measured["relay_turn_count"], measured["turn_count"]) == (7, 14)
    for collections in (used[1:8], used[8:]):
        assert sorted(np.concatenate([used[0], *collections])) == list(range(2048))
    assert len(measured["failure_reasons"]) == 1
    start, alone = (measured[key]["quality"]["loss"] for key in ("relay_start", "alone"))
    assert start > measured["relay_quality"]["loss"] > alone
    assert result["extrapolated"][0]["elapsed_s"] == 20  # Ten turns of 219 examples.
    assert len(list(specification_path.parent.iterdir())) == 3


def test_collection_larger_than_the_data_is_refused(specification_path):
    arguments = "network", "rehearse", specification_path, "--collection-size", 4000
    assert "relays 1536, but the smallest collection has 2000" in get_error_message(*arguments)


def test_forecast_continues_the_power_law_of_the_relay():
    rehearsal = Rehearsal(
        alone=TrainingSummary(Quality(1.0, 0.7), 4000, 5, 60, True),
        relay_start=TrainingSummary(Quality(2.0, 0.4), 1000, 5, 15, True),
        relay_quality=Quality(1.6, 0.52),
        relay_turn_count=10,
        examples_per_turn=300,
        turn_count=20,
        failure_reasons=["no_benefit"],
        credits_per_turn=25,
        validator_cpu_s_per_turn=3,
    )
    estimate = DailyEstimate(1000, 10**9, 10**11, 100_000, 10**6, 10**7)
    forecasts = list_forecasts(rehearsal, estimate)
    assert forecasts[3].loss.expected == pytest.approx(0.64)
    lines = [" ".join(line.split()) for line in format_rehearsal(rehearsal, forecasts)]
    quality = "0.800 (0.640-0.894) 76% (73%-81%)"
    assert f"0:57:36 40 {quality} 1,000-4,000 0:02:00 50.0 MB 4.0 GB" in lines
    assert "1 of 20 honest turns failed, 1 with no_benefit." in lines
