"""The `network` commands that change how turns are trained and judged.

Each imports `operator.recipes` itself, because the other commands do not need NumPy.
"""

import asyncio
import signal
import sys
from contextlib import ExitStack
from pathlib import Path

import click

from mirelay.cli.common import report_expected_errors
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
    create_progress_reporter,
    describe_change,
    describe_settings,
    explanation_option,
    parse_assignments,
)
from mirelay.operator.administration import Operator

_DATA_PATH = click.Path(exists=True, path_type=Path)


@create_operator_command("recipe")
async def print_recipe(operator: Operator) -> Output:
    """Show the current training recipe."""
    from mirelay.operator.recipes import fetch_recipe

    return describe_settings(await fetch_recipe(operator))


@create_operator_command("set-recipe")
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@explanation_option
async def set_recipe(operator: Operator, assignments: tuple[str, ...], explanation: str) -> Output:
    """Change the learning rate or its schedule for later turns. Open turns keep theirs."""
    from mirelay.operator.recipes import change_recipe

    values = parse_assignments(assignments)
    return describe_change(await change_recipe(operator, values, explanation))


@create_operator_command("recalibrate")
@click.argument("assignments", metavar="[KEY=VALUE]...", nargs=-1)
@click.option("--training-data", type=_DATA_PATH, required=True, help="For the trial turns.")
@click.option("--secret-data", type=_DATA_PATH, required=True, help="The validators' dataset.")
@click.option("--step-count", type=POSITIVE_INTEGER, help="Of a turn. Default: timed here.")
@explanation_option
def recalibrate_gate(
    operator: Operator,
    assignments: tuple[str, ...],
    training_data: Path,
    secret_data: Path,
    step_count: int | None,
    explanation: str,
) -> Output:
    """Measure the gate's limits again on the head, with any changes to the recipe."""
    from mirelay.operator.recipes import recalibrate_network

    coroutine = recalibrate_network(
        operator,
        parse_assignments(assignments),
        explanation,
        training_data=training_data,
        secret_data=secret_data,
        step_count=step_count,
        on_progress=create_progress_reporter("Calibrating"),
    )
    # `run_command` handles signals in the event loop, which the calibration blocks.
    with report_expected_errors(), ExitStack() as stack:
        for number in (signal.SIGINT, signal.SIGTERM):
            stack.callback(signal.signal, number, signal.signal(number, _exit_on_signal))
        return describe_change(asyncio.run(coroutine))


def _exit_on_signal(number: int, frame: object) -> None:
    sys.exit(128 + number)


COMMANDS = (print_recipe, set_recipe, recalibrate_gate)
