"""The probe of the public ports, against a server that can drop its connections."""

from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from mirelay.protocol.network import Role
from mirelay.replica.serving import public_probe
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica.core import Network


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_probe_fails_only_if_every_port_fails_after_a_success(replica_count, monkeypatch):
    async def answer_probe(request):
        if int(request.path.split("/")[1]) not in ports.reachable_ids:
            request.transport.abort()
        return web.json_response({"is_serving": True, "leader_id": own_id} | ports.status_fields)

    async def is_probe_failing(*reachable_ids, **status_fields):
        ports.reachable_ids, ports.status_fields = reachable_ids, status_fields
        await probe.update_reachability()
        return core.proposer.scheduler.is_public_probe_failing

    monkeypatch.setattr(public_probe, "_TIMEOUT", aiohttp.ClientTimeout(total=60))
    with skip_signature_checks():
        network = Network(replica_count)
        network.run_for(3000)
    core, ports = network.leader.process.core, SimpleNamespace()
    monkeypatch.setattr(public_probe, "get_monotonic_ms", lambda: network.leader.process.now_ms)
    members = core.get_ledger().state.members
    async with test_utils.RawTestServer(answer_probe) as server, aiohttp.ClientSession() as session:
        for key in ((Role.REPLICA, index) for index in range(replica_count)):
            members[key] = replace(members[key], url=str(server.make_url(f"/{key[1]}")))
        probe = public_probe.PublicProbe(core, session)
        own_id = core.peers.replica_id
        assert not await is_probe_failing()
        assert not await is_probe_failing(*range(replica_count))
        assert await is_probe_failing()
        # Such a replica answers, but passes no challenge to this leader.
        assert await is_probe_failing(*range(replica_count), is_serving=False)
        assert await is_probe_failing(*range(replica_count), leader_id=None)
        assert await is_probe_failing(own_id) == (replica_count > 1)
        assert not await is_probe_failing((own_id + 1) % replica_count)
        if replica_count > 1:  # The only peer whose URL has ever answered stops reporting.
            probe, follower = public_probe.PublicProbe(core, session), network.followers[0]
            assert not await is_probe_failing(follower.process.replica_id)
            assert await is_probe_failing()
            follower.process.core.health.take_reports = lambda now_ms: []
            network.run_for(3000)
            assert not await is_probe_failing()
            assert not await is_probe_failing(*range(replica_count))
            # That peer still hears clients and the leader, but its own messages do not arrive.
            assert await is_probe_failing(follower.process.replica_id)
