"""Floods are refused and leave the ledger small, while clients on the same address carry on."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands, events
from mirelay.protocol.signing import SigningKey
from tests.replica.floods import Flood
from tests.replica.raw_http import format_signed
from tests.support.networks import list_events
from tests.support.waiting import TIMEOUT_S, wait_until


def create_flood(network, signer, holder, max_request_count):
    return Flood(
        network.endpoints[0],
        network.operator,
        network.invite.network_id,
        signer.key,
        holder.account_id,
        max_request_count,
    )


@pytest.mark.slow
async def test_turn_and_registration_complete_during_invalid_floods(start_network):
    network = await start_network()
    holder = await network.add_contributor()
    flood = create_flood(network, holder, holder, 10_000)
    async with asyncio.TaskGroup() as group:
        names = ("forged_signatures", "invalid_vouchers")
        tasks = [group.create_task(flood.run(name, 20, TIMEOUT_S)) for name in names]
        await wait_until(lambda: asyncio.sleep(0, flood.outcomes["rate_limited"]))
        await network.add_contributor()
        assert (await network.accept_turn(holder)).version == 1
        for task in tasks:
            task.cancel()
    assert set(flood.outcomes) == {"invalid_signature", "rate_limited"}
    entries = await network.audit_ledger()
    assert len(list_events(entries, events.VoucherRedeemed)) == 2
    assert not list_events(entries, events.CommandRefused)


async def test_valid_registrations_from_one_address_are_never_limited(start_network):
    network = await start_network()
    holder = await network.add_contributor()
    flood = create_flood(network, holder, holder, 400)
    await flood.run("valid_vouchers", 16, TIMEOUT_S)
    assert set(flood.outcomes) <= {"ok", "outcome_unknown"}
    await wait_until(network.client.get_status, lambda status: status.account_count == 401)


async def test_one_voucher_from_many_keys_enters_the_log_once(start_network):
    network = await start_network()
    voucher = network.operator.issue_voucher(5)
    connections = [await network.endpoints[0].connect() for _ in range(20)]
    requests = [
        format_signed(network, key, voucher.create_request(key.public_key))
        for key in [SigningKey.generate() for _ in connections]
    ]
    replies = await asyncio.gather(*map(lambda a, b: a.exchange(b), connections, requests))
    assert Counter(reply.outcome for reply in replies)["ok"] == 1
    assert not list_events(await network.audit_ledger(), events.CommandRefused)


async def test_queue_cycles_are_limited_but_replays_and_turns_are_not(start_network):
    network = await start_network()
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    withdrawal = format_signed(network, holder.key, commands.WithdrawCredits(1, ""))
    with await endpoint.connect() as connection:
        outcomes = Counter([(await connection.exchange(withdrawal)).outcome for _ in range(100)])
    assert outcomes == {"ok": 1, "request_replayed": 99}
    outcomes = await create_flood(network, holder, holder, 100).run("queue_cycles", 1, TIMEOUT_S)
    assert 63 <= outcomes["ok"] <= 66
    assert outcomes["rate_limited"] > 0
    assert (await endpoint.exchange(withdrawal)).outcome == "request_replayed"

    holder = await network.add_contributor()
    turn = await holder.start_turn()
    large_request = commands.WithdrawCredits(1, "\0" * 1000)  # 7 KiB as JSON.
    outcomes = Counter()
    for nonce in range(15):
        request = format_signed(network, holder.key, replace(large_request, nonce=str(nonce)))
        outcomes[(await endpoint.exchange(request)).outcome] += 1
    assert outcomes["rate_limited"] >= 4
    await holder.submit_turn(turn)
