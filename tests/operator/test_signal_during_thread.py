"""A stop signal ends the commands that load a dataset in a thread, and their cleanup runs."""

import asyncio
import os
import signal
import sys
import threading
import time

import numpy as np
import pytest

from mirelay.operator.threads import run_cancellable_thread
from tests.operator.regression_network import create_rows
from tests.support.operator import rotation as shared_rotation
from tests.support.waiting import TIMEOUT_S

network = shared_rotation.network

_LOADER_SOURCE = """
import contextlib, os, tempfile, time


def load_table(task, path):
    if number := os.environ.get("TEST_SIGNAL_NUMBER"):
        directory = tempfile.TemporaryDirectory(prefix="secret", dir="network")
        os.kill(os.getpid(), int(number))
        while os.environ["TEST_IS_NATIVE"] == "True":  # One of them returns during the exit.
            with contextlib.suppress(SystemExit):
                while True:
                    torch.ones(200, 200) @ torch.ones(200, 200)
        time.sleep(30)
        print("The load has continued.")
    return TableDataset(path)


RegressionTask.load_dataset = load_table
"""


@pytest.fixture(autouse=True)
def replace_loader(monkeypatch):
    monkeypatch.setattr(shared_rotation, "_LOADER_SOURCE", _LOADER_SOURCE)


@pytest.mark.slow
@pytest.mark.skipif(os.name != "posix", reason="It needs SIGTERM.")
@pytest.mark.parametrize("is_native", [False, True])
async def test_signal_ends_a_command_before_its_thread_returns(network, tmp_path, is_native):
    np.save(tmp_path / "new.npy", create_rows(1024, seed=3))
    directory, secret_option = tmp_path / "network", "--secret-data=secret.npy"
    expected_paths = set(directory.rglob("*secret*"))
    for number, arguments in (
        (signal.SIGINT, ("rotate-secret", "new.npy")),
        (signal.SIGTERM, ("replace", "validator", "0", "--output=output", secret_option)),
        (
            signal.SIGINT,
            ("set-recipe", secret_option, "--explanation=x"),
        ),
    ):
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "mirelay", "network", *arguments),
            cwd=tmp_path,
            env={
                **os.environ,
                "TEST_SIGNAL_NUMBER": str(int(number)),
                "TEST_IS_NATIVE": str(is_native),
            },
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        assert (process.returncode, output) == (128 + number, b""), arguments
        assert set(directory.rglob("*secret*")) == expected_paths


async def test_cancellation_unwinds_the_thread():
    is_started, is_unwound = threading.Event(), threading.Event()

    def load_dataset():
        try:
            is_started.set()
            while True:
                time.sleep(0.01)
        finally:
            is_unwound.set()

    task = asyncio.create_task(run_cancellable_thread(load_dataset))
    assert await asyncio.to_thread(is_started.wait, TIMEOUT_S)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert await asyncio.to_thread(is_unwound.wait, TIMEOUT_S)
