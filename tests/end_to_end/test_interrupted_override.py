"""A start with `--trust-disk` that ends before an election must leave the disk untrusted."""

from mirelay.protocol import events
from mirelay.protocol.network import Role
from tests.end_to_end.test_replication import kill_replicas, start_replicas, wait_for_response
from tests.support.networks import list_events


async def test_restart_without_the_option_still_holds_payouts(start_network):
    network = await start_network(3)
    await network.pay_turn(await network.add_contributor())
    hold_count = len(list_events(await network.audit_ledger(), events.PayoutHoldChanged))
    kill_replicas(network, range(3), is_reboot=True)
    for replica_id in (0, 1):
        start_replicas(network, [replica_id], ["--trust-disk"])
        await wait_for_response(network, replica_id, "/v1/replica")
        network.cluster.kill_node(Role.REPLICA, replica_id)
    start_replicas(network, range(3))
    holds = list_events(await network.audit_ledger(), events.PayoutHoldChanged)
    assert holds[hold_count:] == [events.PayoutHoldChanged(is_held=True)]
