"""The rate of bulk downloads, on a fluid model of a link whose capacity the pacer is not told."""

import asyncio
import statistics
from collections import deque

import pytest

from mirelay.replica.serving import pacing
from mirelay.replica.serving.delay_probes import PathDelay


def simulate_link(controller, spare_bytes_per_s, step_count):
    """Return the queueing delays and the utilization. The controller sees a delay 0.2 s late."""
    delays_s, utilizations, feedback = [0.0], [], deque([0.0, 0.0])
    for _ in range(step_count):
        load = controller.bytes_per_s / spare_bytes_per_s
        utilizations.append(min(load + delays_s[-1] / pacing.UPDATE_INTERVAL_S, 1))
        delays_s.append(max(delays_s[-1] + (load - 1) * pacing.UPDATE_INTERVAL_S, 0))
        feedback.append(delays_s[-1])
        controller.update_rate(feedback.popleft(), controller.bytes_per_s)
    return delays_s, statistics.mean(utilizations)


@pytest.mark.parametrize("mbit_per_s", [20, 200, 1000, 10_000])
def test_rate_follows_the_spare_capacity_with_a_short_queue(mbit_per_s):
    controller = pacing.RateController()
    for spare_share in (1, 0.5, 1):
        delays_s, utilization = simulate_link(controller, spare_share * mbit_per_s * 125_000, 600)
        assert utilization > 0.8
        assert max(delays_s[100:]) < 0.1


async def test_concurrent_downloads_get_smaller_blocks_and_turn_traffic_does_not_wait():
    pacer = pacing.BulkPacer()
    blocks = [asyncio.create_task(pacer.acquire_bytes(1 << 17, True)) for _ in range(200)]
    await asyncio.sleep(0)
    assert await pacer.acquire_bytes(1 << 17, False) == 1 << 17
    first_index = [block.done() for block in blocks].index(False)
    blocks[first_index].cancel()  # It must not stop the queue.
    assert await blocks[first_index + 1] < 1 << 15
    for block in blocks:
        block.cancel()


def test_delay_includes_an_overdue_probe_and_forgets_a_shorter_route():
    path = PathDelay()
    path.record_round_trip(0, 0.07)
    path.record_round_trip(1, 0.1)
    assert path.get_delay_s(1) == pytest.approx(0.03)
    path.probe_start_time = 1
    assert path.get_delay_s(1.57) == pytest.approx(0.5)
    path.probe_start_time = None
    path.record_round_trip(62, 0.4)
    assert path.get_delay_s(62) == 0
