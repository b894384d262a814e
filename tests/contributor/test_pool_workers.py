"""A stop signal to the whole process group must not interrupt a task's `Pool.map`."""

import signal
import subprocess
import sys

import pytest

TIMEOUT_S = 30
PROGRAM = """
import asyncio, multiprocessing, os, sys, time
from mirelay.cli.signals import handle_stop_signals

def signal_group(number):
    os.killpg(0, number)
    return number

def run_pool(start_method, number):
    with multiprocessing.get_context(start_method).Pool(1) as pool:
        assert pool.map(signal_group, [number]) == [number]
        pool.apply_async(time.sleep, [3600])  # The pool must still terminate its worker.
    assert not multiprocessing.active_children()

async def run_command(start_method, number):
    numbers = asyncio.Queue()
    with handle_stop_signals(numbers.put_nowait):
        await asyncio.to_thread(run_pool, start_method, number)
        assert await numbers.get() == number

if __name__ == "__main__":
    asyncio.run(run_command(sys.argv[1], int(sys.argv[2])))
"""


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_pool_map_returns_after_a_group_signal(tmp_path, start_method, number):
    (path := tmp_path / "program.py").write_text(PROGRAM)
    command = [sys.executable, path, start_method, str(int(number))]
    assert subprocess.run(command, timeout=TIMEOUT_S, start_new_session=True).returncode == 0
