"""Opens a challenge and follows it to its verdict. This needs neither torch nor the device lock."""

import contextlib

from mirelay.client.errors import NetworkUnavailableError, report_commit_on_outage
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateFile
from mirelay.ledger.rules.review import can_forfeit
from mirelay.protocol import events
from mirelay.protocol.commands import OpenChallenge
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import Message


class ChallengeResult(Message, frozen=True):
    challenge_id: int
    turn_id: int
    is_upheld: bool | None  # None: unconfirmed, or the turn was closed first. The bond returns.
    explanation: str
    bond: int
    net_credits: int


class PendingChallenge(StateFile, frozen=True):
    request: OpenChallenge
    requested_bond: int | None  # None for the network's base bond.


async def challenge_turn(
    client: NetworkClient, key: SigningKey, request: OpenChallenge
) -> ChallengeResult:
    receipt = await client.submit_request(key, request)
    with report_commit_on_outage(
        f"The challenge was committed at ledger index {receipt.ledger_index}, and is settled "
        "without this process. Repeat the command to obtain the verdict."
    ):
        return await _wait_for_result(client, key, receipt.ledger_index)


async def _wait_for_result(client: NetworkClient, key: SigningKey, index: int) -> ChallengeResult:
    (entry,) = await client.get_ledger(index, 1)
    # An entry has at most one request of each signer.
    challenge = next(
        event.challenge
        for event in entry.events
        if isinstance(event, events.ChallengeOpened)
        and event.challenge.account_id == key.public_key
    )
    while (closed := _find_verdict(entry, challenge.challenge_id)) is None:
        with report_commit_on_outage(f"Challenge {challenge.challenge_id} is open."):
            entry = await _wait_for_entry(client, entry.index + 1)
    turn = await client.get_turn(challenge.turn_id)
    award = (await client.get_parameters(turn.parameters_revision)).challenge_award
    net_credits = {True: award * can_forfeit(turn, challenge), False: -challenge.bond, None: 0}[
        closed.is_upheld
    ]
    return ChallengeResult(
        challenge.challenge_id,
        challenge.turn_id,
        closed.is_upheld,
        closed.explanation,
        challenge.bond,
        net_credits,
    )


async def _wait_for_entry(client: NetworkClient, index: int) -> LedgerEntry:
    # A long poll also times out on an idle ledger, so only the plain read reports an outage.
    while not (entries := await client.get_ledger(index, 1)):
        with contextlib.suppress(NetworkUnavailableError):
            await client.get_head(min_index=index)
    return entries[0]


def _find_verdict(entry: LedgerEntry, challenge_id: int) -> events.ChallengeClosed | None:
    for event in entry.events:
        if isinstance(event, events.ChallengeClosed) and event.challenge_id == challenge_id:
            return event
    return None
