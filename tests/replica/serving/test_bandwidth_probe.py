"""The probe of the public links, against a server that can withhold transfers."""

import asyncio

import aiohttp
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.replica.serving import bandwidth_probe
from tests.deterministic.network_definition import create_member
from tests.deterministic.simulator import skip_signature_checks
from tests.replica.test_core import HOLDER, SUBMISSION, Network


def create_late_holder(replica_count):
    """Return a network whose head has a segment, and whose turn 2 is overdue and undisrupted."""
    network = Network(replica_count)
    state = network.leader.process.core.get_ledger().state
    network.commit_request(HOLDER, SUBMISSION)
    report = commands.ReportGate(1, compute_subject_hash(state.turns[1]), None)
    network.commit_request(create_member(Role.VALIDATOR, 0).public_key, report)
    network.commit_request(HOLDER, commands.JoinQueue())
    network.propose_commands(commands.AssignTurn(HOLDER, 1))
    scheduler = network.leader.process.core.proposer.scheduler
    while 2 not in state.turns or scheduler.clock.time_ms <= state.turns[2].due_ms:
        scheduler.leases.record_acknowledgment(scheduler.clock.time_ms)
        network.run_for(100)
    return network


@pytest.mark.parametrize(
    ("behaviors", "is_excused"),
    [
        (["slow probe"], True),
        (["slow probe", "slow probe"], True),
        (["slow blobs", "slow blobs"], True),
        (["slow probe", "dead"], True),
        (["slow probe", "refusing"], True),
        (["fast"], False),
        (["fast", "fast"], False),
        (["slow probe", "fast"], False),
        (["dead", "dead"], False),
        (["refusing", "refusing"], False),
    ],
)
async def test_late_holder_is_excused_only_if_every_link_is_slow(
    behaviors, is_excused, monkeypatch
):
    """`behaviors` has one item for each probed replica."""

    async def answer_probe(request):
        _, index, _, route, *_ = request.path.split("/")
        if (behavior := behaviors[int(index)]) == "dead":
            request.transport.abort()
        elif behavior == f"slow {route}":
            await asyncio.Event().wait()
        return web.Response(status=429 if behavior == "refusing" else 200)

    monkeypatch.setattr(bandwidth_probe, "_LATENCY_TIMEOUT_S", 60)
    if not is_excused:  # A loaded machine must not make a fast link slow.
        monkeypatch.setattr(bandwidth_probe, "_TIMEOUT_S", 5 if "slow probe" in behaviors else 60)
    with skip_signature_checks():
        network = create_late_holder(2 * len(behaviors) - 1)
        core = network.leader.process.core
        state, members = core.get_ledger().state, dict(core.get_ledger().state.members)
        server = test_utils.RawTestServer(answer_probe)
        async with server, aiohttp.ClientSession() as session:
            for index, replica_id in enumerate(core.peers.peer_ids or [core.peers.replica_id]):
                key = Role.REPLICA, replica_id
                state.members[key] = replace(members[key], url=str(server.make_url(f"/{index}")))
            probe = bandwidth_probe.BandwidthProbe(core, session, SigningKey.generate())
            await probe.detect_low_bandwidth()
        state.members.update(members)
        network.run_for(200)
        network.commit_request(HOLDER, commands.WithdrawTurn(2))
    settlement = state.turns[2].settlement
    expected = ("voided", 0) if is_excused else ("abandoned", 10)
    assert (settlement.outcome, settlement.forfeited) == expected
