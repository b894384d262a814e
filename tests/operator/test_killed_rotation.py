"""A killed `rotate-secret` leaves no partial copy of a directory dataset (F1724)."""

import signal
import subprocess
import sys

import pytest

from mirelay.storage.directories import remove_abandoned_directories

_SOURCE = """
import os, sys
from pathlib import Path
from mirelay.operator.secret_data import rotation
def copy_and_kill(source, destination):
    copy_private_data(source, destination)
    os.kill(os.getpid(), 9)
copy_private_data, rotation.copy_private_data = rotation.copy_private_data, copy_and_kill
rotation._copy_dataset(*map(Path, sys.argv[1:]))
"""


@pytest.mark.slow
def test_next_command_deletes_the_partial_copy(tmp_path):
    source, validator, operator = (tmp_path / name for name in ("source", "validator", "operator"))
    for directory in (source, validator, operator):
        directory.mkdir()
    (source / "example.txt").write_text("secret")
    command = [sys.executable, "-c", _SOURCE, source, validator / "secret_data-1", operator]
    assert subprocess.run(command, check=False).returncode == -signal.SIGKILL
    assert list(validator.rglob("example.txt"))
    remove_abandoned_directories(operator)
    assert not list(validator.iterdir())
