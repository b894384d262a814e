import io
import threading
from contextlib import redirect_stderr, redirect_stdout

import click
from rich.console import Console

from mirelay.cli.terminal import convert_output_errors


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
