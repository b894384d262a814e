"""`rotate-secret` loads its dataset with `asyncio.to_thread`, under `run_command`."""

import os
import subprocess
import sys

import pytest

_COMMAND_SOURCE = """
import asyncio, os, signal, time
from mirelay.cli.common import run_command

def load_dataset():
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(8)
    print("loaded")

run_command(asyncio.to_thread(load_dataset))
"""


@pytest.mark.skipif(os.name != "posix", reason="It needs SIGTERM.")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F883: it waits for its thread.")
def test_signal_ends_a_command_before_its_thread_returns():
    command = [sys.executable, "-c", _COMMAND_SOURCE]
    assert b"loaded" not in subprocess.run(command, capture_output=True, check=False).stdout
