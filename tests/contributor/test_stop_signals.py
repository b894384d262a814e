"""Stop signals of every command: with blocked output, and with a task that forks."""

import asyncio
import os
import signal
import subprocess
import sys
from contextlib import contextmanager

import pytest

from tests.support.commands import run_mirelay_process
from tests.support.contributor.terminal import create_full_pipe
from tests.support.waiting import TIMEOUT_S, wait_until

# The command's body is `sys.argv[1]`. It receives the signal `sys.argv[2]` after 0.5 s.
PROGRAM = """
import asyncio, logging, os, signal, sys, threading, time, click
from mirelay.cli import common, main, output_watchdog, terminal
output_watchdog.STOP_OUTPUT_TIMEOUT_S = terminal._STOP_OUTPUT_TIMEOUT_S = 0.2
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGHUP, signal.SIG_DFL)
send_signal = threading.Timer(0.5, os.kill, (os.getpid(), int(sys.argv[2]))).start
async def log_in_loop():
    send_signal()
    logging.error("message")
async def log_in_thread():
    send_signal()
    await asyncio.to_thread(logging.error, "message")
async def log_in_cleanup():
    try:
        send_signal()
        await asyncio.Event().wait()
    finally:
        logging.error("message")
async def deliver_result():
    async with terminal.convert_output_errors():
        try:
            send_signal()
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(1.5)
            os._exit(7)
def print_outside_loop():
    send_signal()
    click.echo("result")
def run_body():
    if coroutine := globals()[sys.argv[1]]():
        common.run_command(coroutine)
main.main.get_command = lambda *_: click.Command("body", callback=run_body)
main.main(["body"])
"""
FORKING_PROGRAM = """
import asyncio, multiprocessing, signal, time
from mirelay.cli import common
def terminate_children():
    for _ in range(50):
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(2,))
        child.start()
        child.terminate()
        child.join()
        assert child.exitcode == -signal.SIGTERM, child.exitcode
    assert not signal.pthread_sigmask(signal.SIG_BLOCK, ())
common.run_command(asyncio.to_thread(terminate_children))
"""


@contextmanager
def open_full_pipe():
    descriptors = create_full_pipe()
    try:
        yield descriptors[1]
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


def run_with_blocked_output(body, number):
    with open_full_pipe() as output:
        command = [sys.executable, "-c", PROGRAM, body, str(int(number))]
        environment = {key: value for key, value in os.environ.items() if key != "PYTHONUNBUFFERED"}
        return subprocess.run(
            command, stdout=output, stderr=output, env=environment, timeout=TIMEOUT_S
        ).returncode


@pytest.mark.parametrize(
    ("body", "number"),
    [
        *(("log_in_loop", item) for item in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)),
        ("log_in_thread", signal.SIGTERM),
        ("log_in_cleanup", signal.SIGQUIT),
        ("print_outside_loop", signal.SIGINT),
    ],
)
def test_one_signal_ends_a_command_whose_output_is_blocked(body, number):
    assert run_with_blocked_output(body, number) == 128 + number


def test_blocked_output_does_not_shorten_an_orderly_stop():
    assert run_with_blocked_output("deliver_result", signal.SIGTERM) == 7


async def test_withdrawal_whose_result_was_dropped_is_resumed(network):
    state = await network.create_account()
    balance = (await network.get_account(state)).balance
    arguments = ("withdraw", "1", "--payout-reference", "payee", "--directory", state.path)
    with open_full_pipe() as output:
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "mirelay", *arguments, stdout=output
        )
        await wait_until(lambda: network.get_account(state), lambda item: item.balance < balance)
        process.terminate()
        assert await asyncio.wait_for(process.wait(), TIMEOUT_S) == 128 + signal.SIGTERM
    exit_code, text, _ = await run_mirelay_process(*arguments)
    assert (exit_code, "not a second withdrawal" in text) == (0, True)


def test_terminating_a_forked_child_stops_only_that_child():
    command = [sys.executable, "-c", FORKING_PROGRAM]
    assert subprocess.run(command, timeout=TIMEOUT_S).returncode == 0
