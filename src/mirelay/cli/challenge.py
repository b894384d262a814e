"""`mirelay challenge`: dispute an accepted turn."""

from pathlib import Path

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.challenges import PendingChallenge, challenge_turn
from mirelay.contributor.pending_requests import PendingRequest
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import MAX_EVIDENCE_LENGTH, OpenChallenge
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn
from mirelay.protocol.types import MAX_INTEGER

_VERDICTS = {True: "upheld", False: "dismissed", None: "closed with its bond returned"}


@click.command()
@click.argument("turn_id", type=click.IntRange(1, MAX_INTEGER))
@click.option(
    "--evidence",
    "evidence_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A file in the task's format, such as a trigger. Default: request a re-evaluation.",
)
@click.option(
    "--max-bond",
    type=click.IntRange(1, MAX_INTEGER),
    help="The bond doubles with each open challenge. Default: the network's base bond.",
)
@directory_option
@json_option
def challenge(
    turn_id: int,
    evidence_path: Path | None,
    max_bond: int | None,
    directory: StateDirectory,
    as_json: bool,
) -> None:
    """Challenge the accepted turn TURN_ID, and wait for the verdict.

    An upheld challenge undoes the turn. Without --evidence, it also earns half of the turn's
    deposit. A dismissed one loses its bond.
    After an interruption, repeat the command: it resumes the same challenge.
    """
    evidence = "" if evidence_path is None else _read_evidence(evidence_path)

    def is_match(item: PendingChallenge) -> bool:
        arguments = (item.request.turn_id, item.request.evidence, item.requested_bond)
        return arguments == (turn_id, evidence, max_bond)

    async def open_challenge() -> None:
        async with directory.create_client() as client:
            pending = PendingRequest(directory, "challenge", PendingChallenge, is_match)
            turn = await _fetch_turn(client, turn_id)
            revision = turn.parameters_revision
            bond = max_bond or (await client.get_parameters(revision)).challenge_bond
            request = OpenChallenge(turn_id, bond, evidence)
            content = pending.content or PendingChallenge(request, max_bond)
            with pending.retain_content(content):
                result = await challenge_turn(client, directory.load_key(), content.request)
                text = (
                    f"Challenge {result.challenge_id} of turn {turn_id} was "
                    f"{_VERDICTS[result.is_upheld]}: {result.net_credits:+} credits. "
                    f"{result.explanation}"
                )
                print_result(result, as_json, text)

    run_command(open_challenge())


async def _fetch_turn(client: NetworkClient, turn_id: int) -> Turn:
    """A replica that is cut off, or whose disk is full, denies the turns after its last entry."""
    try:
        return await client.get_turn(turn_id)
    except RequestError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
    await confirm_current_view(client)
    return await client.get_turn(turn_id)


def _read_evidence(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_EVIDENCE_LENGTH + 1)
    except UnicodeError as error:
        raise click.ClickException(f"{path} is not UTF-8 text: {error}") from error
    if len(text) > MAX_EVIDENCE_LENGTH or not text.strip():
        raise click.ClickException(f"{path} must have 1 to {MAX_EVIDENCE_LENGTH} characters.")
    return text
