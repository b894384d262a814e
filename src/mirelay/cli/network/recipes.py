"""The `network` commands that change how turns are trained and judged.

Each imports `operator.recipes` itself, because the other commands do not need NumPy.
"""

from pathlib import Path

import click
from msgspec.structs import asdict

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    create_progress_reporter,
    directory_option,
    explanation_option,
    format_change,
    parse_assignments,
)
from mirelay.operator.administration import Operator

_DATA_PATH = click.Path(exists=True, path_type=Path)


@click.command("recipe")
@directory_option
@json_option
def print_recipe(directory: Path, as_json: bool) -> None:
    """Show the current training recipe."""
    from mirelay.operator.recipes import fetch_recipe

    recipe = run_command(fetch_recipe(Operator.load(directory)))
    lines = [f"{key}: {value}" for key, value in asdict(recipe).items()]
    print_result(recipe, as_json, "\n".join(lines))


@click.command("set-recipe")
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@explanation_option
@directory_option
@json_option
def set_recipe(
    assignments: tuple[str, ...], explanation: str, directory: Path, as_json: bool
) -> None:
    """Change the learning rate or its schedule for later turns. Open turns keep theirs."""
    from mirelay.operator.recipes import change_recipe

    values = parse_assignments(assignments)
    change = run_command(change_recipe(Operator.load(directory), values, explanation))
    lines = format_change(change.previous, change.current, change.revision, change.receipt)
    print_result(change, as_json, "\n".join(lines))


@click.command("recalibrate")
@click.argument("assignments", metavar="[KEY=VALUE]...", nargs=-1)
@click.option("--training-data", type=_DATA_PATH, required=True, help="For the trial turns.")
@click.option("--secret-data", type=_DATA_PATH, required=True, help="The validators' dataset.")
@click.option("--step-count", type=POSITIVE_INTEGER, help="Of a turn. Default: timed here.")
@explanation_option
@directory_option
@json_option
def recalibrate_gate(
    assignments: tuple[str, ...],
    training_data: Path,
    secret_data: Path,
    step_count: int | None,
    explanation: str,
    directory: Path,
    as_json: bool,
) -> None:
    """Measure the gate's limits again on the head, with any changes to the recipe."""
    from mirelay.operator.recipes import recalibrate_network

    change = run_command(
        recalibrate_network(
            Operator.load(directory),
            parse_assignments(assignments),
            explanation,
            training_data=training_data,
            secret_data=secret_data,
            step_count=step_count,
            on_progress=create_progress_reporter("Calibrating"),
        )
    )
    lines = format_change(change.previous, change.current, change.revision, change.receipt)
    lines += [f"Warning: {warning}" for warning in change.warnings]
    print_result(change, as_json, "\n".join(lines))


COMMANDS = (print_recipe, set_recipe, recalibrate_gate)
