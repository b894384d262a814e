"""The benchmark of a slow device runs with a tiny model."""

import json

from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.smoke.processes import run_with_constants


def test_slow_device_is_checked_and_reported(tmp_path):
    output = run_with_constants(
        "benchmarks.slow_device",
        *(tmp_path / "run", "--duration=10"),
        TASK_OPTIONS={**TINY_TASK_OPTIONS, "batch_size": 32},
        FAST_ACCOUNT_COUNT=3,
        FIRST_VERSION=2,
    )
    (result,) = (json.loads(line) for line in output.splitlines() if line.startswith('{"link"'))
    assert "Mbit/s" in result["check"]["Download"][1]
