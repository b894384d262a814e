"""A stop signal to the whole process group must not interrupt a task's process pool."""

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
    time.sleep(0.5)  # The pool then notices the exit of a fork server before the result.
    return number

def run_pool(start_method, number):
    with multiprocessing.get_context(start_method).Pool(1) as pool:
        workers = multiprocessing.active_children()
        assert pool.map(signal_group, [number]) == [number]
        assert workers[0].is_alive()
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


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_pool_map_returns_after_a_group_signal(tmp_path, start_method, number):
    (path := tmp_path / "program.py").write_text(PROGRAM)
    command = [sys.executable, path, start_method, str(int(number))]
    assert subprocess.run(command, timeout=TIMEOUT_S, start_new_session=True).returncode == 0


EXECUTOR_PROGRAM = """
import asyncio, multiprocessing, multiprocessing.pool, os, signal, sys, time
from concurrent.futures import ProcessPoolExecutor
from mirelay.cli.signals import handle_stop_signals

class NestableProcess(multiprocessing.get_context("fork").Process):
    daemon = property(lambda self: False, lambda self, value: None)

class NestableContext(type(multiprocessing.get_context("fork"))):
    Process = NestableProcess

def signal_group(number):
    os.killpg(0, number)
    return number

def run_executor(start_method, number):
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as executor:
        assert executor.submit(signal_group, int(number)).result() == int(number)

def end_with_group():
    executor = ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    executor.submit(os.getpid).result()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal_group(signal.SIGTERM)

def kill_parent(start_method):
    executor = ProcessPoolExecutor(2, multiprocessing.get_context(start_method))
    executor.submit(os.getpid).result()
    os.kill(os.getpid(), signal.SIGKILL)

def run_nested_pool(depth=2):
    if depth:
        with multiprocessing.pool.Pool(1, context=NestableContext()) as pool:
            pool.apply(run_nested_pool, [depth - 1])

async def run_command(name, *arguments):
    with handle_stop_signals(lambda number: None):
        globals()[name](*arguments)

if __name__ == "__main__":
    asyncio.run(run_command(*sys.argv[1:]))
"""


def run_function(directory, *arguments):
    """Return the exit code, once no worker holds the standard output."""
    (path := directory / "program.py").write_text(EXECUTOR_PROGRAM)
    command = [sys.executable, path, *map(str, arguments)]
    options = {"timeout": TIMEOUT_S, "start_new_session": True, "stdout": subprocess.PIPE}
    return subprocess.run(command, **options).returncode


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_executor_returns_after_a_group_signal(tmp_path, start_method, number):
    assert run_function(tmp_path, "run_executor", start_method, int(number)) == 0


def test_workers_end_with_a_parent_that_the_signal_ends(tmp_path):
    assert run_function(tmp_path, "end_with_group") == -signal.SIGTERM


def test_context_keeps_its_own_process_class(tmp_path):
    assert run_function(tmp_path, "run_nested_pool") == 0


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_workers_end_with_a_killed_parent(tmp_path, start_method):
    assert run_function(tmp_path, "kill_parent", start_method) == -signal.SIGKILL


LOADING_PROGRAM = """
import asyncio, click, multiprocessing, os, signal, sys, time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.connection import Connection
from types import SimpleNamespace
from mirelay.operator.threads import skip_unsafe_finalization
from mirelay.cli.common import run_command

def signal_group_and_sleep():
    os.killpg(0, signal.SIGTERM)
    time.sleep(30)
    print("The load completed.", flush=True)

def signal_group_during_result():
    def send_in_two_parts(connection, data):
        Connection._send = send_data
        send_data(connection, data[:8])
        signal_group_and_sleep()
        send_data(connection, data[8:])

    send_data, Connection._send = Connection._send, send_in_two_parts

def load_data():
    with ProcessPoolExecutor(1, multiprocessing.get_context(sys.argv[1])) as executor:
        executor.submit(globals()[sys.argv[2]]).result()

if __name__ == "__main__":
    from mirelay.contributor.worker import Worker

    worker = SimpleNamespace(_executor=ThreadPoolExecutor(1))
    with skip_unsafe_finalization():  # As in `mirelay`.
        try:
            run_command(Worker.run_computation(worker, load_data))
        except click.exceptions.Exit as error:
            sys.exit(error.exit_code)
"""


def run_stopped_load(directory, start_method, function_name):
    (path := directory / "program.py").write_text(LOADING_PROGRAM)
    command = [sys.executable, path, start_method, function_name]
    return subprocess.run(
        command, timeout=TIMEOUT_S, start_new_session=True, stdout=subprocess.PIPE
    )


@pytest.mark.slow
@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_stopped_command_exits_after_a_signal_during_a_result(tmp_path, start_method):
    result = run_stopped_load(tmp_path, start_method, "signal_group_during_result")
    assert result.returncode == 128 + signal.SIGTERM


@pytest.mark.slow
@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_stopped_command_does_not_wait_for_an_executor(tmp_path, start_method):
    result = run_stopped_load(tmp_path, start_method, "signal_group_and_sleep")
    assert (result.returncode, result.stdout) == (128 + signal.SIGTERM, b"")
