"""What a task's code prints must not corrupt the JSON on standard output."""

import json

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from mirelay.contributor.trainer import Trainer
from tests.contributor.regression_network import run_regression_network
from tests.operator.regression_network import write_regression_specification
from tests.support.contributor.commands import run_python

pytestmark = pytest.mark.slow

CONTRIBUTE_ARGUMENTS = ["contribute", "--once", "--allow-battery"]
# The C library buffers its line until the exit.
NATIVE_OUTPUT_SOURCE = """
import atexit, ctypes, subprocess, sys
subprocess.run(["echo", "A message."])
if "--json" in sys.argv:
    ctypes.CDLL(None).puts(b"A buffered message.")
    atexit.register(print, "A last message.")
"""


async def test_printing_task_leaves_only_receipts_on_standard_output(network, monkeypatch, capsys):
    run_step = Trainer.run_step

    def print_and_run_step(trainer):
        print("A task's message.")
        run_step(trainer)

    monkeypatch.setattr(Trainer, "run_step", print_and_run_step)
    state, data_path = await network.create_account(), network.create_options(1).data_path
    with state.lock_device() as device:
        session = Session(device, data_path, None, Limits())
        await session.run_check()
        await session.take_turns(1, None, allow_battery=True, as_json=True)
    output, errors = capsys.readouterr()
    assert {json.loads(line)["turn_id"] for line in output.splitlines()} == {1}
    assert "A task's message." in errors


async def test_child_process_and_native_code_leave_only_json_on_standard_output(tmp_path):
    async with run_regression_network(tmp_path, NATIVE_OUTPUT_SOURCE) as network:
        state = await network.create_account()
        options = ("private.npy", "--task", "task.py", "--directory", state.path, "--json")
        for command, key in ((["check"], "findings"), (CONTRIBUTE_ARGUMENTS, "turn_id")):
            _, output, errors = await run_python(tmp_path, "-m", "mirelay", *command, *options)
            assert key in json.loads(output)
            assert {"A message.", "A buffered message.", "A last message."} <= {*errors.split("\n")}


@pytest.mark.parametrize(
    "source", ['print("A message.")', NATIVE_OUTPUT_SOURCE], ids=["print", "native"]
)
async def test_printing_task_leaves_only_the_result_of_init_on_standard_output(tmp_path, source):
    write_regression_specification(tmp_path, source)
    (tmp_path / "network.toml").write_text(
        'name = "test"\ntask = "regression"\ntask_file = "task.py"\nturn_seconds = 600\n'
        'training_data = "training.npy"\nsecret_data = "secret.npy"\n'
        "replicas = [{port = 1, internal_port = 2}]\n"
    )
    arguments = ("-m", "mirelay", "network", "init", "network.toml", "--dry-run", "--json")
    exit_code, output, errors = await run_python(tmp_path, *arguments)
    assert exit_code == 0, errors
    assert "estimate" in json.loads(output) and "A message." in errors
