"""The `network` commands that change how the ledger assigns and settles turns."""

from pathlib import Path

import click

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    directory_option,
    explanation_option,
    format_change,
    parse_assignments,
    print_receipt,
)
from mirelay.cli.restore_text import print_restore
from mirelay.operator.administration import Operator
from mirelay.protocol.rules_versions import MAX_RULES_VERSION


@click.command("pause")
@click.option("--explanation", default="", help="Public. Contributors see it while they wait.")
@directory_option
@json_option
def pause_assignment(explanation: str, directory: Path, as_json: bool) -> None:
    """Stop assigning turns. Open turns still finish and settle."""
    receipt = run_command(Operator.load(directory).set_paused(True, explanation))
    print_receipt("Paused", receipt, as_json)


@click.command("resume")
@directory_option
@json_option
def resume_assignment(directory: Path, as_json: bool) -> None:
    """Resume assigning turns."""
    print_receipt("Resumed", run_command(Operator.load(directory).set_paused(False)), as_json)


@click.command("parameters")
@directory_option
@json_option
def print_parameters(directory: Path, as_json: bool) -> None:
    """Show the current parameters."""
    print_result(run_command(Operator.load(directory).fetch_parameters()), as_json)


@click.command("set")
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@explanation_option
@directory_option
@json_option
def change_parameters(
    assignments: tuple[str, ...], explanation: str, directory: Path, as_json: bool
) -> None:
    """Change parameters for later turns. Open turns keep their terms."""
    values = parse_assignments(assignments)
    change = run_command(Operator.load(directory).change_parameters(values, explanation))
    lines = format_change(change.previous, change.current, change.revision, change.receipt)
    if change.current.deposit > change.previous.deposit:
        lines.append("A queued contributor gets no turn until she agrees to the higher deposit.")
    print_result(change, as_json, "\n".join(lines))


@click.command("activate-rules")
@directory_option
@json_option
def activate_rules(directory: Path, as_json: bool) -> None:
    """Switch to this release's rules, once every replica and validator runs it. This is final."""
    receipt = run_command(Operator.load(directory).activate_rules())
    print_receipt(f"Activated rules version {MAX_RULES_VERSION}", receipt, as_json)


@click.command("exclude")
@click.argument("account_id")
@explanation_option
@directory_option
@json_option
def exclude_account(account_id: str, explanation: str, directory: Path, as_json: bool) -> None:
    """Bar ACCOUNT_ID from turns and challenges. Her open turns settle, and she can withdraw."""
    receipt = run_command(Operator.load(directory).set_excluded(account_id, True, explanation))
    print_receipt(f"Excluded {account_id}", receipt, as_json)


@click.command("readmit")
@click.argument("account_id")
@explanation_option
@directory_option
@json_option
def readmit_account(account_id: str, explanation: str, directory: Path, as_json: bool) -> None:
    """End the exclusion of ACCOUNT_ID. She can join the queue again, at its end."""
    receipt = run_command(Operator.load(directory).set_excluded(account_id, False, explanation))
    print_receipt(f"Readmitted {account_id}", receipt, as_json)


@click.command("close")
@explanation_option
@click.confirmation_option(prompt="A closed network never assigns a turn again. Close it?")
@directory_option
@json_option
def close_network(explanation: str, directory: Path, as_json: bool) -> None:
    """End the network. Deposits return, earned rewards are paid, and withdrawals continue."""
    receipt = run_command(Operator.load(directory).close_network(explanation))
    advice = "Keep the validators running until `network status` shows no open turn."
    print_receipt("Closed", receipt, as_json, advice)


@click.command("revert")
@click.argument("version", type=POSITIVE_INTEGER)
@explanation_option
@directory_option
@json_option
def revert_version(version: int, explanation: str, directory: Path, as_json: bool) -> None:
    """Undo VERSION and all later versions, by appending one with the weights of its parent."""
    receipt = run_command(Operator.load(directory).revert_version(version, explanation))
    print_receipt(f"Reverted version {version}", receipt, as_json)


@click.command("accept-restore")
@directory_option
@json_option
def accept_restore(directory: Path, as_json: bool) -> None:
    """Continue on a ledger that has lost entries which this directory saw."""
    advice = "Repeat the lost fundings, parameter changes, exclusions, rotations and replacements."
    print_restore(run_command(Operator.load(directory).accept_restore()), as_json, advice)


COMMANDS = (
    pause_assignment,
    resume_assignment,
    print_parameters,
    change_parameters,
    activate_rules,
    exclude_account,
    readmit_account,
    close_network,
    revert_version,
    accept_restore,
)
