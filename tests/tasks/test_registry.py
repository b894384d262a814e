import subprocess
import sys

import pytest

from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner

EXTERNAL_TASK = "tests.tasks.example_tasks:MaskedAutoencoderTask"


def test_default_task_has_two_to_three_million_parameters():
    assert 2e6 < ModelRunner(load_task("synthetic-images", {})).manifest.parameter_count < 3e6


def test_import_path_receives_options():
    task = load_task(EXTERNAL_TASK, {"learning_rate": 0.5})
    assert task.recipe.create_optimizer.keywords["lr"] == 0.5


@pytest.mark.parametrize(
    ("name", "options", "expected_message"),
    [
        ("images", {}, "unknown task 'images'; expected one of synthetic-images"),
        ("no_such_module:Task", {}, "installed for the module 'no_such_module'"),
        ("no_such_package.tasks:Task", {}, "No module named 'no_such_package'"),
        ("json:NoSuchTask", {}, "NoSuchTask"),
        ("json:JSONDecoder", {}, "is a JSONDecoder"),
        ("synthetic-images", {"hiden_size": 4}, "hiden_size"),
        ("synthetic-images", {"image_size": 9}, "image_size"),
        (EXTERNAL_TASK, {"rate": 1}, "'rate'"),
    ],
)
def test_invalid_task_error_names_the_cause(name, options, expected_message):
    with pytest.raises(TaskError, match=expected_message):
        load_task(name, options)


def test_lightweight_modules_do_not_import_torch():
    program = (
        "import sys, mirelay.tasks.registry, mirelay.tasks.synthetic.image_options, "
        "mirelay.cli.indexing, mirelay.tasks.custom.pinning, mirelay.tasks.photos.index, "
        "mirelay.validation.calibration; print('torch' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"
