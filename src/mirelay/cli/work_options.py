"""The options that `check`, `contribute` and `service install` share."""

import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import exclusive_json_option
from mirelay.cli.device_option import device_option
from mirelay.protocol.types import MAX_INTEGER
from mirelay.tasks.compute.thread_environment import create_thread_environment

_Command = TypeVar("_Command", bound=Callable[..., Any])


def _limit_threads(context: click.Context, parameter: click.Parameter, count: int | None) -> None:
    """NumPy and torch read the variables on import, so neither may be loaded yet."""
    if count is not None:
        os.environ.update(create_thread_environment(min(count, os.cpu_count() or 1)))
        from mirelay.weights.parallel import limit_core_count

        limit_core_count(count)


def _check_limit(
    context: click.Context, parameter: click.Parameter, limit: float | None
) -> float | None:
    if limit is not None and not 0 < limit < math.inf:
        raise click.BadParameter(f"{limit} is not a positive number.")
    return limit


def _create_limit_option(name: str, unit: str, description: str) -> Callable[[_Command], _Command]:
    return click.option(name, type=float, metavar=unit, callback=_check_limit, help=description)


def add_work_options(command: _Command) -> _Command:
    decorators: list[Callable[[_Command], _Command]] = [
        click.argument("data", type=click.Path(exists=True, path_type=Path)),
        click.option(
            "--include",
            multiple=True,
            metavar="PATTERN",
            help="Use only the matching files and directories of DATA. An exact name also selects "
            "one that looks private, such as Screenshots. Repeatable, and stored.",
        ),
        click.option(
            "--exclude",
            multiple=True,
            metavar="PATTERN",
            help="Never use the matching files and directories of DATA. Repeatable, and stored.",
        ),
        click.option(
            "--reset-selection",
            is_flag=True,
            help="First delete the stored patterns and confirmed directories of DATA.",
        ),
        click.option(
            "--threads",
            type=click.IntRange(1),
            metavar="COUNT",
            callback=_limit_threads,
            expose_value=False,
            help="Compute with at most this many threads. Default: one per core, up to 8.",
        ),
        device_option,
        _create_limit_option("--max-download", "MBIT_S", "Limit downloads, in Mbit/s."),
        _create_limit_option("--max-upload", "MBIT_S", "Limit uploads, in Mbit/s."),
        _create_limit_option("--max-disk", "GB", "Limit the size of the state directory."),
        click.option(
            "--task",
            metavar="FILE|MODULE:ATTRIBUTE",
            help="Trust and run your copy of the network's task, if it has the pinned hash.",
        ),
        directory_option,
        exclusive_json_option,
    ]
    for decorator in reversed(decorators):
        command = decorator(command)
    return command


def add_turn_options(command: _Command) -> _Command:
    command = click.option(
        "--max-deposit",
        type=click.IntRange(1, MAX_INTEGER),
        metavar="CREDITS",
        help="Agree to deposits up to this. Default: what you last agreed to, or at first the "
        "current.",
    )(command)
    # Off by default, because a laptop that sleeps or shuts down during a turn loses its work. It
    # suits a machine whose battery outlasts a turn (journal/contributor-experience.md).
    description = "Also take turns on battery power."
    return click.option("--allow-battery", is_flag=True, help=description)(command)


privacy_option = click.option(
    "--accept-weaker-privacy",
    is_flag=True,
    help="Agree to the current recipe, although the operator has raised or removed epsilon.",
)
