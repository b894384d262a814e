"""`mirelay demo` and `mirelay simulate`."""

import logging
import os
import shutil
import tempfile
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console

from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import MAX_PIPELINE_DEPTH
from mirelay.protocol.types import MAX_INTEGER
from mirelay.simulation.checker.promises import Violation, find_violations, load_run
from mirelay.simulation.machines.merging import merge_results
from mirelay.simulation.machines.runner import run_machine
from mirelay.simulation.scenario import Scenario
from mirelay.storage.files import write_output
from mirelay.tasks.compute.backend_environment import CHOICES, PRECISION_VARIABLE
from mirelay.tasks.compute.imports import freeze_imports

_DEFAULTS = Scenario()
_MAX_PRINTED_VIOLATION_COUNT = 20
_MIN_HONEST_REFUSAL_COUNT = 8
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
    help="Share of all turns whose contributor is killed.",
)
@click.option("--seed", default=_DEFAULTS.seed, help="Selects the data and the schedule.")
@_report_option
@exclusive_json_option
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
    _run_and_report(scenario, directory, report_path, as_json, shows_losses=True)


@click.command()
@click.argument(
    "scenario_path", metavar="SCENARIO", type=click.Path(path_type=Path), required=False
)
@_directory_option
@_report_option
@click.option(
    "--data",
    "data_path",
    type=click.Path(exists=True, path_type=Path),
    help="Split this real dataset among the operator, the test set and the contributors.",
)
@click.option(
    "--checkpoint",
    "checkpoint_path",
    type=click.Path(exists=True, path_type=Path),
    help="Start from this safetensors file or model directory instead of random weights.",
)
@click.option("--seed", type=click.IntRange(0, MAX_INTEGER), help="Override the scenario's seed.")
@click.option(
    "--pipeline-depth",
    type=click.IntRange(1, MAX_PIPELINE_DEPTH),
    help="Override the number of contributors who train at once.",
)
@click.option(
    "--precision",
    type=click.Choice(CHOICES[PRECISION_VARIABLE]),
    help="Override the contributors' precision.",
)
@click.option(
    "--baselines",
    "baseline_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Store the ideal relay and pooled training in this directory, and reuse them from it.",
)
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
@exclusive_json_option
def simulate(
    scenario_path: Path | None,
    directory: Path | None,
    report_path: Path | None,
    data_path: Path | None,
    baseline_directory: Path | None,
    model_directory: Path | None,
    checked_directory: Path | None,
    machine_directory: Path | None,
    merged_directory: Path | None,
    as_json: bool,
    **overrides: Any,
) -> None:
    """Run the TOML file SCENARIO, and check its history against the promises."""
    modes = (scenario_path, checked_directory, machine_directory, merged_directory)
    if sum(mode is not None for mode in modes) != 1:
        raise click.UsageError("Give one of SCENARIO, --check, --machine and --merge.")
    caches = model_directory, baseline_directory
    if scenario_path is not None:
        scenario = load_scenario(scenario_path, data_path, **overrides)
        _run_and_report(scenario, directory, report_path, as_json, *caches)
    elif any(value is not None for value in (directory, *caches, *overrides.values())):
        raise click.UsageError(
            "--directory, --initial-model, --checkpoint, --seed, --pipeline-depth, --precision "
            "and --baselines need SCENARIO."
        )
    elif (report_path and not merged_directory) or (data_path and not machine_directory):
        raise click.UsageError(
            "--report needs SCENARIO or --merge, and --data needs SCENARIO or --machine."
        )
    elif checked_directory is not None:
        violations = find_violations(*load_run(checked_directory))
        result = {"promise_violation_count": len(violations), "promise_violations": violations}
        print_result(result, as_json, f"Promise violations: {len(violations)}")
        _fail_on_violations(violations)
    elif machine_directory is not None:
        run_command(run_machine(machine_directory.absolute(), click.echo, data_path))
    elif merged_directory is not None:
        merge_results(merged_directory)
        _report_on_run(merged_directory, report_path, as_json)


