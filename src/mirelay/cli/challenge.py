"""`mirelay challenge`: dispute an accepted turn."""

from pathlib import Path

import click

from mirelay.cli.client_options import directory_option
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.contributor.challenges import ChallengeResult, challenge_turn
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import MAX_EVIDENCE_LENGTH, OpenChallenge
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

    An upheld challenge earns half of the turn's deposit. A dismissed one loses its bond.
    """
    evidence = "" if evidence_path is None else _read_evidence(evidence_path)

    async def open_challenge() -> ChallengeResult:
        async with directory.create_client() as client:
            bond = max_bond or (await client.get_parameters()).challenge_bond
            request = OpenChallenge(turn_id, bond, evidence)
            return await challenge_turn(client, directory.load_key(), request)

    result = run_command(open_challenge())
    text = (
        f"Challenge {result.challenge_id} of turn {turn_id} was {_VERDICTS[result.is_upheld]}: "
        f"{result.net_credits:+} credits. {result.explanation}"
    )
    print_result(result, as_json, text)


def _read_evidence(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_EVIDENCE_LENGTH + 1)
    except UnicodeError as error:
        raise click.ClickException(f"{path} is not UTF-8 text: {error}") from error
    if len(text) > MAX_EVIDENCE_LENGTH or not text.strip():
        raise click.ClickException(f"{path} must have 1 to {MAX_EVIDENCE_LENGTH} characters.")
    return text
