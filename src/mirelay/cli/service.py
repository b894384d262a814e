"""`mirelay service`. It imports NumPy only after the service's environment is set."""

import contextlib
import logging
import os
import re
import sys
from pathlib import Path
from typing import Any

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.work_options import add_turn_options, add_work_options, privacy_option
from mirelay.contributor.service import settings as service_files
from mirelay.contributor.service.managers import ServiceError, create_manager
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification

_MAX_LOG_BYTES = 1 << 20
_STORED_VARIABLE = re.compile(
    r"MIRELAY_(?!PASSPHRASE|DIRECTORY)\w+|\w+_(NUM|MAXIMUM)_THREADS|(?i:(https?|no)_proxy)"
    r"|HF_(HOME|ENDPOINT|HUB_\w+)|XDG_CACHE_HOME|SSL_CERT_FILE|PYTHONPATH"
)


@click.group()
def service() -> None:
    """Contribute in the background, from each login on."""


@service.command()
@click.option(
    "--hours",
    type=service_files.parse_hours,
    default="0-24",
    metavar="FROM-TO",
    help="Start turns only in this range of local time, such as 22:00-07:00.",
)
@privacy_option
@add_turn_options
@add_work_options
@click.pass_context
def install(
    context: click.Context,
    /,
    data: Path,
    hours: service_files.Hours,
    accept_weaker_privacy: bool,
    allow_battery: bool,
    max_deposit: int | None,
    include: tuple[str, ...],
    exclude: tuple[str, ...],
    reset_selection: bool,
    task: str | None,
    directory: StateDirectory,
    as_json: bool,
    **limits: Any,
) -> None:
    """Start the service on DATA, or replace its settings. It needs no administrator rights."""
    from mirelay.cli.data_selection import confirm_selection, store_exclusions
    from mirelay.cli.service_process import fetch_turn_ids
    from mirelay.cli.sessions import Session, create_limits

    def select_data(specification: TaskSpecification) -> None:
        confirm_selection(directory, specification, data, include, exclude, reset_selection)

    async def fetch_specification() -> TaskSpecification:
        async with directory.create_client() as client:
            return (await client.get_genesis()).task

    store_exclusions(directory, data, exclude)
    manager = create_manager(directory.path)
    with contextlib.ExitStack() as rollback:
        if is_installed := manager.get_definition_path().exists():
            # Before the stop, which delivers the running turn if the selection allows that.
            select_data(run_command(fetch_specification(), is_final=False))
            manager.uninstall_service()  # It holds the device lock.
            rollback.callback(manager.install_service)
        with directory.lock_device() as device:
            session = Session(device, data, task, create_limits(**limits))
            session.accepts_weaker_privacy = accept_weaker_privacy
            session.prepare_contribution(
                max_deposit, None if is_installed else select_data, can_resume_turn=False
            )
        turn_ids = run_command(fetch_turn_ids(directory), is_final=False)
        rollback.pop_all()
    settings = service_files.ServiceSettings(
        data_path=bytes(data.absolute()),
        trusted_task=str(Path(task).absolute()) if task and Path(task).exists() else task,
        hours=hours,
        allows_battery=allow_battery,
        max_deposit=max_deposit,
        limits=limits,
        environment={key: os.environ[key] for key in os.environ if _STORED_VARIABLE.fullmatch(key)},
        previous_turn_id=max(turn_ids, default=0),
    )
    service_files.save_settings(directory, settings)
    manager.install_service()
    context.invoke(status, directory=directory, as_json=as_json)


@service.command()
@directory_option
@json_option
def status(directory: StateDirectory, as_json: bool) -> None:
    """Show the service's settings, and what it is doing. Exit with 1 if it is not installed."""
    settings, manager = service_files.load_settings(directory), create_manager(directory.path)
    if not manager.is_registered():
        raise ServiceError(f"{manager.name} is not installed. Run `mirelay service install DATA`.")
    problem, lines = service_files.load_progress(directory).problem, _read_log_lines(directory)
    result = {
        "name": manager.name,
        "data_path": click.format_filename(settings.data_path),
        "hours": str(settings.hours),
        "allows_battery": settings.allows_battery,
        "problem": problem,
        "last_log_line": lines[-1] if lines else None,
    }
    power = "also on battery" if settings.allows_battery else "while plugged in"
    text = (
        f"Service: {manager.name}, from each login on\nData:    {result['data_path']}\n"
        f"Turns:   {settings.hours}, {power}\n"
        + (f"Waiting: {problem}" if problem else f"Log:     {result['last_log_line'] or 'empty'}")
    )
    print_result(result, as_json, text)


@service.command()
@click.option("--line-count", type=click.IntRange(1), default=50, show_default=True)
@directory_option
@json_option
def logs(line_count: int, directory: StateDirectory, as_json: bool) -> None:
    """Print the end of the service's log."""
    lines = _read_log_lines(directory)[-line_count:]
    print_result(lines, as_json, "\n".join(lines) or "The log is empty.")


@service.command()
@directory_option
@json_option
def uninstall(directory: StateDirectory, as_json: bool) -> None:
    """Stop and remove the service. The account, its credits and its ticket remain."""
    manager = create_manager(directory.path)
    manager.uninstall_service()
    service_files.remove_settings(directory)
    print_result({"name": manager.name}, as_json, "The service is removed. Your credits remain.")


@service.command(hidden=True)
@directory_option
def run(directory: StateDirectory) -> None:
    """Take one turn and exit. The system's service manager repeats this command."""
    _redirect_output(directory.path / service_files.LOG_FILE_NAME)
    settings = service_files.load_settings(directory)
    os.environ.update(settings.environment)
    sys.path += filter(None, settings.environment.get("PYTHONPATH", "").split(os.pathsep))
    from mirelay.cli.service_process import ServiceProcess

    ServiceProcess(directory, settings).run_once()


def _redirect_output(path: Path) -> None:
    """Task Scheduler keeps no output, so all systems use the same file."""
    if path.exists() and path.stat().st_size > _MAX_LOG_BYTES:
        path.replace(path.with_suffix(".old.log"))
    sys.stdout = sys.stderr = path.open("a", 1, "utf-8", "backslashreplace")
    for descriptor in (1, 2):
        os.dup2(sys.stderr.fileno(), descriptor)
    logging.basicConfig(format="%(asctime)s %(message)s", force=True)
    # Without a desktop, it logs a traceback for each notification, whose text is in the log anyway.
    logging.getLogger("desktop_notifier").setLevel(logging.ERROR)


def _read_log_lines(directory: StateDirectory) -> list[str]:
    path = directory.path / service_files.LOG_FILE_NAME
    return path.read_text("utf-8", "replace").splitlines() if path.exists() else []
