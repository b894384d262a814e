"""The health reports that replicas exchange, which also measure their round trips."""

import statistics
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from mirelay.consensus.messages import HealthReport
from mirelay.consensus.node import RaftNode
from mirelay.protocol.api import MAX_WAIT_MS

_REPORT_INTERVAL_MS = 500
_REPORT_TIMEOUT_MS = 3 * _REPORT_INTERVAL_MS
_VALIDATOR_TIMEOUT_MS = MAX_WAIT_MS + 1000
_SAMPLE_COUNT = 3
_ROUND_TRIP_COUNT = 24
_CPU_INTERVAL_MS = 2000


@dataclass(slots=True)
class _Peer:
    report: HealthReport
    received_ms: int
    round_trips_ms: deque[int]


def get_recent_median(values: Sequence[int]) -> int:
    return statistics.median_low([*values][-_SAMPLE_COUNT:])


class HealthMonitor:
    """Measures this replica, and keeps each peer's newest report."""

    def __init__(self, node: RaftNode) -> None:
        self.is_rejected = False  # Whether a peer refuses this replica's certificate.
        self.is_certificate_expired = False
        self.cpu_share = 0.0  # Of the recent time, that for which the event loop computed.
        self._cpu_sample_ms = (0.0, 0)  # Its CPU time, and when that was recorded.
        self._node = node
        self._peers: dict[int, _Peer] = {}
        self._validator_contacts_ms: dict[int, int] = {}
        self._write_durations_ms = deque([0] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._write_start_ms: int | None = None
        self._report_due_ms = 0

    def record_step(self, has_new_write: bool, now_ms: int) -> None:
        """Time the log writes. The host advances the core as soon as one completes."""
        is_complete = has_new_write or not self._node.has_outstanding_write
        if self._write_start_ms is not None and is_complete:
            self._write_durations_ms.append(now_ms - self._write_start_ms)
        if is_complete:
            self._write_start_ms = now_ms if has_new_write else None

    def record_cpu_time(self, cpu_ms: float, now_ms: int) -> None:
        previous_cpu_ms, start_ms = self._cpu_sample_ms
        if now_ms - start_ms >= _CPU_INTERVAL_MS:
            self.cpu_share = (cpu_ms - previous_cpu_ms) / (now_ms - start_ms)
            self._cpu_sample_ms = cpu_ms, now_ms

    def record_validator(self, validator_index: int, now_ms: int) -> None:
        """Record that a validator polled for a job, or asked which replica leads."""
        self._validator_contacts_ms[validator_index] = now_ms

    def record_report(self, report: HealthReport, now_ms: int) -> None:
        # Followers exchange no other message.
        self._node.peer_clocks.check_clocks(report.source, report.clocks, now_ms)
        peer = self._peers.get(report.source)
        if peer is None or peer.report.boot_nonce != report.boot_nonce:
            peer = _Peer(report, now_ms, deque(maxlen=_ROUND_TRIP_COUNT))
            self._peers[report.source] = peer
        elif report.sent_ms <= peer.report.sent_ms:
            return
        peer.report, peer.received_ms = report, now_ms
        if report.echo_nonce == self._node.boot_nonce:
            peer.round_trips_ms.append(max(now_ms - report.echo_ms, 0))

    def take_reports(self, now_ms: int) -> list[HealthReport]:
        if now_ms < self._report_due_ms:
            return []
        self._report_due_ms = now_ms + _REPORT_INTERVAL_MS
        return [self._create_report(peer_id, now_ms) for peer_id in self._node.peer_ids]

    def list_reports(self, now_ms: int) -> list[HealthReport]:
        return [peer.report for peer in self._list_live_peers(now_ms)]

    def get_contact_ms(self, peer_id: int) -> int:
        """Return when the peer's newest report arrived, or 0."""
        return self._peers[peer_id].received_ms if peer_id in self._peers else 0

    def count_validators(self, now_ms: int) -> int:
        contacts_ms = self._validator_contacts_ms.values()
        return sum(now_ms - contact_ms < _VALIDATOR_TIMEOUT_MS for contact_ms in contacts_ms)

    def compute_write_latency_ms(self, now_ms: int) -> int:
        outstanding_ms = 0 if self._write_start_ms is None else now_ms - self._write_start_ms
        return max(statistics.median_low(self._write_durations_ms), outstanding_ms)

    def compute_round_trip_ms(
        self, now_ms: int, summarize: Callable[[Sequence[int]], int] = get_recent_median
    ) -> int | None:
        """Return the round trip to the nearest majority, or None if no majority reports."""
        peers = [peer for peer in self._list_live_peers(now_ms) if peer.round_trips_ms]
        times_ms = [0, *sorted(summarize(peer.round_trips_ms) for peer in peers)]
        peer_count = len(self._node.peer_ids) // 2
        return times_ms[peer_count] if peer_count < len(times_ms) else None

    def _list_live_peers(self, now_ms: int) -> list[_Peer]:
        oldest_ms = now_ms - _REPORT_TIMEOUT_MS
        peers = map(self._peers.get, self._node.peer_ids)  # Only voters.
        return [peer for peer in peers if peer and peer.received_ms >= oldest_ms]

    def is_majority_expired(self, now_ms: int) -> bool:
        """Return whether expired certificates leave a new client without a majority."""
        reports = self.list_reports(now_ms)
        flags = [self.is_certificate_expired, *(item.is_certificate_expired for item in reports)]
        return any(flags) and flags.count(False) <= (len(self._node.peer_ids) + 1) // 2

    def _create_report(self, peer_id: int, now_ms: int) -> HealthReport:
        node, peer = self._node, self._peers.get(peer_id)
        return HealthReport(
            source=node.replica_id,
            target=peer_id,
            term=node.term,
            boot_nonce=node.boot_nonce,
            sent_ms=now_ms,
            echo_nonce=peer.report.boot_nonce if peer else None,
            echo_ms=peer.report.sent_ms + now_ms - peer.received_ms if peer else 0,
            # Without a round trip, the leader does not select this replica as its successor.
            round_trip_ms=None if node.is_campaign_disabled else self.compute_round_trip_ms(now_ms),
            write_latency_ms=self.compute_write_latency_ms(now_ms),
            validator_count=self.count_validators(now_ms),
            clocks=self._node.peer_clocks.create_clocks(peer_id, now_ms),
            is_certificate_expired=self.is_certificate_expired,
        )
