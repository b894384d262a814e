"""A real contributor while the operator changes and closes the network."""

import pytest

from mirelay.cli.contributor_text import format_status
from mirelay.cli.sessions import Session
from mirelay.contributor.account import fetch_account_status
from mirelay.contributor.requirements import Limits
from mirelay.contributor.terms import TermsError
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import CLIENT_VERSION
from tests.contributor.network import run_in_background, run_network
from tests.support.commands import run_mirelay_process
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def test_higher_deposit_stops_the_contributor_until_it_is_accepted(tmp_path):
    async with run_network(tmp_path, window_ms=60_000) as network:
        operator, state = network.operator, await network.create_account()

        async def wait_for_ticket():
            account = await wait_until(lambda: network.get_account(state), lambda item: item.ticket)
            return account.ticket

        await operator.set_paused(True)
        async with run_in_background(catch_refusal(network.contribute(state))) as task:
            ticket = await wait_for_ticket()
            await operator.change_parameters({"deposit": 450}, "")
            await operator.set_paused(False)
            assert await task == "deposit_not_agreed"
        assert (await network.get_account(state)).turn_ids == ()

        assert await catch_refusal(network.contribute(state)) == "deposit_not_agreed"
        data_path = network.create_options().data_path
        arguments = (
            "contribute",
            data_path,
            "--once",
            "--allow-battery",
            "--directory",
            state.path,
        )
        exit_code, _, stderr = await run_mirelay_process(*arguments)
        assert (exit_code, "you agreed to 400" in stderr) == (1, True), stderr
        assert "--max-deposit 450" in stderr

        (turn,) = await network.contribute(state, max_deposit=450)
        assert (turn.deposit, turn.ticket_number, turn.version) == (450, ticket.number, 1)

        await operator.close_network("")
        assert await catch_refusal(network.contribute(state)) == "network_closed"
        assert "closed the network" in format_status(await fetch_account_status(state))
        with state.lock_device() as device:
            session = Session(device, data_path, None, Limits())
            for command in (session.verify_check(), session.verify_contribution(None)):
                with pytest.raises(TermsError, match="closed the network"):
                    await command


async def test_client_of_an_earlier_release_is_refused_whatever_the_parameters(tmp_path):
    """F2238: client version 3 adds too little noise, and 4 cannot replay a scaled version."""
    async with run_network(tmp_path, window_ms=600_000) as network:
        await network.operator.change_parameters({"min_client_version": 3}, "")
        state = await network.create_account()
        with pytest.raises(RequestError, match="client_outdated"):
            await network.client.submit_request(state.load_key(), JoinQueue(client_version=4))
        await network.contribute(state)
        assert (await network.client.get_head()).version == 1


async def test_outdated_client_is_told_to_upgrade_before_it_queues(tmp_path, monkeypatch):
    async with run_network(tmp_path, has_validator=False, window_ms=60_000) as network:
        state, options = await network.create_account(), network.create_options()
        monkeypatch.setattr(
            "mirelay.operator.configuration.parameter_rules.CLIENT_VERSION", CLIENT_VERSION + 1
        )
        await network.operator.change_parameters({"min_client_version": CLIENT_VERSION + 1}, "")
        with state.lock_device() as device:
            session = Session(device, options.data_path, None, Limits())
            for command in (
                network.create_account("newcomer"),
                session.verify_check(),
                session.verify_contribution(None),
                session.take_turns(1, None, allow_battery=True, as_json=False),
            ):
                with pytest.raises(TermsError, match="pip install --upgrade"):
                    await command
        assert (await network.client.get_status()).ticket_count == 0


async def catch_refusal(coroutine):
    with pytest.raises(RequestError) as refusal:
        await coroutine
    return refusal.value.code
