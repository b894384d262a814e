"""Links and CPUs. Times have only lower bounds, which hold on a loaded machine too."""

import statistics
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.link_shaping import open_connections, time_exchanges
from mirelay.simulation.performance import hardware
from mirelay.simulation.performance.hardware import (
    LinkProfile,
    draw_cpu_speed,
    draw_link,
    run_throttled,
)
from mirelay.simulation.scenario import Scenario


def create_scenario(**settings):
    return msgspec.convert(settings, Scenario)


async def test_connections_share_the_rate_of_each_direction():
    async with open_connections(LinkProfile(4e6, 1e6, 0.0), 4) as connections:
        assert await time_exchanges(connections, 0, 400_000) >= 0.1
        assert await time_exchanges(connections, 100_000, 4) >= 0.1


async def test_request_takes_a_round_trip():
    async with open_connections(LinkProfile(1e9, 1e9, 0.1), 1) as connections:
        assert await time_exchanges(connections, 0, 1) >= 0.099


def test_scaled_link_keeps_the_ratio_of_transfer_time_to_turn_time():
    link = draw_link(create_scenario(turn_seconds=3, links={}), 2_000_000, 0)
    assert 4 * 2_000_000 / link.uplink_bytes_s / 3 == pytest.approx(320 / 180)
    assert 4 * 2_000_000 / link.downlink_bytes_s / 3 == pytest.approx(64 / 180)
    assert link.round_trip_s / 3 == pytest.approx(0.04 / 180)


def test_unscaled_link_has_the_stated_values():
    scenario = create_scenario(links={"is_scaled": False})
    assert draw_link(scenario, 1000, 0) == LinkProfile(12_500_000, 2_500_000, 0.04)
    assert draw_link(Scenario(), 1000, 0) is None


def test_small_population_includes_both_tails():
    scenario = create_scenario(
        population={"honest_count": 9}, cpu_spread=0.5, links={"spread": 1, "is_scaled": False}
    )
    rates = [draw_link(scenario, 1, index).uplink_bytes_s / 2_500_000 for index in range(9)]
    speeds = [draw_cpu_speed(scenario, index) for index in range(9)]
    assert (min(rates), statistics.median(rates), max(rates)) == pytest.approx(
        (0.2033, 1, 4.920), rel=1e-3
    )
    assert (min(speeds), max(speeds)) == pytest.approx((0.4509, 1), rel=1e-3)
    assert rates.index(min(rates)) != speeds.index(min(speeds))
    assert draw_cpu_speed(scenario, 100) in speeds


def test_throttle_stretches_the_cpu_time_of_a_call(monkeypatch):
    delays_s = []
    clock = SimpleNamespace(thread_time=iter([1.0, 3.0]).__next__, sleep=delays_s.append)
    monkeypatch.setattr(hardware, "time", clock)
    assert (run_throttled(lambda: "result", 0.25), delays_s) == ("result", [6.0])


def test_online_clients_must_be_registered():
    with pytest.raises(msgspec.ValidationError, match="online_count=3 exceeds registered_count=2"):
        create_scenario(light_clients={"registered_count": 2, "online_count": 3})
