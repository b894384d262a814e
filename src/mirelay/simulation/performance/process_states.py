"""Samples what each process is doing, for the shares of its time. Only Linux provides that."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Mapping
from pathlib import Path

import psutil

from mirelay.simulation.history import History, ResourcesSampled

_MIN_SENDING_BYTES = 500_000  # Between two samples. Polls and heartbeats stay below it.


class StateSampler:
    """Traffic is counted for the whole machine, without loopback."""

    def __init__(self) -> None:
        self._byte_count = _count_network_bytes()

    def sample_states(self, process_ids: Mapping[str, int]) -> dict[str, str]:
        previous_count, self._byte_count = self._byte_count, _count_network_bytes()
        is_sending = self._byte_count - previous_count >= _MIN_SENDING_BYTES
        states = {}
        for name, process_id in process_ids.items():
            if "R" in (codes := _read_thread_codes(process_id)):
                states[name] = "computing"
            elif codes:
                states[name] = "disk" if "D" in codes else "sending" if is_sending else "waiting"
        return states


def compute_time_shares(
    history: History, start_s: float, end_s: float
) -> dict[str, dict[str, float]]:
    """Return each role's share of the samples in each state."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in history.select_records(ResourcesSampled):
        if start_s <= sample.time_s <= end_s:
            for name, state in sample.states.items():
                counts[name.partition("-")[0]][state] += 1
    return {
        role: {state: count / counter.total() for state, count in counter.most_common()}
        for role, counter in counts.items()
    }


def _read_thread_codes(process_id: int) -> set[str]:
    codes = set()
    with contextlib.suppress(OSError):  # The process has ended.
        for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
            with contextlib.suppress(OSError, IndexError):  # The thread has ended.
                codes.add(path.read_text().rpartition(")")[2].split()[0])
    return codes


def _count_network_bytes() -> int:
    counters = psutil.net_io_counters(pernic=True)
    return sum(item.bytes_sent + item.bytes_recv for name, item in counters.items() if name != "lo")
