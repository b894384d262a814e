"""Prometheus metrics, computed from the core at each scrape."""

from collections.abc import Iterator

from aiohttp import web
from msgspec.structs import asdict
from prometheus_client import CollectorRegistry, ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from mirelay.replica.core import ReplicaCore


class _CoreCollector(Collector):
    def __init__(self, core: ReplicaCore) -> None:
        self._core = core

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, description, value in self._list_values():
            yield GaugeMetricFamily(f"mirelay_{name}", description, value=value)

    def _list_values(self) -> Iterator[tuple[str, str, int]]:
        core = self._core
        yield "is_serving", "1 once the replica has caught up.", core.is_serving
        yield "is_leader", "1 on the leader.", core.proposer is not None
        yield "term", "Consensus term.", core.node.term
        yield "applied_index", "Last applied ledger index.", core.applied_index
        yield (
            "missing_blobs",
            "Blobs that the log names and the disk lacks.",
            core.inventory.missing_count,
        )
        if core.proposer is not None:
            online_count = core.proposer.scheduler.presence.online_count
            yield "online_accounts", "Accounts that are polling.", online_count
        if core.is_serving:
            state = core.get_ledger().state
            yield "head_version", "Newest accepted version.", state.head.version
            yield "tickets", "Queue tickets, online or not.", len(state.tickets)
            yield "open_turns", "Turns that are not settled.", len(state.open_turns)
            yield "audit_backlog", "Accepted turns without an audit.", len(state.unaudited_turns)
            for name, amount in asdict(state.balances.compute_books()).items():
                yield f"{name}_credits", f"The term {name} of the books.", amount


def create_metrics_route(core: ReplicaCore) -> web.RouteDef:
    registry = CollectorRegistry()
    registry.register(_CoreCollector(core))
    ProcessCollector(registry=registry)
    return web.get("/metrics", make_aiohttp_handler(registry))
