"""`mirelay validator`: run one validator."""

import os
import sys
from pathlib import Path

import click

from mirelay.cli.common import run_command
from mirelay.cli.device_option import device_option
from mirelay.cli.service_logging import log_format_option, use_log_format
from mirelay.protocol.config_files import load_config
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.tasks.compute.imports import freeze_imports
from mirelay.tasks.compute.thread_environment import create_thread_environment
from mirelay.validator.metrics import serve_metrics

# A gate or an audit waits this long for the GIL after each operator, while another thread runs
# Python code. The default is 5 ms (journal/validator-pace.md).
_SWITCH_INTERVAL_S = 0.0002


@click.command()
@click.argument("config", type=click.Path(dir_okay=False, path_type=Path))
@device_option
@log_format_option
def validator(config: Path, log_format: str) -> None:
    """Run the validator that the TOML file CONFIG describes, until it is stopped."""
    click.get_current_context().with_resource(use_log_format(log_format))
    settings = load_config(config, ValidatorConfig)
    if settings.thread_count:
        os.environ.update(create_thread_environment(settings.thread_count))
    # Imported here, so that an invalid file is refused before torch loads.
    with freeze_imports():
        from mirelay.validator.process import run_validator

    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    with serve_metrics(settings) as observer:
        run_command(run_validator(settings, observer))
