"""The validator process of a simulation, which records its exchanges in the run's history."""

import os
from pathlib import Path

import click

from mirelay.cli.common import configure_logging, report_expected_errors, run_command
from mirelay.client.calls import Attempt
from mirelay.protocol.config_files import load_config
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.recorder import ExchangeRecorder
from mirelay.tasks.compute.imports import freeze_imports


class _PublicExchangeRecorder(ExchangeRecorder):
    def __call__(self, attempt: Attempt) -> None:
        # The internal routes carry only soft state.
        if not attempt.path.startswith("/internal/"):
            super().__call__(attempt)


@click.command()
@click.argument("history_directory", type=click.Path(path_type=Path))
@click.argument("config_path", type=click.Path(path_type=Path))
def run_recorded_validator(history_directory: Path, config_path: Path) -> None:
    configure_logging()
    with report_expected_errors():
        config = load_config(config_path, ValidatorConfig)
        name = f"validator-{config.index}"
        history = HistoryWriter(history_directory, name, is_piped=True)
    with freeze_imports():
        from mirelay.validator.process import run_validator

    # A validator does not store its ledger index, so each process is a client of its own.
    run_command(run_validator(config, _PublicExchangeRecorder(history, f"{name}.{os.getpid()}")))


if __name__ == "__main__":
    run_recorded_validator()
