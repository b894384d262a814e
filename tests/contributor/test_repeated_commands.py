"""A command that moves credits applies once, however often it is interrupted and repeated."""

import asyncio
import errno
from contextlib import contextmanager
from unittest import mock

import pytest
from click.testing import CliRunner

from mirelay.cli import account as account_commands
from mirelay.cli import challenge as challenge_command
from mirelay.cli.main import main
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import withdraw_credits
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.contributor.network import BALANCE, run_network

pytestmark = pytest.mark.slow


@contextmanager
def lose_replies():
    submit_signed = NetworkClient.submit_signed

    async def lose_reply(*arguments, **options):
        await submit_signed(*arguments, **options)
        raise NetworkUnavailableError("The reply was lost.")

    with mock.patch.object(NetworkClient, "submit_signed", lose_reply):
        yield


async def invoke_command(module, state, *arguments):
    """Signal handlers need the main thread, in which the replica runs."""
    with mock.patch.object(module, "run_command", asyncio.run):
        arguments = [*arguments, "--directory", str(state.path)]
        return await asyncio.to_thread(CliRunner().invoke, main, arguments)


@pytest.fixture
async def network(tmp_path):
    async with run_network(tmp_path, has_validator=False, window_ms=3_600_000) as network:
        yield network


async def test_other_withdrawals_do_not_make_a_repetition_apply_twice(network):
    state = await network.create_account()
    for amount in (100, 7):
        with lose_replies(), pytest.raises(NetworkUnavailableError):
            await withdraw_credits(state, amount, "payee")
    with pytest.raises(RequestError, match="insufficient_funds"):
        await withdraw_credits(state, 100_000, "payee")
    await withdraw_credits(state, 100, "other payee")
    for amount in (100, 7):
        await withdraw_credits(state, amount, "payee")
    assert (await network.get_account(state)).balance == BALANCE - 207
    assert not list(state.path.glob("withdrawal*"))


async def test_refusal_before_the_ledger_keeps_the_pending_withdrawal(network):
    state = await network.create_account()
    with lose_replies(), pytest.raises(NetworkUnavailableError):
        await withdraw_credits(state, 100, "payee")
    error = RequestError(ErrorCode.MALFORMED_REQUEST, "Unreadable body.")
    with (
        mock.patch.object(NetworkClient, "submit_signed", side_effect=error),
        pytest.raises(RequestError),
    ):
        await withdraw_credits(state, 100, "payee")
    await withdraw_credits(state, 100, "payee")
    assert (await network.get_account(state)).balance == BALANCE - 100


async def test_withdrawal_repeated_after_a_failed_output_is_applied_once(network):
    state = await network.create_account()
    arguments = (account_commands, state, "withdraw", "100", "--payout-reference", "payee")
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(account_commands, "print_result", side_effect=error):
        assert (await invoke_command(*arguments)).exit_code == 1
    assert "interrupted withdrawal of 100" in (await invoke_command(*arguments)).stdout
    assert (await network.get_account(state)).balance == BALANCE - 100


async def test_challenge_repeated_after_a_lost_reply_pays_one_bond(network):
    async with network.run_validator():
        (turn,) = await network.contribute(await network.create_account("holder"))
    state = await network.create_account()
    for _ in range(2):
        with lose_replies():
            arguments = ("challenge", str(turn.turn_id), "--max-bond", "500")
            assert (await invoke_command(challenge_command, state, *arguments)).exit_code == 1
    bond = (await network.client.get_parameters()).challenge_bond
    assert (await network.get_account(state)).balance == BALANCE - bond


@pytest.mark.parametrize(("amount", "expected_exit_code"), [(BALANCE + 1, 1), (BALANCE, 0)])
async def test_only_a_possible_withdrawal_cancels_the_ticket(network, amount, expected_exit_code):
    state = await network.create_account()
    await network.client.submit_request(state.load_key(), JoinQueue())
    arguments = ("withdraw", str(amount), "--payout-reference", "payee", "--leave-queue")
    result = await invoke_command(account_commands, state, *arguments)
    has_ticket = (await network.get_account(state)).ticket is not None
    assert (result.exit_code, has_ticket) == (expected_exit_code, bool(expected_exit_code))


async def test_invalid_withdrawal_does_not_block_the_next_one(network):
    state = await network.create_account()
    with pytest.raises((ValueError, RequestError), match="payout_reference"):
        await withdraw_credits(state, 100, "a" * 1001)
    assert (await withdraw_credits(state, 100, "payee")).amount == 100


async def test_resumed_withdrawal_also_leaves_the_queue(network):
    state = await network.create_account()
    await network.client.submit_request(state.load_key(), JoinQueue())
    with lose_replies(), pytest.raises(NetworkUnavailableError):
        await withdraw_credits(state, 100, "payee")
    await withdraw_credits(state, 100, "payee", should_leave_queue=True)
    account = await network.get_account(state)
    assert (account.balance, account.ticket) == (BALANCE - 100, None)
