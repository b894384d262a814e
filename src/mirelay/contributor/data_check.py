"""Loads a dataset in a child process, so that the wait in the queue needs no memory for torch."""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.pay_forecast import save_collection_size
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.pinning import find_trusted_task_file
from mirelay.tasks.task import TaskError


def require_unused_examples(
    task: TaskSpecification, directory: StateDirectory, data_path: Path, trusted_task: str | None
) -> None:
    """Raise `TaskError` unless the data suffices for a turn. The caller holds the device lock."""
    if not data_path.exists():
        raise TaskError(f"The dataset {data_path} does not exist.")
    task_file = find_trusted_task_file(task, trusted_task)
    # A task may print anything, so the error has a file of its own.
    with tempfile.TemporaryDirectory() as name:
        error_path = Path(name, "error")
        paths = [error_path, directory.path, data_path, *([task_file] if task_file else [])]
        exit_code = subprocess.run(
            [sys.executable, "-P", "-m", __name__, *paths],
            input=msgspec.json.encode(task),
            stdout=subprocess.DEVNULL,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        ).returncode
        if error_path.exists():
            raise TaskError(os.fsdecode(error_path.read_bytes()))
    if exit_code:
        raise TaskError(f"The process that loads {data_path} exited with code {exit_code}.")


def _check_data(
    error_path: Path, state_path: Path, data_path: Path, task_file: Path | None = None
) -> None:
    task = msgspec.json.decode(sys.stdin.buffer.read(), type=TaskSpecification)
    directory = StateDirectory(state_path)
    try:
        from mirelay.contributor.trainer import Trainer

        selection, examples = refresh_selection(directory, task, data_path), UsedExamples(directory)
        trainer = Trainer(task, task_file, data_path, selection=selection)
        used_ids, pending_ids = examples.ids, examples.read_latest_ids()
        copied_ids = trainer.pack_copied_ids(used_ids, pending_ids, directory.signatures_path)
        trainer.select_examples(used_ids, np.frombuffer(copied_ids, "<u8"))
        save_collection_size(directory, len(trainer.indices))
    except (ValueError, OSError, ImportError, MemoryError) as error:
        error_path.write_bytes(os.fsencode(str(error) or type(error).__name__))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # The parent reports an interruption.
    _check_data(*map(Path, sys.argv[1:]))
