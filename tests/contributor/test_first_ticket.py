"""What `contribute` settles before it requests a ticket."""

import asyncio

import pytest

from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.terms import TermsError
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Outcome
from tests.contributor.network import run_network
from tests.contributor.scripted import ScriptedContributor
from tests.support.contributor.commands import run_python

pytestmark = pytest.mark.slow


async def test_deposit_raised_after_its_announcement_needs_agreement(network):
    state = await network.create_account()
    with state.lock_device() as device:
        session = Session(device, network.create_options().data_path, None, Limits())
        await session.verify_contribution(None)
        await network.operator.change_parameters(
            {"deposit": "800", "window_ms": "60000"}, "A higher deposit"
        )
        with pytest.raises(TermsError, match="--max-deposit 800"):
            await session.take_turns(1, None, allow_battery=True, as_json=True)
    assert (await network.get_account(state)).turn_ids == ()


async def test_used_data_is_refused_before_the_first_ticket(network, tmp_path):
    state, options = await network.create_account(), network.create_options(turn_count=1)
    await network.contribute(state, options)
    arguments = [str(options.data_path), "--allow-battery", "--directory", str(state.path)]
    exit_code, _, stderr = await run_python(tmp_path, "-m", "mirelay", "contribute", *arguments)
    assert (exit_code, "has 0 unused examples" in stderr) == (1, True), stderr
    assert (await network.get_account(state)).ticket is None


@pytest.mark.parametrize("has_predecessor", [False, True])
@pytest.mark.parametrize(
    ("outcome", "turn_ids"),
    [(Outcome.ABANDONED, (2,)), (Outcome.VOIDED, (2, 3))],
)
async def test_turn_that_no_reply_showed_gets_its_receipt(
    tmp_path, outcome, turn_ids, has_predecessor
):
    refusals = [RequestError(ErrorCode.ACCOUNT_IN_USE, "In use.")] * has_predecessor

    class DisconnectedContributor(ScriptedContributor):
        async def send_poll(self):
            if refusals:
                raise refusals.pop()
            while (reply := await super().send_poll()).turn and reply.turn.turn_id == 2:
                if outcome is Outcome.VOIDED:
                    await network.operator.revert_version(1, "Test")
                await asyncio.shield(network.wait_for_turn(2))
            return reply

    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account("a"), network.create_options(seed=1))
        state = await network.create_account()
        if has_predecessor:
            await network.client.submit_request(state.load_key(), JoinQueue())
        turns = await network.contribute(state, contributor_type=DisconnectedContributor)
        assert tuple(turn.turn_id for turn in turns) == turn_ids
        assert turns[0].settlement.outcome is outcome
        assert (await network.get_account(state)).turn_ids == turn_ids


async def test_turn_of_another_machine_does_not_count(network, tmp_path):
    state, other_state = await network.create_account(), StateDirectory(tmp_path / "other")
    other_state.restore_key(state.load_key(), state.load_invite())

    class SleepingContributor(ScriptedContributor):
        async def send_poll(self):
            if not (await network.get_account(state)).turn_ids:
                await network.contribute(other_state, network.create_options(seed=1))
                await asyncio.sleep((await network.client.get_parameters()).lease_ms / 1000 + 1)
            return await super().send_poll()

    (turn,) = await network.contribute(state, contributor_type=SleepingContributor)
    assert turn.turn_id == 2
