"""Every way of ending a command from outside runs its whole cleanup."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys

import pytest

from tests.support.waiting import TIMEOUT_S, wait_until

INFINITE_TRAINING_PROGRAM = """
import asyncio, fcntl, termios
from mirelay.cli.main import main
from mirelay.contributor.host import Contributor
fcntl.ioctl(0, termios.TIOCSCTTY, 0)
Contributor.run_step = lambda contributor: asyncio.Event().wait()
main()
"""


@pytest.fixture(autouse=True)
def _restore_hangup_signal():
    """Children inherit an ignored SIGHUP from a test run under `nohup`."""
    handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    yield
    signal.signal(signal.SIGHUP, handler)


@contextlib.asynccontextmanager
async def run_process(directory, *prefix):
    (path := directory / "steps").touch()

    async def wait_for_step(step):
        await wait_until(lambda: asyncio.to_thread(path.read_text), lambda text: step in text)

    command = [*prefix, sys.executable, "-m", "tests.contributor.signalled_process", path]
    with await asyncio.to_thread(subprocess.Popen, command, stdout=subprocess.PIPE) as process:
        process.wait_for_step = wait_for_step
        try:
            await wait_for_step("started")
            yield process
        finally:
            process.kill()


async def finish_cleanup(process):
    """Return the number of the signal that the exit code names."""
    await process.wait_for_step("stopping")
    process.send_signal(signal.SIGHUP)  # Both the kernel and the shell report a closed terminal.
    process.send_signal(signal.SIGUSR1)
    await process.wait_for_step("stopped")
    return process.wait(TIMEOUT_S) - 128


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM])
async def test_signal_runs_the_cleanup(tmp_path, number):
    async with run_process(tmp_path) as process:
        process.send_signal(number)
        assert await finish_cleanup(process) == number


async def test_closed_pipe_is_a_hangup(tmp_path):
    async with run_process(tmp_path) as process:
        process.stdout.close()
        assert await finish_cleanup(process) == signal.SIGHUP


async def test_nohup_ignores_a_hangup(tmp_path):
    async with run_process(tmp_path, "nohup") as process:
        process.send_signal(signal.SIGHUP)
        await asyncio.to_thread(process.stdout.read, 100)  # It still prints.
        process.terminate()
        assert await finish_cleanup(process) == signal.SIGTERM


async def test_ctrl_z_suspends_only_when_allowed(tmp_path):
    async with run_process(tmp_path) as process:
        process.send_signal(signal.SIGTSTP)
        await process.wait_for_step("suspension")
        process.send_signal(signal.SIGUSR2)
        process.terminate()
        await process.wait_for_step("stopping")
        process.send_signal(signal.SIGTSTP)
        _, status = await asyncio.to_thread(os.waitpid, process.pid, os.WUNTRACED)
        assert os.WIFSTOPPED(status)


@pytest.mark.slow
async def test_closing_the_terminal_during_a_turn_withdraws_it_at_no_cost(network):
    state, (primary, secondary) = await network.create_account(), os.openpty()
    arguments = ["contribute", network.create_options().data_path, "--allow-battery"]
    process = await asyncio.create_subprocess_exec(
        *[sys.executable, "-c", INFINITE_TRAINING_PROGRAM, *arguments, "--directory", state.path],
        stdin=secondary,
        stdout=secondary,
        stderr=secondary,
        start_new_session=True,
        env=os.environ | {"TERM": "xterm"},
    )
    loop = asyncio.get_running_loop()
    loop.add_reader(primary, os.read, primary, 65536)
    try:
        await wait_until(network.client.get_status, lambda status: status.open_turns)
    finally:
        loop.remove_reader(primary)
        os.close(primary)
        os.close(secondary)
    assert await asyncio.wait_for(process.wait(), TIMEOUT_S) == 128 + signal.SIGHUP
    settlement = (await network.wait_for_turn(1)).settlement
    assert (settlement.reason_code, settlement.forfeited) == ("withdrawn", 0)
