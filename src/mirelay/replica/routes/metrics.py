"""Prometheus metrics. Gauges are computed at each scrape. docs/deployment.md lists them."""

from collections.abc import Iterator, Sequence

from aiohttp import web
from msgspec.structs import asdict
from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from mirelay.ledger.rules.pay_history import create_pay_outlook
from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.records import Outcome
from mirelay.replica.core import ReplicaCore
from mirelay.replica.routes.status import StatusApi

_Gauges = Iterator[tuple[str, str, int]]
_GATE_BUCKETS_S = (0.5, 2, 5, 15, 30, 60, 120, 300, 600)


class ReplicaMetrics(Collector):
    def __init__(self, core: ReplicaCore, status_api: StatusApi) -> None:
        self._core = core
        self._status_api = status_api
        self._registry = registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        self._closed_turns = Counter(
            "mirelay_closed_turns", "Turns that were settled.", ["outcome"], registry=registry
        )
        for outcome in Outcome:
            self._closed_turns.labels(outcome)  # `increase()` misses a series' first increment.
        self._gate_durations = Histogram(
            "mirelay_gate_seconds",
            "Ledger time from submission to acceptance.",
            buckets=_GATE_BUCKETS_S,
            registry=registry,
        )

    @property
    def route(self) -> web.RouteDef:
        return web.get("/metrics", make_aiohttp_handler(self._registry))

    def record_entries(self, entries: Sequence[LedgerEntry]) -> None:
        for entry in entries:
            for event in entry.events:
                if isinstance(event, events.TurnClosed):
                    self._closed_turns.labels(event.outcome).inc()
                elif isinstance(event, events.VersionAccepted) and event.turn_id is not None:
                    turn = self._core.get_ledger().state.get_turn(event.turn_id)
                    if turn.submission is not None:
                        duration_ms = entry.time_ms - turn.submission.time_ms
                        self._gate_durations.observe(duration_ms / 1000)

    def collect(self) -> Iterator[GaugeMetricFamily]:
        gauges = list(self._list_replica_gauges())
        if self._core.is_serving:
            gauges += _list_ledger_gauges(self._core.get_ledger().state)
            gauges += self._list_leader_gauges()
        for name, description, value in gauges:
            yield GaugeMetricFamily(f"mirelay_{name}", description, value=value)

    def _list_replica_gauges(self) -> _Gauges:
        status = self._status_api.describe_replica()
        yield "is_serving", "1 once the replica has caught up.", status.is_serving
        yield "is_leader", "1 on the leader.", status.is_leader
        yield "term", "Consensus term.", status.term
        yield "applied_index", "Last applied ledger index.", status.applied_index
        yield "missing_blobs", "Blobs that the disk lacks.", status.missing_blob_count
        yield "damaged_blobs", "Found by the scrubber since start.", status.scrub.damaged_count
        yield "blob_bytes", "Size of the blobs that the log names.", status.blob_bytes
        yield "free_disk_bytes", "Of the data directory.", status.free_disk_bytes or 0
        yield "certificate_expiry_seconds", "Unix time.", status.certificate_expiry_s or 0

    def _list_leader_gauges(self) -> _Gauges:
        if (proposer := self._core.proposer) is None:
            return
        status = self._status_api.describe_scheduler()
        validator_count = sum(validator.is_online for validator in status.validators)
        yield "online_accounts", "Accounts that poll.", proposer.scheduler.presence.online_count
        yield "online_tickets", "Tickets with an eligible device.", status.online_ticket_count
        yield "online_validators", "Validators that take jobs.", validator_count


def _list_ledger_gauges(state: LedgerState) -> _Gauges:
    parameters = state.parameters
    yield "head_version", "Newest accepted version.", state.head.version
    yield "is_paused", "1 while assignment is paused.", state.pause_reason is not None
    yield "is_closed", "1 once the network is closed.", state.closure is not None
    yield "tickets", "Queue tickets, online or not.", len(state.tickets)
    yield "open_turns", "Turns that are not settled.", state.open_turn_count
    yield "open_challenges", "Challenges without a verdict.", len(state.open_challenges)
    required_count = outlook.required_example_count if (outlook := create_pay_outlook(state)) else 0
    yield "required_secret_examples", "For full pay, or 0 while they suffice.", required_count
    yield "audit_backlog", "Accepted turns without an audit.", len(state.unaudited_turns)
    yield "max_audit_backlog", "Assignment stops at this backlog.", parameters.max_audit_backlog
    yield "max_reward_credits", "What a turn reserves from the pool.", parameters.max_reward
    for name, amount in asdict(state.balances.compute_books()).items():
        yield f"{name}_credits", f"The term {name} of the books.", amount
