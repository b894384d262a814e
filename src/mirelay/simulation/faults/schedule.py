"""The seeded draws of a random series, and the choice of the nodes that a target names."""

import random
from collections.abc import Collection, Iterator, Mapping

from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.settings import (
    SITE_NAMES,
    Fault,
    NodeRole,
    RandomFaults,
    get_affected_roles,
)
from mirelay.simulation.faults.testbed import Testbed
from mirelay.simulation.progress import RunProgress


def draw_faults(series: RandomFaults, generator: random.Random) -> Iterator[tuple[float, Fault]]:
    """Yield each fault with the delay before it. A round has every combination once."""
    combinations = series.list_combinations()
    while True:
        for kind, target in generator.sample(combinations, len(combinations)):
            duration_s = generator.uniform(series.min_duration_seconds, series.max_duration_seconds)
            trigger = generator.choice(series.triggers)
            yield (
                series.interval_seconds * generator.uniform(0.5, 1.5),
                Fault(kind=kind, target=target, trigger=trigger, duration_seconds=duration_s),
            )


def assign_roles(progress: RunProgress, slot_versions: Mapping[int, int]) -> dict[str, str]:
    """A member is a holder from the start of its slot until its verdict or the next version."""
    return {
        progress.turns[turn_id].assignment.account_id: "holder"
        if slot_versions.get(turn_id, -1) >= progress.head_version
        else "successor"
        for turn_id in progress.pending_ids
    }


def select_nodes(
    testbed: Testbed, fault: Fault, roles: Mapping[str, str], generator: random.Random
) -> list[Node]:
    """Return running nodes that do not have a fault of this kind yet, or none.

    `roles` has "holder" or "successor" for each member of the pipeline, by account id.
    """
    nodes = [
        node
        for node in testbed.list_nodes(*get_affected_roles(fault.kind, fault.target))
        if node.is_running and fault.kind not in node.active_kinds
    ]
    generator.shuffle(nodes)
    leader = testbed.find_leader()
    match fault.target:
        case "leader":
            return [node for node in nodes if node is leader]
        case "follower":
            return [node for node in nodes if node is not leader][:1]
        case "minority":
            return nodes[: testbed.minority_count]
        case "majority":
            return nodes[: testbed.minority_count + 1]
        case "holder" | "successor":
            return [node for node in nodes if roles.get(node.account_id or "") == fault.target][:1]
        case "replica" | "validator" | "contributor" | "any":
            return nodes[:1]
        case "all_replicas" | "all_validators" | "all":
            return nodes
        case name if name in SITE_NAMES:
            return [node for node in nodes if SITE_NAMES[node.index % len(SITE_NAMES)] == name]
    return [node for node in nodes if node.name == fault.target]


def is_within_fault_model(testbed: Testbed, nodes: list[Node], lost: Collection[Node]) -> bool:
    """Whether `nodes` may lose state, while the replicas in `lost` have not yet recovered."""
    replicas = {node for node in nodes if node.role is NodeRole.REPLICA}
    return replicas.isdisjoint(lost) and len(replicas) + len(lost) <= testbed.minority_count
