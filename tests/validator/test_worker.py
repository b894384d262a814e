from unittest.mock import Mock

from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validator.worker import PausableRunner


def test_runner_waits_for_permission_before_every_batch():
    calls = Mock()
    runner = PausableRunner(load_task("synthetic-images", TINY_TASK_OPTIONS), calls)
    runner.map_batches(runner.create_initial_weights(0), [{}, {}], calls.evaluate)
    assert [name for name, *_ in calls.method_calls] == ["wait", "evaluate"] * 2
