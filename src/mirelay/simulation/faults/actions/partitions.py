"""Faults of the links: traffic is blocked, or replies are lost."""

from mirelay.simulation.faults.actions.injection import Injection, enter_contexts
from mirelay.simulation.faults.links import Link
from mirelay.simulation.faults.settings import FaultKind


async def inject_link_fault(injection: Injection, kind: FaultKind) -> bool:
    links = _select_links(injection, kind)
    apply_fault = Link.drop_replies if kind is FaultKind.LOST_REPLIES else Link.block_traffic
    affected_count = sum(link.affected_count for link in links)
    with enter_contexts(map(apply_fault, links)):
        await injection.hold_fault()
    return sum(link.affected_count for link in links) > affected_count


def _select_links(injection: Injection, kind: FaultKind) -> list[Link]:
    targets = {node.name for node in injection.nodes}
    replicas = {node.name for node in injection.testbed.replicas}
    peers = replicas - targets
    if kind is FaultKind.PARTIAL_PARTITION and peers:
        peer_count = injection.generator.randint(1, max(1, len(peers) - 1))
        peers = set(injection.generator.sample(sorted(peers), peer_count))
    elif len(targets & replicas) > injection.testbed.minority_count:
        peers = replicas  # Otherwise the targets would keep a majority among themselves.

    def is_selected(source: str, destination: str) -> bool:
        is_outbound = source in targets and destination in peers
        is_inbound = source in peers and destination in targets
        is_client = source not in replicas and not targets.isdisjoint((source, destination))
        return {
            FaultKind.OUTBOUND_PARTITION: is_outbound,
            FaultKind.INBOUND_PARTITION: is_inbound,
            FaultKind.CLIENT_PARTITION: is_client,
            FaultKind.LOST_REPLIES: is_client,
        }.get(kind, is_outbound or is_inbound)

    return [link for key, link in injection.testbed.links.items() if is_selected(*key)]
