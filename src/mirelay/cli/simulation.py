"""`mirelay demo` and `mirelay simulate`."""

import os
import shutil
import tempfile
from pathlib import Path

import click
import msgspec
from rich.console import Console

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.protocol.node_config import ConfigError, load_config
from mirelay.simulation.checker.promises import Violation, find_violations, load_run
from mirelay.simulation.scenario import Scenario
from mirelay.storage.files import write_file_atomically

_DEFAULTS = Scenario()
_MAX_PRINTED_VIOLATION_COUNT = 20

_directory_option = click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="A new or empty directory for the run's files.  [default: temporary]",
)
_report_option = click.option(
    "--report",
    "report_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the JSON report to this file.",
)


@click.command(context_settings={"show_default": True})
@_directory_option
@click.option("--replica-count", default=_DEFAULTS.replica_count, help="1, 3 or 5.")
@click.option("--turn-count", default=_DEFAULTS.turn_count, help="Accepted turns.")
@click.option("--turn-seconds", default=_DEFAULTS.turn_seconds, help="Training time of a turn.")
@click.option(
    "--cheater-fraction",
    default=_DEFAULTS.population.cheater_fraction,
    help="Share of all turns that cheaters hold.",
)
@click.option(
    "--vanish-fraction",
    default=_DEFAULTS.population.vanish_fraction,
    help="Share of all turns whose holder is killed.",
)
@click.option("--seed", default=_DEFAULTS.seed, help="Selects the data and the schedule.")
@_report_option
@json_option
def demo(
    directory: Path | None,
    cheater_fraction: float,
    vanish_fraction: float,
    report_path: Path | None,
    as_json: bool,
    **settings: float,
) -> None:
    """Relay a model on this machine, with replicas, validators, contributors and cheaters."""
    population = {"cheater_fraction": cheater_fraction, "vanish_fraction": vanish_fraction}
    try:
        scenario = msgspec.convert({**settings, "population": population}, Scenario)
    except msgspec.ValidationError as error:
        raise click.UsageError(f"An option is invalid: {error}") from error
    _run_and_report(scenario, directory, report_path, as_json)


@click.command()
@click.argument(
    "scenario_path", metavar="SCENARIO", type=click.Path(path_type=Path), required=False
)
@_directory_option
@_report_option
@click.option(
    "--check",
    "checked_directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Run nothing, and check the promises again in the directory of a finished run.",
)
@json_option
def simulate(
    scenario_path: Path | None,
    directory: Path | None,
    report_path: Path | None,
    checked_directory: Path | None,
    as_json: bool,
) -> None:
    """Run the TOML file SCENARIO, and check its history against the promises."""
    if checked_directory is not None and not (scenario_path or directory or report_path):
        violations = find_violations(*load_run(checked_directory))
        result = {"promise_violation_count": len(violations), "promise_violations": violations}
        print_result(result, as_json, f"Promise violations: {len(violations)}")
        _fail_on_violations(violations)
    elif scenario_path is not None and checked_directory is None:
        _run_and_report(load_config(scenario_path, Scenario), directory, report_path, as_json)
    else:
        raise click.UsageError("Give either SCENARIO, or --check without --directory and --report.")


def _run_and_report(
    scenario: Scenario, directory: Path | None, report_path: Path | None, as_json: bool
) -> None:
    run_directory = _create_run_directory(directory)
    if report_path is not None:
        report_path.parent.mkdir(parents=True, exist_ok=True)
    # Calibration must run at the speed of a contributor, which has one thread. The variables take
    # effect only if they are set before NumPy and torch load.
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    console = Console(stderr=as_json)
    console.print(f"Files and logs are in {run_directory}", markup=False, soft_wrap=True)
    from mirelay.simulation.engine import run_scenario
    from mirelay.simulation.narration import Narrator, print_summary

    report = run_command(run_scenario(scenario, run_directory, Narrator(console)))
    if report_path is not None:
        write_file_atomically(report_path, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if as_json:
        print_result(report, as_json)
    else:
        print_summary(console, report)
    _fail_on_violations(report.promise_violations)
    if report.process_failures:
        raise click.ClickException("\n".join(["Processes failed:", *report.process_failures]))
    if directory is None:
        shutil.rmtree(run_directory)
        console.print("The temporary files are deleted. Use --directory to keep them.")


def _create_run_directory(directory: Path | None) -> Path:
    if directory is None:
        return Path(tempfile.mkdtemp(prefix="mirelay-"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise ConfigError(f"--directory {directory} is not empty; a run never overwrites files.")
    return directory.absolute()


def _fail_on_violations(violations: list[Violation]) -> None:
    if violations:
        lines = [
            f"promise {violation.promise} ({violation.check}): {violation.message}"
            for violation in violations[:_MAX_PRINTED_VIOLATION_COUNT]
        ]
        raise click.ClickException("\n".join([f"{len(violations)} promise violations:", *lines]))
