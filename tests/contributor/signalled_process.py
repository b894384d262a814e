"""A command that appends each step of its stop to the file in its first argument.

Its cleanup prints, and ends at SIGUSR1. SIGUSR2 allows suspension.
"""

import asyncio
import signal
import sys
from pathlib import Path

import click

from mirelay.cli.common import run_command
from mirelay.cli.terminal import convert_output_errors, restrict_suspension


def record_step(step):
    with Path(sys.argv[1]).open("a") as file:
        print(step, file=file)


async def print_until_stopped():
    can_exit, is_suspendable = asyncio.Event(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, can_exit.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, is_suspendable.set)

    def can_suspend():
        record_step("suspension")
        return is_suspendable.is_set()

    restrict_suspension(can_suspend)
    async with convert_output_errors():
        try:
            record_step("started")
            while True:
                click.echo("Running.")
                await asyncio.sleep(0.05)
        finally:
            click.echo("Stopping.")
            record_step("stopping")
            await can_exit.wait()
            record_step("stopped")


if __name__ == "__main__":
    click.Command("run", callback=lambda: run_command(print_until_stopped()))([])
