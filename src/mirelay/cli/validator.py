"""`mirelay validator`: run one validator."""

from pathlib import Path

import click

from mirelay.cli.common import run_command
from mirelay.protocol.node_config import ValidatorConfig, load_config


@click.command()
@click.argument("config", type=click.Path(dir_okay=False, path_type=Path))
def validator(config: Path) -> None:
    """Run the validator that the TOML file CONFIG describes, until it is stopped."""
    settings = load_config(config, ValidatorConfig)
    # Imported here, so that an invalid file is refused before torch loads.
    from mirelay.validation.validator import run_validator

    run_command(run_validator(settings))
