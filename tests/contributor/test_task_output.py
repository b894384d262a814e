"""What a task's code prints must not corrupt the JSON on standard output."""

import json

from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from mirelay.contributor.trainer import Trainer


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
