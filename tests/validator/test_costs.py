"""A validator's work, counted in versions read and in examples evaluated."""

import pytest
import torch

from mirelay.operator.rehearsals import offline_chain
from mirelay.validation import gate
from tests.support.known_bugs import expect_failure
from tests.support.validation.honest_turns import NoisyDataset
from tests.validation.growing_chain import PRECONDITIONED_FIELDS, GrowingChain
from tests.validation.offline_chain import ClusterTask
from tests.validator.random_chain import RandomChain

pytestmark = pytest.mark.slow

# 18 CPU s a version, at 14.6 ms a pass (journal/validator-scaling.md).
MAX_PASSES_PER_VERSION = 1233
# The whole interval of 200 versions an hour, at 40 ms a pass (journal/full-size-run.md).
MAX_PASSES_PER_GATE = 450


class CountingTask(ClusterTask):
    """A backward pass counts as two forward passes."""

    pass_count = 0

    def compute_losses(self, model, batch, generator):
        self.pass_count += len(batch["labels"]) * (3 if torch.is_grad_enabled() else 1)
        return super().compute_losses(model, batch, generator)


@expect_failure("F1270: gates, audits, gradients and steering evaluate too many secret examples")
def test_passes_per_version_fit_the_cpu_budget():
    chain = GrowingChain(16, task_type=CountingTask, **PRECONDITIONED_FIELDS)
    task, first_version, pass_count = chain.runner.task, chain.head_version, 0
    for _ in range(16):
        child = chain.train_honest_child()
        task.pass_count = 0
        chain.submit_child(child)
        pass_count += task.pass_count
    assert pass_count / (chain.head_version - first_version) <= MAX_PASSES_PER_VERSION


def test_gate_of_an_honest_turn_fits_the_interval_at_full_size(monkeypatch):
    def count_passes(*arguments, **options):
        chain.runner.task.pass_count = 0
        finding = judge_child(*arguments, **options)
        pass_counts.append(chain.runner.task.pass_count)
        return finding

    chain = GrowingChain(0, task_type=CountingTask, dataset_type=NoisyDataset)
    judge_child, pass_counts = gate.judge_child, []
    monkeypatch.setattr(offline_chain, "judge_child", count_passes)
    for _ in range(48):
        chain.run_honest_turn()
    assert max(pass_counts) <= MAX_PASSES_PER_GATE


async def test_validator_with_an_empty_disk_audits_before_it_has_read_every_version(tmp_path):
    """F1564. An audit compares the directions of at most 512 versions."""
    chain = RandomChain(tmp_path)
    chain.append_versions(640)
    await chain.score_delta(await chain.start_auditor(), chain.draw_delta())
    assert len(set(chain.read_versions)) <= 576
