"""The `network` group, and the commands that create and inspect a network."""

import shlex
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import click
from msgspec.structs import asdict

from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.cli.network import control, credits, members, recipes
from mirelay.cli.network.options import directory_option
from mirelay.cli.network.phase_reporter import PhaseReporter
from mirelay.cli.network.text import format_estimate, format_health, format_training
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.configuration.parameter_rules import check_gate_timeout, check_parameter_rules
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.phases import PhaseRunner
from mirelay.operator.monitoring.diagnosis import fetch_conclusive_health, find_stall, list_findings
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.tokens import encode_invite
from mirelay.storage.directories import require_empty_directory


@click.group(commands=[*control.COMMANDS, *credits.COMMANDS, *members.COMMANDS, *recipes.COMMANDS])
def network() -> None:
    """Create and administer a network."""


@network.command("init")
@click.argument("specification", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Only check and estimate.")
@directory_option
@exclusive_json_option
def create_network(specification: Path, is_dry_run: bool, directory: Path, as_json: bool) -> None:
    """Create the network that the TOML file SPECIFICATION describes.

    After an interruption, the same command resumes.
    """
    if not is_dry_run:
        require_empty_directory(directory)  # Before the indexing, which can take minutes.
    phases = PhaseRunner(PhaseReporter().report_progress)
    with _open_specification(specification, phases) as settings:
        # Imported here, because the other commands need neither torch nor the ledger.
        from mirelay.operator.genesis.creation import check_network, initialize_network
        from mirelay.operator.genesis.directories import estimate_network

        model = None if is_dry_run else initialize_network(settings, directory, phases)
        manifest = model.weights.manifest if model else check_network(settings, phases)
    estimate = estimate_network(settings, manifest, model.step_ms if model else 0)
    estimate_text = "\n".join(format_estimate(estimate, settings.pool_funding))
    if model is None:
        print_result({"estimate": estimate}, as_json, estimate_text)
        return
    layout = NetworkLayout(directory)
    invite = layout.load_invite()
    commands = [
        ["mirelay", role.value, str(layout.get_config_path(role, index))]
        for role in Role
        for index in range(layout.count_nodes(role))
    ]
    funding_command = ["mirelay", "network", "fund", "--directory", str(directory)]
    lines = [
        f"Created network {invite.network_id} in {directory}.",
        *(format_training(model.training) if model.training else ()),
        estimate_text,
        "Start each process, or install the systemd unit in its directory:",
        *(f"  {shlex.join(command)}" for command in commands),
        "Then fund the reward pool:",
        f"  {shlex.join(funding_command)}{'' if settings.pool_funding else ' AMOUNT'}",
        "Give contributors the output of `mirelay network link --sponsor COUNT`.",
        f"The dashboard will be at {invite.urls[0]}/",
    ]
    result = {
        "network_id": invite.network_id,
        "invite": encode_invite(invite),
        "commands": commands,
        "estimate": estimate,
        "initial_training": model.training,
    }
    print_result(result, as_json, "\n".join(lines))


@contextmanager
def _open_specification(path: Path, phases: PhaseRunner) -> Iterator[NetworkSpecification]:
    """Check the settings, import a pretrained model, and index the datasets."""
    from mirelay.cli.indexing import index_with_progress
    from mirelay.operator.genesis.inputs import load_specified_task
    from mirelay.operator.genesis.staging import stage_inputs

    settings = load_config(path, NetworkSpecification)
    check_parameter_rules(parameters := settings.create_uncalibrated_parameters())
    check_gate_timeout(parameters)
    with ExitStack() as stack:
        with phases.track_phase("Importing the model"):
            settings = stack.enter_context(stage_inputs(settings))
            load_specified_task(settings)  # It checks the options and the recipe.
        for data_path in (settings.training_data, settings.secret_data):
            index_with_progress(settings.task, settings.task_options, data_path)
        yield settings


@network.command("invite")
@directory_option
@exclusive_json_option
def print_invite(directory: Path, as_json: bool) -> None:
    """Print the invite. It is public and grants nothing."""
    invite = encode_invite(Operator.load(directory).invite)
    print_result({"invite": invite}, as_json, invite)


@network.command("status")
@directory_option
@exclusive_json_option
def print_status(directory: Path, as_json: bool) -> None:
    """Explain a stalled chain, and show the replicas, the validators and the books.

    Exits with 1 unless all replicas are current and have a leader that commits.
    """
    operator = Operator.load(directory)
    run_command(operator.learn_replacements())
    health = run_command(
        fetch_conclusive_health(operator.invite, operator.generation_file, operator.checkpoint_file)
    )
    stall, findings = find_stall(health), list_findings(health, time.time())
    result = {"stall": stall, "findings": findings, **asdict(health)}
    print_result(result, as_json, "\n".join(format_health(health, findings)))
    if not health.is_healthy or (stall is not None and not stall.is_view_current):
        sys.exit(1)
