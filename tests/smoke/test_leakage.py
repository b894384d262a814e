"""benchmarks/leakage.py runs on a tiny model."""

import json

import tomli_w

from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.contributor.network import write_dataset
from tests.smoke.processes import run_python


def test_attacks_rank_members_above_other_examples(tmp_path):
    specification = {
        "task": "synthetic-images",
        "task_options": dict(TINY_TASK_OPTIONS),
        "training_data": str(write_dataset(tmp_path / "training.json", 1, 4096)),
        "secret_data": str(write_dataset(tmp_path / "secret.json", 2, 1024)),
        "step_count": 8,
        "initial_training_seconds": 0,
    }
    (path := tmp_path / "network.toml").write_text(tomli_w.dumps(specification))
    arguments = path, write_dataset(tmp_path / "data.json", 3, 512), "{}", "--precision=float32"
    assert json.loads(run_python("-m", "benchmarks.leakage", *arguments))["cosine"]["auc"] > 0.6
