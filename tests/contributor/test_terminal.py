import asyncio
import io
import os
import signal
import subprocess
import sys
import threading
from contextlib import redirect_stderr, redirect_stdout, suppress

import click
import pytest
from rich.console import Console

from mirelay.cli.terminal import convert_output_errors
from tests.support.contributor.terminal import create_full_pipe
from tests.support.waiting import wait_until

BLOCKED_PROGRAM = """
import asyncio, os, signal, sys, threading, time
from mirelay.cli import common, terminal
terminal._STOP_OUTPUT_TIMEOUT_S = 0.1
state, number = sys.argv[1], signal.Signals[sys.argv[2]]
signal.signal(signal.SIGHUP, signal.SIG_DFL)
def repeat_signal():
    while True:
        time.sleep(1)
        os.kill(os.getpid(), number)
async def print_until_stopped():
    async with terminal.convert_output_errors():
        print("x" * 10**7)
        if state == "finished":
            return threading.Thread(target=repeat_signal, daemon=True).start()
        signal.raise_signal(number)
        if state == "finishing":
            return
        try:
            await asyncio.Event().wait()
        finally:
            if state == "failing":
                raise OSError("The cleanup failed.")
common.run_command(print_until_stopped())
"""
SIGNALLED_COMMAND = """
import click, signal
from mirelay.cli import main, terminal
terminal._STOP_OUTPUT_TIMEOUT_S, echo = 0.1, click.echo
def signal_and_echo(*arguments, **keywords):
    signal.raise_signal(signal.SIGTERM)
    echo(*arguments, **keywords)
click.echo = signal_and_echo
main.main()
"""
INTERRUPTED_COMMAND = """
import click, signal
from mirelay.cli import main, sessions
signal.signal(signal.SIGINT, signal.default_int_handler)
click.echo = lambda *_, **__: None
sessions.index_with_progress = lambda *_, **__: signal.raise_signal(signal.SIGINT)
main.main()
"""


async def test_blocked_output_delays_no_caller_and_keeps_its_order():
    can_write, caller = threading.Event(), threading.current_thread()

    class BlockedTerminal(io.BytesIO):
        def write(self, data):
            assert threading.current_thread() is not caller
            can_write.wait()
            return super().write(data)

    stream = io.TextIOWrapper(BlockedTerminal(), "utf-8")
    with redirect_stdout(stream), redirect_stderr(stream):
        async with convert_output_errors():
            try:
                click.echo("receipt")
                click.echo("activity", err=True)
                sys.stdout.buffer.write(b"bytes\n")
                print("wrapped", file=io.TextIOWrapper(sys.stdout.buffer, "utf-8"), flush=True)
                Console(stderr=True).print("warning")
            finally:
                can_write.set()
    assert stream.buffer.getvalue().split() == [
        b"receipt",
        b"activity",
        b"bytes",
        b"wrapped",
        b"warning",
    ]


@pytest.mark.parametrize(
    ("state", "signal_name"),
    [
        *((state, "SIGTERM") for state in ("running", "failing", "finishing", "finished")),
        ("finished", "SIGHUP"),
        ("finished", "SIGQUIT"),
    ],
)
def test_stop_signal_ends_a_process_whose_output_is_blocked(state, signal_name):
    command = [sys.executable, "-c", BLOCKED_PROGRAM, state, signal_name]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.wait(30) == -signal.SIGTERM


@pytest.mark.slow
async def test_stop_signal_ends_a_withdrawal_whose_output_is_blocked(network):
    state = await network.create_account()
    balance = (await network.get_account(state)).balance
    read_descriptor, write_descriptor = create_full_pipe()
    arguments = ("withdraw", "1", "--payout-reference", "payee", "--directory", state.path)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "mirelay", *arguments, stdout=write_descriptor
    )
    try:
        await wait_until(lambda: network.get_account(state), lambda item: item.balance < balance)
        await asyncio.sleep(2)  # The process has no observable state between reply and write.
        process.terminate()
        await asyncio.wait_for(process.wait(), 20)
    finally:
        os.close(read_descriptor)
        os.close(write_descriptor)
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


@pytest.mark.parametrize("command", ["check", "contribute"])
@pytest.mark.parametrize(
    ("program", "number"),
    [(SIGNALLED_COMMAND, signal.SIGTERM), (INTERRUPTED_COMMAND, signal.SIGINT)],
    ids=["loop", "indexing"],
)
async def test_stop_signal_ends_a_command_whose_first_message_is_blocked(
    network, command, program, number
):
    state, data_path = await network.create_account(), network.create_options().data_path
    read_descriptor, write_descriptor = create_full_pipe()
    arguments = (command, data_path, "--directory", state.path)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, *arguments, stderr=write_descriptor
    )
    try:
        assert await asyncio.wait_for(process.wait(), 60) == -number
    finally:
        os.close(read_descriptor)
        os.close(write_descriptor)
        with suppress(ProcessLookupError):
            process.kill()