def load_scenario(
    path: Path,
    data_path: Path | None,
    checkpoint_path: Path | None,
    seed: int | None,
    pipeline_depth: int | None,
    precision: str | None,
) -> Scenario:
    """Apply the options, and make the scenario's paths absolute."""

    def resolve_path(override: Path | None, value: str | None) -> str | None:
        if override is not None:
            return str(override.absolute())
        return str(path.absolute().parent / os.path.expanduser(value)) if value else None  # noqa: PTH111

    fields = msgspec.to_builtins(load_config(path, Scenario))
    fields["task"]["checkpoint"] = resolve_path(checkpoint_path, fields["task"]["checkpoint"])
    if (dataset := fields["dataset"] or {}) or data_path:
        fields["dataset"] = dataset | {"path": resolve_path(data_path, dataset.get("path"))}
    if seed is not None:
        fields["seed"] = seed
    if pipeline_depth is not None:
        fields["parameters"]["pipeline_depth"] = pipeline_depth
    fields["precision"] = precision or fields["precision"]
    try:
        return msgspec.convert(fields, Scenario)
    except msgspec.ValidationError as error:
        raise ConfigError(f"Cannot run {path} with --data: {error}") from error


def _run_and_report(
    scenario: Scenario,
    directory: Path | None,
    report_path: Path | None,
    as_json: bool,
    model_directory: Path | None = None,
    baseline_directory: Path | None = None,
    *,
    shows_losses: bool = False,
) -> None:
    """Without `directory`, the run's files are temporary, and are kept only after an error."""
    if scenario.machines and (directory is None or report_path is not None):
        raise click.UsageError("A scenario with machines needs --directory, and no --report.")
    run_directory, console = _create_run_directory(directory), Console(stderr=as_json)
    if report_path is not None:
        report_path.parent.mkdir(parents=True, exist_ok=True)
    # Calibration and the ideal relay must run at the speed of a contributor.
    os.environ.update(scenario.create_training_environment())
    logging.getLogger("mirelay.tasks.compute.backend_selection").setLevel(logging.WARNING)
    console.print(f"Files and logs are in {run_directory}", markup=False, soft_wrap=True)
    with freeze_imports():
        from mirelay.simulation.engine import run_scenario
        from mirelay.simulation.observers.event_printer import EventPrinter

    printer = EventPrinter(console, shows_losses=shows_losses)
    run_command(run_scenario(scenario, run_directory, printer, model_directory, baseline_directory))
    if scenario.machines:
        printer.print_line(
            "When every machine has finished, copy its `results` into its directory here, and "
            f"run `mirelay simulate --merge {run_directory}`."
        )
    else:
        _report_on_run(run_directory, report_path, as_json)
    if directory is None:
        shutil.rmtree(run_directory)
        console.print("The temporary files are deleted. Use --directory to keep them.")


def _report_on_run(directory: Path, report_path: Path | None, as_json: bool) -> None:
    with freeze_imports():
        from mirelay.simulation.observers.event_printer import print_summary
        from mirelay.simulation.report import load_report

    report = load_report(directory)
    if report_path is not None:
        write_output(report_path, msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if as_json:
        print_result(report, as_json)
    else:
        print_summary(Console(), report)
    _fail_on_violations(report.promise_violations)
    if report.process_failures:
        raise click.ClickException("\n".join(["Processes failed:", *report.process_failures]))
    _fail_on_honest_refusals(report.honest_refusal_count, report.honest_submission_count)


def _fail_on_honest_refusals(refusal_count: int, submission_count: int) -> None:
    """A few refusals can be chance, unless no honest submission passed."""
    min_count = min(_MIN_HONEST_REFUSAL_COUNT, submission_count)
    if refusal_count >= min_count and refusal_count > submission_count / 4:
        raise click.ClickException(
            f"The gate refused {refusal_count} of {submission_count} honest submissions, which is "
            "over a quarter. The recipe and the calibration do not suit these collections."
        )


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
