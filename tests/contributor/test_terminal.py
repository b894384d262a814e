import io
import signal
import subprocess
import sys
import threading
from contextlib import redirect_stderr, redirect_stdout

import click
import pytest
from rich.console import Console

from mirelay.cli.terminal import convert_output_errors

BLOCKED_PROGRAM = """
import asyncio, os, signal, sys, threading, time
from mirelay.cli import common, terminal
terminal._STOP_OUTPUT_TIMEOUT_S = 0.1
def repeat_signal():
    while True:
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGTERM)
async def print_until_stopped():
    with terminal.convert_output_errors():
        print("x" * 10**7)
        if sys.argv[1] == "finished":
            return threading.Thread(target=repeat_signal, daemon=True).start()
        signal.raise_signal(signal.SIGTERM)
        await asyncio.Event().wait()
common.run_command(print_until_stopped())
"""


def test_blocked_output_delays_no_caller_and_keeps_its_order():
    can_write, caller = threading.Event(), threading.current_thread()

    class BlockedTerminal(io.BytesIO):
        def write(self, data):
            assert threading.current_thread() is not caller
            can_write.wait()
            return super().write(data)

    stream = io.TextIOWrapper(BlockedTerminal(), "utf-8")
    with redirect_stdout(stream), redirect_stderr(stream), convert_output_errors():
        try:
            click.echo("receipt")
            click.echo("activity", err=True)
            Console(stderr=True).print("warning")
        finally:
            can_write.set()
    assert stream.buffer.getvalue().split() == [b"receipt", b"activity", b"warning"]


@pytest.mark.parametrize("state", ["running", "finished"])
def test_stop_signal_ends_a_process_whose_output_is_blocked(state):
    command = [sys.executable, "-c", BLOCKED_PROGRAM, state]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.wait(30) == -signal.SIGTERM
