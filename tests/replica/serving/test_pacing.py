"""The rate of bulk downloads, on a fluid model of a link whose capacity the pacer is not told."""

import random
import socket
import statistics
import sys
from collections import deque
from types import SimpleNamespace

import pytest

from mirelay.replica.serving import delay_probes, pacing
from mirelay.replica.serving.delay_probes import PathDelay
from mirelay.replica.workers.shared_state import create_state_file, map_shared_state


def simulate_link(controller, available_bytes_per_s, step_count):
    """Return the queueing delays and the utilization. The controller sees a delay 0.2 s late."""
    delays_s, utilizations, feedback = [0.0], [], deque([0.0, 0.0])
    for _ in range(step_count):
        load = controller.bytes_per_s / available_bytes_per_s
        utilizations.append(min(load + delays_s[-1] / pacing.UPDATE_INTERVAL_S, 1))
        delays_s.append(max(delays_s[-1] + (load - 1) * pacing.UPDATE_INTERVAL_S, 0))
        feedback.append(delays_s[-1])
        controller.update_rate(feedback.popleft(), controller.bytes_per_s)
    return delays_s, statistics.mean(utilizations)


@pytest.mark.parametrize("mbit_per_s", [20, 200, 1000, 10_000])
def test_rate_follows_the_unused_capacity_with_a_short_queue(mbit_per_s):
    controller = pacing.RateController()
    for available_share in (1, 0.5, 1):
        delays_s, utilization = simulate_link(
            controller, available_share * mbit_per_s * 125_000, 600
        )
        assert utilization > 0.8
        assert max(delays_s[100:]) < 0.1


@pytest.mark.parametrize("mbit_per_s", [200, 1000, 10_000])
def test_mean_delay_on_a_fast_link_is_under_10_ms(mbit_per_s):
    delays_s, _ = simulate_link(pacing.RateController(), mbit_per_s * 125_000, 900)
    assert statistics.mean(delays_s[300:]) < 0.01


def test_random_jitter_with_a_mean_of_6_ms_does_not_limit_the_rate():
    controller, generator = pacing.RateController(), random.Random(0)
    for _ in range(100):
        controller.update_rate(generator.expovariate(1 / 0.006), controller.bytes_per_s)
    assert controller.bytes_per_s > 125_000_000


def test_rate_returns_to_the_initial_one_after_an_idle_minute():
    controller = pacing.RateController()
    simulate_link(controller, 125_000_000, 200)
    for _ in range(600):
        controller.decay_rate()
    assert controller.bytes_per_s == pytest.approx(pacing.INITIAL_BYTES_PER_S, rel=0.02)


def test_constant_delay_of_10_ms_does_not_stop_downloads():
    controller = pacing.RateController()
    for _ in range(6000):
        controller.update_rate(0.01, controller.bytes_per_s)
    assert controller.bytes_per_s >= pacing.INITIAL_BYTES_PER_S * 0.9


async def test_processes_share_one_rate_that_unpaced_bytes_count_against(monkeypatch):
    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now)

    async def advance_clock(delay_s):
        clock.now += delay_s + 1e-9

    monkeypatch.setattr(pacing, "time", clock)
    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(sleep=advance_clock))
    with create_state_file() as descriptor:
        pacers = [map_shared_state(descriptor).pacer for _ in range(2)]
    pacers[0].set_rate(4_000_000, download_count=200)
    assert [await pacer.acquire_bytes(1 << 17) for pacer in pacers * 200] == [10_000] * 400
    assert clock.now - 100 == pytest.approx(1, abs=0.01)
    for unpaced_bytes, expected_delay_s in [(200_000, 0.05), (10**9, 0.09)]:
        pacers[0].set_rate(4_000_000, download_count=200)
        pacers[0].record_unpaced_bytes(unpaced_bytes)
        start_time = clock.now
        await pacers[1].acquire_bytes(1)
        assert clock.now - start_time == pytest.approx(expected_delay_s, abs=0.003)


@pytest.mark.skipif(sys.platform != "linux", reason="Needs TCP_INFO.")
async def test_probe_excludes_the_time_in_both_processes(monkeypatch):
    monkeypatch.setattr(delay_probes, "time", SimpleNamespace(monotonic=iter([0, 60]).__next__))
    with socket.create_server(("127.0.0.1", 0)) as listener:  # It accepts nothing.
        round_trip_s, _ = await delay_probes.measure_handshake(*listener.getsockname())
    assert 0 < round_trip_s < 60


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
