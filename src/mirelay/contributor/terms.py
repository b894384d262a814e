"""What a network requires before a turn, checked early and explained with its remedy."""

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.records import TurnState


class TermsError(ValueError):
    """The network is closed, or this client or the agreed deposit does not meet its terms."""


def describe_outdated_client(min_client_version: int) -> str:
    return (
        f"This Mirelay has client version {CLIENT_VERSION}, and the network requires "
        f"{min_client_version}. Ask the operator for the new wheel or git URL, install it as "
        "before with `pip install --upgrade`, and repeat this command. "
        "The key, the credits and the queue ticket are kept."
    )


def describe_missing_deposit(deposit: int) -> str:
    return (
        f"A turn needs a deposit of {deposit} credits. "
        "Redeem a voucher with `mirelay join INVITE --voucher VOUCHER`."
    )


def describe_closure(close_reason: str) -> str:
    return (
        "The operator closed the network. `mirelay withdraw` and `mirelay model export` work "
        f"while its replicas run. Explanation: {close_reason!r}"
    )


async def require_open_network(client: NetworkClient) -> None:
    if (close_reason := (await client.get_status()).close_reason) is not None:
        raise TermsError(describe_closure(close_reason))


async def require_current_client(client: NetworkClient) -> None:
    """Call this first, because an outdated client may be unable to decode other responses."""
    min_client_version = (await client.get_lenient_status()).parameters.min_client_version
    if min_client_version > CLIENT_VERSION:
        raise TermsError(describe_outdated_client(min_client_version))


async def has_pending_turn(client: NetworkClient, account_id: str) -> bool:
    open_turns = (await client.get_lenient_status()).open_turns
    states = {state for state in TurnState if state.is_pending}
    return any(turn.account_id == account_id and turn.state in states for turn in open_turns)


async def require_turn_terms(
    client: NetworkClient, account_id: str, max_deposit: int | None
) -> None:
    """Raise `TermsError`, unless the account has a turn to finish on that turn's own terms."""
    if await has_pending_turn(client, account_id):
        return
    await require_current_client(client)
    deposit = (await client.get_parameters()).deposit
    agreed_deposit = max_deposit or (await client.get_account_or_empty(account_id)).max_deposit
    if agreed_deposit is not None and deposit > agreed_deposit:
        raise TermsError(
            f"A turn now locks a deposit of {deposit} credits, and you agreed to {agreed_deposit}. "
            f"To agree, repeat this command with --max-deposit {deposit}. "
            "A queue ticket keeps its position."
        )
