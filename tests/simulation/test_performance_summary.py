"""The performance summary of a run whose every time is known."""

import subprocess
import sys

import msgspec
import pytest

from mirelay.client.calls import Attempt
from mirelay.protocol.records import Outcome
from mirelay.simulation.history import (
    AccountCreated,
    PollsCounted,
    ReadsTimed,
    SurgeEnded,
    TurnSent,
    TurnTrained,
)
from mirelay.simulation.light_clients.readers import DuplicateFilter
from mirelay.simulation.performance.handoffs import list_handoffs
from mirelay.simulation.performance.hardware import draw_link_factor
from mirelay.simulation.performance.steps import list_kept_turns
from mirelay.simulation.performance.summary import summarize_performance
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.scenario import Scenario
from tests.support.simulation.report import create_history, run_turn


@pytest.mark.parametrize("start_s", [111, 109.5])
def test_handoff_lasts_until_the_first_step_on_the_head(start_s):
    """The first turn trains until 107, the second also as a successor, and a cheater follows."""
    progress = RunProgress({"honest": "honest", "noise": "noise"})
    first, second = (run_turn(progress, "honest", time_s, Outcome.PAID) for time_s in (100, 110))
    run_turn(progress, "noise", 120, Outcome.REJECTED)
    records = [
        first,
        TurnTrained(2, 101, 109, 7, version=0),
        msgspec.structs.replace(second, start_s=start_s),
        run_turn(progress, "honest", 130, Outcome.PAID),
        TurnSent(1, 500, 107.25, 107.75),
    ]
    summary = summarize_performance(Scenario(), progress, create_history(records), 100, 40)
    handoffs = list_handoffs(list_kept_turns(progress, create_history(records)))
    assert [item.end_s - item.start_s for item in handoffs] == [start_s - 107, 14]
    assert (summary.max_upload_bytes, summary.honest_step_count) == (500, 37)


def test_slowest_quarter_is_compared_with_its_fair_share():
    settings = {"population": {"honest_count": 4}, "links": {"spread": 1}}
    scenario = msgspec.convert(settings, Scenario)
    slowest, *_, fastest = sorted("0123", key=lambda name: draw_link_factor(scenario, int(name)))
    progress = RunProgress(dict.fromkeys("0123", "honest"))
    records = [AccountCreated(name, "honest") for name in "0123"]
    for index, name in enumerate([slowest, *[fastest] * 7]):
        records.append(run_turn(progress, name, 10 * index, Outcome.PAID))
    summary = summarize_performance(scenario, progress, create_history(records), 0, 80)
    assert summary.slowest_quarter_turn_ratio == 0.5


def test_light_clients_count_only_while_the_chain_runs():
    records = [
        ReadsTimed(99, (9_000_000,)),
        ReadsTimed(105, (1000, 2000, 3000)),
        ReadsTimed(111, (9_000_000,)),
        PollsCounted("a", 99, 0, (0, 0)),
        PollsCounted("a", 101, 50, (5000, 5000)),
        PollsCounted("a", 109, 90, (5008, 5024)),
        PollsCounted("b", 102, 0, (0,)),
        PollsCounted("b", 104, 2, (4,)),
    ]
    summary = summarize_performance(Scenario(), RunProgress({}), create_history(records), 100, 10)
    assert msgspec.structs.astuple(summary.reads) == pytest.approx((3, 0.3, 0.002, 0.00298, 0.003))
    assert msgspec.structs.astuple(summary.waiting) == (6, 7200, 10_800)


def test_surge_is_compared_with_the_time_before_it():
    progress = RunProgress({"a": "honest"})
    trainings = [run_turn(progress, "a", start_s, Outcome.PAID) for start_s in (0, 20)]
    duration_s = trainings[0].end_s - trainings[0].start_s
    records = [
        *trainings,
        SurgeEnded(20, 60, (1000, 9000), 5, 1),
        SurgeEnded(21, 59, (2000,), 6, 0),
    ]
    surge = summarize_performance(Scenario(), progress, create_history(records), 0, 80).surge
    expected = (duration_s / 40, duration_s / 20, 3, 2, 9, 11, 1)
    assert msgspec.structs.astuple(surge) == pytest.approx(expected)


def test_filter_keeps_every_read_that_could_be_a_violation():
    recorded = []
    observe = DuplicateFilter().wrap_observer(recorded.append)
    for index, balance in ((5, 1), (5, 1), (5, 2), (6, 1), (6, 1), (5, 1)):
        fields = {"replica_id": 0, "start_time": 0, "min_index": 0, "request": None}
        observe(
            Attempt(method="GET", path="/a", status=200, index=index, response=balance, **fields)
        )
    assert [(item.index, item.response) for item in recorded] == [(5, 1), (5, 2), (6, 1), (5, 1)]


def test_light_clients_do_not_load_torch():
    code = (
        "import sys; from mirelay.simulation.light_clients import readers, waiting; "
        "sys.exit('torch' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
