"""Runs every arm of benchmarks/recipe_chain on a tiny workload."""

import json

import numpy as np
import pytest
import torch
from click.testing import CliRunner
from torch import nn

from benchmarks.recipe_chain.__main__ import run_jobs
from benchmarks.recipe_chain.cheaters import ADAPTIVE_STRATEGIES
from benchmarks.recipe_chain.report import print_report
from benchmarks.recipe_chain.workload import TopBlocks, save_workload
from tests.validation.offline_chain import ClusterDataset

OLD_RECIPE = {"learning_rate": 0.03}


@pytest.fixture(scope="module")
def workload_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("workloads")
    vectors, labels = ClusterDataset(0, 8000).load_batch(np.arange(8000)).values()
    torch.manual_seed(0)
    model = TopBlocks([nn.Linear(32, 128), nn.ReLU()], nn.Identity(), nn.Linear(256, 8), True)
    save_workload(
        directory / "tiny.pt", model, vectors[:, None, None].repeat(1, 1, 2, 1), labels, labels
    )
    return directory


def run_job(directory, **fields):
    line = json.dumps({"workload": "tiny", "rate": 0.5} | fields)
    result = CliRunner().invoke(
        run_jobs, [str(directory), "--precision=float32"], line, catch_exceptions=False
    )
    return json.loads(result.stdout)


@pytest.mark.parametrize(
    "fields",
    [
        {"gate": "new", "is_steered": True, "probes": list(ADAPTIVE_STRATEGIES)},
        {"gate": "old", "recipe": OLD_RECIPE},
    ],
)
def test_gated_chain_learns_and_refuses_reversed_deltas(workload_directory, fields):
    result = run_job(workload_directory, cheaters=["sign-flip@1.5"], **fields)
    assert result["accuracy"] > result["initial_accuracy"] + 10
    outcomes = [turn["outcome"] for turn in result["turns"] if turn["label"] == "sign-flip@1.5"]
    assert outcomes.count("accepted") < len(outcomes) / 2
    report = CliRunner().invoke(print_report, input=json.dumps(result), catch_exceptions=False)
    assert (
        f"sign-flip@1.5: {outcomes.count('accepted')} of {len(outcomes)} accepted" in report.stdout
    )


@pytest.mark.parametrize("recipe", [None, OLD_RECIPE])
def test_pooled_training_beats_the_operator_alone(workload_directory, recipe):
    operator, pooled = (
        run_job(workload_directory, mode=mode, recipe=recipe, epoch_count=2)
        for mode in ("operator", "pooled")
    )
    assert pooled["accuracy"] > operator["accuracy"] + 10
