"""`contribute` submits the refund that a cut-off replica has signed, before it prints a receipt."""

import asyncio

import msgspec
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.protocol.commands import RefundFee, WithdrawalCause
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose
from mirelay.storage.keys import load_key
from tests.contributor.network import BALANCE
from tests.contributor.scripted import ScriptedContributor

OUTAGE_S = 12


def store_refund(network, client, turn):
    """`tests/end_to_end/test_cut_off_follower.py` obtains it from a real follower."""
    config = load_config(network._layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    request = RefundFee(turn.account_id, turn.assigned_ms, turn.assigned_ms, turn.turn_id)
    key = load_key(config.signing_key_file)
    message = key.sign(client.network_id, Purpose.REQUEST, request, client.checkpoint)
    client._transport._store_refund(msgspec.json.encode(message).decode())


class WithdrawingContributor(ScriptedContributor):
    """Its turn pays a fee for time."""

    async def start_session(self, turn):
        await self.withdraw_turn(turn.turn_id, WithdrawalCause.STOPPED)
        await asyncio.Event().wait()


@pytest.mark.parametrize("outage_s", [0, OUTAGE_S])
async def test_first_receipt_includes_the_refund(network, monkeypatch, outage_s):
    restarts = []

    async def restart_replica():
        await asyncio.sleep(outage_s)
        await network.start_replica(0)

    class CutOffContributor(WithdrawingContributor):
        async def start_session(self, turn):
            store_refund(network, self.client, turn)
            submit_signed = self.client.submit_signed

            async def submit_during_outage(message, **options):
                if outage_s and "refund_fee" in message.payload and not restarts:
                    await network.stop_replica(0)
                    restarts.append(asyncio.create_task(restart_replica()))
                return await submit_signed(message, **options)

            monkeypatch.setattr(self.client, "submit_signed", submit_during_outage)
            await super().start_session(turn)

    state = await network.create_account()
    (turn,) = await network.contribute(state, contributor_type=CutOffContributor)
    await asyncio.gather(*restarts)
    assert (turn.settlement.outcome, turn.settlement.forfeited) == ("abandoned", 0)
    assert (await network.get_account(state)).balance == BALANCE
    assert len(restarts) == bool(outage_s)


async def test_refund_survives_the_timeout_of_a_client(network):
    state = await network.create_account()
    (turn,) = await network.contribute(state, contributor_type=WithdrawingContributor)
    assert turn.settlement.forfeited > 0
    await network.wait_for_turn(turn.turn_id)
    store_refund(network, client := network.client, turn)

    async def raise_timeout(message, **options):
        raise NetworkUnavailableError("No replica completed POST /v1/requests.")

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(client, "submit_signed", raise_timeout)
        with pytest.raises(NetworkUnavailableError):
            await client.get_turn_after_refund(turn.turn_id)
    assert (await client.get_turn_after_refund(turn.turn_id)).settlement.forfeited == 0
