"""Replicas with an expired certificate, or with the log of another network."""

import asyncio

import pytest

from mirelay.ledger.books import LedgerInvariantError
from mirelay.replica.certificate_expiry import step_down_at_expiry
from tests.deterministic import simulator
from tests.deterministic.machine import SnapshotFile
from tests.support.replica.core import Network


@pytest.fixture
def network():
    with simulator.skip_signature_checks():
        yield Network()


async def check_certificate(machine, expiry_s):
    task = asyncio.create_task(step_down_at_expiry(machine.process.core, expiry_s))
    await asyncio.sleep(0)
    task.cancel()


async def test_replicas_with_expired_certificates_elect_the_valid_one(network):
    expired, valid = network.followers
    await check_certificate(network.leader, 2**40)
    assert network.leader.process.node.is_leader
    for machine in (network.leader, expired):
        await check_certificate(machine, 0)
    for _ in range(3):
        network.run_for(200)
        assert network.run_until(network.find_leader) is valid
        valid.process.node.relinquish_leadership()


def test_log_of_another_network_is_refused_before_it_can_vote(network):
    network.stop_machine(machine := network.followers[0])
    machine.snapshot, network.network_id = SnapshotFile(), "f" * 64
    with pytest.raises(LedgerInvariantError, match="belongs to network"):
        network.start_machine(machine)


@pytest.mark.parametrize(("replica_count", "expired_count"), [(1, 1), (3, 2), (3, 1)])
async def test_windows_stand_still_while_most_certificates_are_expired(
    replica_count, expired_count
):
    with simulator.skip_signature_checks():
        network = Network(replica_count)
        for machine in [*network.followers, network.leader][:expired_count]:
            await check_certificate(machine, 0)
        network.run_for(1000)
        clock = network.leader.process.core.proposer.scheduler.clock
        start_ms = clock.time_ms
        network.run_for(2000)
    assert (clock.time_ms == start_ms) == (2 * expired_count > replica_count)
