"""A task that a network of format 1 pins still trains and evaluates, without an edit."""

import numpy as np
import pytest

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.custom.source import read_file_source
from mirelay.tasks.training.quality import measure_quality
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from tests.operator.regression_network import TASK_SOURCE, create_rows

_LAYER_SOURCE = """
class InputLayer(nn.Linear):
    def __init__(self):
        super().__init__(32, 32)
        self.other = nn.Parameter({})

    def forward(self, rows):
        {}
        return super().forward(rows) + self.other
"""
_APPENDED_SOURCES = {
    "imports": "from mirelay.tasks.task import LogitScaleTask, MatchedDataTask\n"
    "from mirelay.tasks.classification import compute_scaled_cross_entropy",
    "augment_batch": "RegressionTask.augment_batch = lambda self, rows: rows",
    "compute_metrics": "RegressionTask.compute_metrics = lambda self, rows: rows",
    "shared memory": _LAYER_SOURCE.format("self.bias.data", "pass"),
    "write in evaluation": _LAYER_SOURCE.format("torch.ones(32)", "self.other.data.clamp_(0, 0.5)"),
    "frozen write": _LAYER_SOURCE.format(
        "torch.ones(32), False", "self.training and self.other.mul_(0.9)"
    ),
}


@pytest.mark.parametrize("case", _APPENDED_SOURCES)
def test_pinned_task_trains_and_evaluates(tmp_path, case):
    (path := tmp_path / "task.py").write_text(TASK_SOURCE + _APPENDED_SOURCES[case])
    source_hash = read_file_source(path).compute_hash()
    task = load_pinned_task(
        TaskSpecification("table", "{}", "{}", "0" * 64, None, source_hash), path
    )
    np.save(tmp_path / "rows.npy", create_rows(32, seed=0))
    runner, dataset, indices = (
        ModelRunner(task),
        task.load_dataset(tmp_path / "rows.npy"),
        np.arange(32),
    )
    parent, recipe = runner.create_initial_weights(0), create_recipe(task, {"optimizer": "task"})
    parent_hash = parent.compute_hash()
    with start_recipe_session(runner, recipe, parent, dataset, indices, seed=0) as session:
        run_recipe_step(session, recipe, 0)
        child = session.take_snapshot()
    before, after = (measure_quality(runner, item, dataset, indices)[0] for item in (parent, child))
    assert after < before
    assert parent.compute_hash() == parent_hash
