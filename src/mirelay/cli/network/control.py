"""The `network` commands that change how the ledger assigns and settles turns."""

from pathlib import Path

import click

from mirelay.cli.common import json_option, run_command
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
    describe_change,
    describe_receipt,
    describe_settings,
    directory_option,
    explanation_option,
    parse_assignments,
)
from mirelay.cli.restore_text import print_restore
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.minimum_turn import fit_earlier_timeout, load_minimum_turn_ms
from mirelay.protocol.rules_versions import MAX_RULES_VERSION


@create_operator_command("pause")
@click.option("--explanation", default="", help="Public. Contributors see it while they wait.")
async def pause_assignment(operator: Operator, explanation: str) -> Output:
    """Stop assigning turns. Open turns still finish and settle."""
    receipt = await operator.set_paused(True, explanation)
    return describe_receipt("Paused", receipt)


@create_operator_command("resume")
async def resume_assignment(operator: Operator) -> Output:
    """Resume assigning turns."""
    return describe_receipt("Resumed", await operator.set_paused(False))


@create_operator_command("parameters")
async def print_parameters(operator: Operator) -> Output:
    """Show the current parameters."""
    return describe_settings(await operator.fetch_parameters())


@create_operator_command("set")
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@explanation_option
async def change_parameters(
    operator: Operator, assignments: tuple[str, ...], explanation: str
) -> Output:
    """Change parameters for later turns. Open turns keep their terms."""
    values = parse_assignments(assignments)
    return describe_change(await operator.change_parameters(values, explanation))


@create_operator_command("activate-rules")
@click.option(
    "--except",
    "exempt_members",
    multiple=True,
    metavar="MEMBER",
    help="A member that need not run, such as validator-0 before its replacement. Repeatable.",
)
async def activate_rules(operator: Operator, exempt_members: tuple[str, ...]) -> Output:
    """Switch to this release's rules, once every replica and validator runs it. This is final."""
    async with operator.connect() as client:
        status, record = await client.get_status(), await client.get_recipe(None)
        genesis_turn_ms = (await client.get_genesis()).parameters.turn_duration_ms
    output: Output = None, [f"Rules version {MAX_RULES_VERSION} is already active."]
    if status.rules_version != MAX_RULES_VERSION:
        receipt = await operator.activate_rules(exempt_members)
        output = describe_receipt(f"Activated rules version {MAX_RULES_VERSION}", receipt)
    await operator.renew_sponsorship()  # Earlier releases did not after a change of the deposit.
    result, lines = output
    if load_minimum_turn_ms(operator.directory):  # `init` has measured the timeout.
        return output
    # Also for a repeated command, because the first may have been interrupted here.
    parameters = await operator.fetch_parameters()
    if (fitted := fit_earlier_timeout(parameters, record, genesis_turn_ms)) != parameters:
        change = await operator.change_parameters(
            {"turn_timeout_ms": fitted.turn_timeout_ms}, "Each turn must read 100 examples."
        )
        lines = [*lines, *describe_change(change)[1]]
    return result, lines


@create_operator_command("exclude")
@click.argument("account_id")
@explanation_option
async def exclude_account(operator: Operator, account_id: str, explanation: str) -> Output:
    """Bar ACCOUNT_ID from turns and challenges. Its open turns settle, and it can withdraw."""
    receipt = await operator.set_excluded(account_id, True, explanation)
    return describe_receipt(f"Excluded {account_id}", receipt)


@create_operator_command("readmit")
@click.argument("account_id")
@explanation_option
async def readmit_account(operator: Operator, account_id: str, explanation: str) -> Output:
    """End the exclusion of ACCOUNT_ID. It can join the queue again, at its end."""
    receipt = await operator.set_excluded(account_id, False, explanation)
    return describe_receipt(f"Readmitted {account_id}", receipt)


@create_operator_command("close")
@explanation_option
@click.confirmation_option(prompt="A closed network never assigns a turn again. Close it?")
async def close_network(operator: Operator, explanation: str) -> Output:
    """End the network. Deposits return, earned rewards are paid, and withdrawals continue."""
    receipt = await operator.close_network(explanation)
    advice = "Keep the validators running until `network status` shows no open turn."
    return describe_receipt("Closed", receipt, advice)


@create_operator_command("undo")
@click.argument("version", type=POSITIVE_INTEGER)
@click.option(
    "--partial",
    "is_partial",
    is_flag=True,
    help="Subtract only the share that gives the lowest secret loss. That suits a turn that raised "
    "the loss, but leaves a backdoor in the model.",
)
@explanation_option
async def undo_version(
    operator: Operator, version: int, is_partial: bool, explanation: str
) -> Output:
    """Subtract the turn of VERSION from the model, and keep all later turns.

    If the parent of VERSION is clearly better than both the result and the head, that parent is
    restored instead, which discards the later turns.
    """
    receipt = await operator.undo_version(version, explanation, is_whole=not is_partial)
    advice = "`mirelay network status` shows the undo until a validator has completed it."
    return describe_receipt(f"Requested the undo of version {version}", receipt, advice)


@create_operator_command("cancel-undo")
@click.argument("version", type=POSITIVE_INTEGER)
async def cancel_undo(operator: Operator, version: int) -> Output:
    """Retract a pending undo of VERSION. The model keeps that turn, even an overturned one."""
    receipt = await operator.cancel_undo(version)
    return describe_receipt(f"Cancelled the undo of version {version}", receipt)


@create_operator_command("revert")
@click.argument("version", type=POSITIVE_INTEGER)
@explanation_option
async def revert_version(operator: Operator, version: int, explanation: str) -> Output:
    """Discard VERSION and all later versions, by appending one with the weights of its parent."""
    receipt = await operator.revert_version(version, explanation)
    return describe_receipt(f"Reverted version {version}", receipt)


@click.command("accept-restore")
@directory_option
@json_option
def accept_restore(directory: Path, as_json: bool) -> None:
    """Continue on a ledger that has lost entries."""
    advice = (
        "Before you start the validators, repeat every lost `network` and `mirror` command in its "
        "order, such as revert, undo, exclude, link, fund, set, rotate-secret and replace. Repeat "
        "a lost close last, once the validators run and no undo is pending."
    )
    operator = Operator.load(directory)
    print_restore(run_command(operator.accept_restore()), as_json, advice)


COMMANDS = (
    pause_assignment,
    resume_assignment,
    print_parameters,
    change_parameters,
    activate_rules,
    exclude_account,
    readmit_account,
    close_network,
    undo_version,
    cancel_undo,
    revert_version,
    accept_restore,
)
