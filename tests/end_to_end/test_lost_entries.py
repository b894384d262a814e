"""What strangers and a second operator machine can do with the entries that a ledger has lost."""

import json
import re

import msgspec
import pytest

from mirelay.client.errors import HistoryDivergedError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.payments.payouts import export_payouts
from mirelay.protocol import commands
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tokens import decode_voucher
from mirelay.protocol.vouchers import VoucherToken
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.lost_entries import commit_request
from tests.support.restores import back_up_network, restore_network


async def replay_message(network, message):
    """Return the error code, or None if the ledger applied `message`."""
    data, headers = msgspec.json.encode(message), {"Mirelay-Min-Index": "0"}
    response = await network.send_raw(0, "POST", "/v1/requests", headers, data=data)
    return None if response.status == 200 else response.decode_error().code


async def test_lost_requests_with_a_surviving_checkpoint_are_not_replayed(start_network):
    network = await start_network(1)
    key, operator = (await network.add_contributor()).key, network.operator
    await network.synchronize()
    await back_up_network(network)
    lost_messages = [
        await commit_request(network, operator.key, commands.SetPaused(True)),
        await commit_request(network, key, commands.WithdrawCredits(5, "old"), reads_first=False),
    ]
    for checkpoint in (network.client.checkpoint, LedgerPosition(network.client.index + 2, None)):
        request = commands.WithdrawCredits(5, "old")
        lost_messages.append(
            key.sign(network.invite.network_id, Purpose.REQUEST, request, checkpoint)
        )
        assert await replay_message(network, lost_messages[-1]) is None

    for _ in range(2):
        await restore_network(network)
        assert await replay_message(network, lost_messages[0]) is ErrorCode.STATE_CONFLICT
        await operator.accept_restore()
        for message in lost_messages:
            code = await replay_message(network, message)
            assert code in (ErrorCode.STATE_CONFLICT, ErrorCode.HISTORY_DIVERGED)
        # The owner's client signs again by itself, and an applied request stays idempotent.
        request = commands.WithdrawCredits(7, "new")
        lost_messages.append(await commit_request(network, key, request, reads_first=False))
        copy = key.sign(network.invite.network_id, Purpose.REQUEST, request)
        assert await replay_message(network, copy) is ErrorCode.REQUEST_REPLAYED

    export = await export_payouts(operator, 1)
    assert [(item.amount, item.payout_reference) for item in export.payments] == [(7, "new")]


@pytest.mark.slow
async def test_operator_request_with_an_outdated_checkpoint_is_not_replayed(start_network):
    """A replica with a full disk answers the operator's read with such a checkpoint."""
    network = await start_network(3)
    await network.client.get_network()
    operator, outdated_checkpoint = network.operator, network.client.checkpoint
    await operator.fund_pool(1)
    await back_up_network(network)
    request = commands.FundPool(500)
    message = operator.key.sign(
        network.invite.network_id, Purpose.REQUEST, request, outdated_checkpoint
    )
    await network.client.submit_signed(message)
    await restore_network(network)
    async with NetworkClient(network.invite) as client:
        with pytest.raises(RequestError, match="may be a copy"):
            await client.submit_signed(message)


@pytest.mark.slow
@pytest.mark.parametrize("replica_count", [1, 3])
async def test_request_from_the_first_restore_of_a_backup_is_not_replayed(
    start_network, replica_count
):
    network = await start_network(replica_count)
    key = (await network.add_contributor()).key
    await back_up_network(network)
    await restore_network(network)
    message = await commit_request(network, key, commands.WithdrawCredits(5, "old"))
    await restore_network(network)
    async with NetworkClient(network.invite) as client:
        with pytest.raises(HistoryDivergedError):
            await client.submit_signed(message)


async def test_published_keyless_voucher_is_refused_and_can_be_reissued(start_network):
    network = await start_network(1)
    operator, owner, other_account = network.operator, SigningKey.generate(), SigningKey.generate()
    signed = operator.key.sign(network.invite.network_id, Purpose.VOUCHER, commands.Voucher(50))

    def redeem_voucher(key, token):
        return commit_request(network, key, token.create_request(key.public_key))

    await back_up_network(network)
    await redeem_voucher(owner, keyless := VoucherToken(signed, None))
    await restore_network(network)
    with pytest.raises(RequestError, match="has no key") as refusal:
        await redeem_voucher(other_account, keyless)

    arguments = re.search("`mirelay (.*)`", str(refusal.value))[1].split()
    _, output, _ = await run_mirelay_process(*arguments, "-d", operator.directory, "--json")
    await redeem_voucher(owner, decode_voucher(json.loads(output)["vouchers"][0]))
    with pytest.raises(RequestError, match="voucher_redeemed"):
        await redeem_voucher(other_account, keyless)
    async with NetworkClient(network.invite) as client:
        assert (await client.get_account(owner.public_key)).balance == 50
