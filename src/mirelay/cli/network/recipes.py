"""The `network` commands that change how turns are trained and judged.

Each imports `operator.recipes` itself, because the other commands do not need NumPy.
"""

from pathlib import Path

import click

from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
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
@click.argument("assignments", metavar="[KEY=VALUE]...", nargs=-1)
@click.option("--secret-data", type=_DATA_PATH, help="Needed except for the rate and its schedule.")
@click.option("--step-count", type=POSITIVE_INTEGER, help="Of a turn on the operator's machine.")
@explanation_option
async def set_recipe(
    operator: Operator,
    assignments: tuple[str, ...],
    secret_data: Path | None,
    step_count: int | None,
    explanation: str,
) -> Output:
    """Change the recipe for later turns. Open turns keep theirs."""
    from mirelay.operator.recipes import change_recipe

    values = parse_assignments(assignments)
    return describe_change(
        await change_recipe(
            operator, values, explanation, secret_data=secret_data, step_count=step_count
        )
    )


COMMANDS = (print_recipe, set_recipe)
