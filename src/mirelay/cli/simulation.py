"""`mirelay demo` and `mirelay simulate`."""

import os
import shutil
import tempfile
from pathlib import Path

import click
import msgspec
from rich.console import Console

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.simulation.checker.promises import Violation, find_violations, load_run
from mirelay.simulation.machines.merging import merge_results
from mirelay.simulation.machines.runner import run_machine
from mirelay.simulation.scenario import Scenario
from mirelay.storage.files import write_file_atomically
from mirelay.tasks.thread_environment import create_thread_environment

_DEFAULTS = Scenario()
_MAX_PRINTED_VIOLATION_COUNT = 20
_EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)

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
    _run_and_report(scenario, directory, None, report_path, as_json)


@click.command()
@click.argument(
    "scenario_path", metavar="SCENARIO", type=click.Path(path_type=Path), required=False
)
@_directory_option
@_report_option
@click.option(
    "--initial-model",
    "model_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Load version 0 and the calibration from this directory, or create it with them.",
)
@click.option(
    "--check",
    "checked_directory",
    type=_EXISTING_DIRECTORY,
    help="Run nothing, and check the promises again in the directory of a finished run.",
)
@click.option(
    "--machine",
    "machine_directory",
    type=_EXISTING_DIRECTORY,
    help="Run one further machine's share of a run, from the directory prepared for it.",
)
@click.option(
    "--merge",
    "merged_directory",
    type=_EXISTING_DIRECTORY,
    help="Run nothing, add the machines' results to a finished run, and report on it.",
)
@json_option
def simulate(
    scenario_path: Path | None,
    directory: Path | None,
    report_path: Path | None,
    model_directory: Path | None,
    checked_directory: Path | None,
    machine_directory: Path | None,
    merged_directory: Path | None,
    as_json: bool,
) -> None:
    """Run the TOML file SCENARIO, and check its history against the promises."""
    modes = (scenario_path, checked_directory, machine_directory, merged_directory)
    if sum(mode is not None for mode in modes) != 1:
        raise click.UsageError("Give one of SCENARIO, --check, --machine and --merge.")
    if scenario_path is not None:
        scenario = load_config(scenario_path, Scenario)
        _run_and_report(scenario, directory, model_directory, report_path, as_json)
    elif directory or model_directory or (report_path and not merged_directory):
        raise click.UsageError(
            "--directory and --initial-model need SCENARIO, and --report needs it or --merge."
        )
    elif checked_directory is not None:
        violations = find_violations(*load_run(checked_directory))
        result = {"promise_violation_count": len(violations), "promise_violations": violations}
        print_result(result, as_json, f"Promise violations: {len(violations)}")
        _fail_on_violations(violations)
    elif machine_directory is not None:
        run_command(run_machine(machine_directory.absolute(), click.echo))
    elif merged_directory is not None:
        merge_results(merged_directory)
        _report_on_run(merged_directory, report_path, as_json)


def _run_and_report(
    scenario: Scenario,
    directory: Path | None,
    model_directory: Path | None,
    report_path: Path | None,
    as_json: bool,
) -> None:
    if scenario.machines and (directory is None or report_path is not None):
        raise click.UsageError("A scenario with machines needs --directory, and no --report.")
    run_directory = _create_run_directory(directory)
    if report_path is not None:
        report_path.parent.mkdir(parents=True, exist_ok=True)
    # Calibration and the ideal relay must run at the speed of a contributor.
    os.environ.update(create_thread_environment(scenario.thread_count))
    console = Console(stderr=as_json)
    console.print(f"Files and logs are in {run_directory}", markup=False, soft_wrap=True)
    from mirelay.simulation.engine import run_scenario
    from mirelay.simulation.observers.narration import Narrator

    narrator = Narrator(console)
    run_command(run_scenario(scenario, run_directory, narrator, model_directory))
    if scenario.machines:
        narrator.print_line(
            "When every machine has finished, copy its `results` into its directory here, and run "
            f"`mirelay simulate --merge {run_directory}`."
        )
        return
    _report_on_run(run_directory, report_path, as_json)
    if directory is None:
        shutil.rmtree(run_directory)
        console.print("The temporary files are deleted. Use --directory to keep them.")


def _report_on_run(directory: Path, report_path: Path | None, as_json: bool) -> None:
    from mirelay.simulation.observers.narration import print_summary
    from mirelay.simulation.report import load_report

    report = load_report(directory)
    if report_path is not None:
        write_file_atomically(report_path, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if as_json:
        print_result(report, as_json)
    else:
        print_summary(Console(), report)
    _fail_on_violations(report.promise_violations)
    if report.process_failures:
        raise click.ClickException("\n".join(["Processes failed:", *report.process_failures]))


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
