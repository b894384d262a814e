"""A replica is replaced while the restored ledger lacks another replica's move."""

from mirelay.operator.replacement import replace_replica
from mirelay.simulation.cluster.local import reserve_replicas
from tests.end_to_end.test_revocation import load_replica_config, replace_running_replica
from tests.support.restores import back_up_network, restore_network


async def test_successor_knows_the_running_peer_and_a_second_recovery_elects(start_network):
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(2) as (first_address, second_address):
        moved = await replace_running_replica(network, 0, "lost", first_address)
        await restore_network(network)
        await network.operator.accept_restore()
        await replace_running_replica(network, 2, "second", second_address)
        peer = load_replica_config(network, 2).replicas[0]
        assert (peer.internal_url, peer.generation) == (moved.internal_url, moved.generation)
        await restore_network(network)


async def test_repeated_replacement_keeps_the_running_address(start_network):
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(1) as (address,):
        moved = await replace_running_replica(network, 0, "lost", address)
        await restore_network(network)
        await network.operator.accept_restore()
        member = await replace_replica(network.operator, 0, network.directory / "repeated", {})
    assert (member.url, member.internal_url) == (moved.url, moved.internal_url)
