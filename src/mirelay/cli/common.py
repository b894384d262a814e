"""Signal handling, error reporting, logging and output that all commands share."""

import asyncio
import logging
import os
import sys
import time
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager, redirect_stdout
from typing import Any, TextIO, TypeVar

import click
import msgspec

from mirelay.cli.output_watchdog import SIGNAL_EXIT_CODE_BASE
from mirelay.cli.signals import HANGUP_SIGNAL, handle_stop_signals
from mirelay.protocol.errors import RequestError
from mirelay.protocol.rules_versions import UpgradeRequiredError
from mirelay.storage.files import FULL_DISK_ERRNOS

_Result = TypeVar("_Result")

# Every error for invalid input derives from ValueError, and every I/O failure from OSError.
_EXPECTED_ERRORS = (
    RequestError,
    UpgradeRequiredError,
    ValueError,
    OSError,
    ImportError,
    MemoryError,
)
# `timeout` signals both its child and its process group, and a held key repeats.
_DUPLICATE_SIGNAL_S = 1.0

_logger = logging.getLogger(__name__)

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
_OUTPUT_KEY = "mirelay.output"


def _reserve_output(context: click.Context, parameter: click.Parameter, as_json: bool) -> bool:
    if as_json:
        context.meta[_OUTPUT_KEY] = context.with_resource(_redirect_to_stderr())
    return as_json


@contextmanager
def _redirect_to_stderr() -> Iterator[TextIO]:
    output = sys.stdout
    if output is sys.__stdout__ and output and sys.stderr:  # Not closed or captured.
        # Child processes and native code write to the descriptor. It is never restored, because
        # their buffers are flushed as late as the exit.
        descriptor = os.dup(output.fileno())
        os.dup2(sys.stderr.fileno(), output.fileno())
        output = open(descriptor, "w", encoding=output.encoding, closefd=False)  # noqa: SIM115
    with redirect_stdout(sys.stderr):
        yield output


def get_reserved_output() -> TextIO | None:
    """Return the original standard output, if `exclusive_json_option` has redirected it."""
    context = click.get_current_context(silent=True)
    return context.meta.get(_OUTPUT_KEY) if context else None


# For commands that run a task's code, which may print. Only `print_result` reaches stdout.
exclusive_json_option = click.option(
    "--json", "as_json", is_flag=True, callback=_reserve_output, help="Print JSON."
)


def configure_logging(*, is_verbose: bool = False) -> None:
    """Log to standard error. The root command calls this, and later calls have no effect."""
    if logging.getLogger().handlers:
        return
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    logging.getLogger("mirelay").setLevel(logging.DEBUG if is_verbose else logging.INFO)


@contextmanager
def report_expected_errors() -> Iterator[None]:
    """Convert invalid input, refusals and I/O failures to one line and exit code 1."""
    try:
        yield
    except BrokenPipeError:
        raise  # Click exits silently when the reader of standard output has closed it.
    except _EXPECTED_ERRORS as error:
        _logger.debug("The command failed.", exc_info=True)
        raise click.ClickException(_format_error(error)) from error


def _format_error(error: Exception) -> str:
    if isinstance(error, OSError) and error.errno in FULL_DISK_ERRNOS and error.filename:
        return (
            f"Cannot write {error.filename}: {error.strerror}. "
            "Free some space on that disk, and repeat this command."
        )
    if isinstance(error, MemoryError) or "failed to map segment" in str(error):
        return f"Not enough memory: close other programs, or raise `ulimit -v`. {error}"
    return str(error) or type(error).__name__


def run_command(coroutine: Coroutine[Any, Any, _Result], *, is_final: bool = True) -> _Result:
    """Run `coroutine` and return its result.

    SIGINT, SIGTERM, SIGQUIT and SIGHUP cancel it, so that its cleanup runs, and the exit code is
    then 128 plus the signal number. A later signal cancels the cleanup, unless it is SIGHUP or
    arrives within `_DUPLICATE_SIGNAL_S` of the first. Unless `is_final`, a signal also ends the
    command if `coroutine` returns, because further work would follow.
    """
    signal_numbers: list[int] = []
    with report_expected_errors():
        result = asyncio.run(_run_until_signal(coroutine, signal_numbers.append))
    if signal_numbers and not is_final:
        raise click.exceptions.Exit(SIGNAL_EXIT_CODE_BASE + signal_numbers[0])
    return result


async def _run_until_signal(
    coroutine: Coroutine[Any, Any, _Result], record_signal: Callable[[int], None]
) -> _Result:
    task = asyncio.create_task(coroutine)
    received_signals: list[int] = []
    first_signal_time = 0.0

    def cancel_task(signal_number: int) -> None:
        nonlocal first_signal_time
        now = time.monotonic()
        if not received_signals:
            first_signal_time = now
        elif signal_number == HANGUP_SIGNAL or now - first_signal_time < _DUPLICATE_SIGNAL_S:
            return
        received_signals.append(signal_number)
        task.cancel()

    try:
        with handle_stop_signals(cancel_task, record_signal):
            return await task
    except asyncio.CancelledError:
        if not received_signals:
            raise
        raise click.exceptions.Exit(SIGNAL_EXIT_CODE_BASE + received_signals[0]) from None


def print_result(result: object, as_json: bool, text: str | None = None) -> None:
    """Print `result` as JSON or, without `as_json`, print `text` or one line per field."""
    fields = msgspec.to_builtins(result, enc_hook=str)
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(fields)), get_reserved_output())
    else:
        click.echo("\n".join(_format_fields(fields)) if text is None else text)


def _format_fields(value: object, key: str = "") -> Iterator[str]:
    if isinstance(value, Mapping):
        for name, item in value.items():
            yield from _format_fields(item, f"{key}.{name}" if key else str(name))
    elif isinstance(value, list | tuple):
        for index, item in enumerate(value):
            yield from _format_fields(item, f"{key}[{index}]")
    else:
        yield f"{key}: {value}" if key else str(value)
