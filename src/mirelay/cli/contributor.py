"""`mirelay check` and `mirelay contribute`. They import NumPy and torch only when they run."""

from pathlib import Path
from typing import Any

import click

from mirelay.cli.common import print_result, run_command
from mirelay.cli.terminal import end_on_interrupt
from mirelay.cli.work_options import add_turn_options, add_work_options, privacy_option
from mirelay.contributor.state import StateDirectory


@click.command()
@add_work_options
@end_on_interrupt()
def check(
    data: Path,
    include: tuple[str, ...],
    exclude: tuple[str, ...],
    reset_selection: bool,
    task: str | None,
    directory: StateDirectory,
    as_json: bool,
    **limits: Any,
) -> None:
    """Find out whether this machine, its link and DATA will do, with a practice turn.

    Nothing is submitted, and no voucher or deposit is needed. The exit code is 1 if they will not.
    """
    from mirelay.cli.check_text import format_report
    from mirelay.cli.data_selection import confirm_selection, store_exclusions
    from mirelay.cli.sessions import Session, create_limits

    store_exclusions(directory, data, exclude)
    with directory.lock_device() as device:
        session = Session(device, data, task, create_limits(**limits))
        specification = run_command(session.verify_check(), is_final=False)
        confirm_selection(directory, specification, data, include, exclude, reset_selection)
        session.prepare_data(specification)
        report = run_command(session.run_check())
    print_result(report, as_json, format_report(report))
    if not report.has_passed:
        raise click.exceptions.Exit(1)


@click.command()
@click.option("--once", is_flag=True, help="Stop after the verdict of one turn.")
@privacy_option
@add_turn_options
@add_work_options
@end_on_interrupt()
def contribute(
    data: Path,
    once: bool,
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
    """Queue for turns, train on DATA, and print a receipt for each turn.

    DATA never leaves this machine. Ctrl-C keeps the ticket and the downloads. With --json, each
    receipt is one line.
    """
    from mirelay.cli.data_selection import confirm_selection, store_exclusions
    from mirelay.cli.sessions import Session, create_limits

    store_exclusions(directory, data, exclude)
    with directory.lock_device() as device:
        session = Session(device, data, task, create_limits(**limits))
        session.accepts_weaker_privacy = accept_weaker_privacy
        session.run_contribution(
            1 if once else None,
            max_deposit,
            lambda task: confirm_selection(
                directory, task, data, include, exclude, reset_selection
            ),
            allow_battery=allow_battery,
            as_json=as_json,
        )
