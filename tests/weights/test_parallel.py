import os
import subprocess
import sys

import pytest

from mirelay.weights import parallel

ELEMENT_COUNT = parallel.MIN_THREADED_ELEMENT_COUNT

linux_only = pytest.mark.skipif(sys.platform != "linux", reason="Needs per-thread scheduling.")


@pytest.fixture(autouse=True)
def default_policy(monkeypatch):
    monkeypatch.setattr(parallel, "_core_count", 3)
    monkeypatch.setattr(parallel, "_worker_initializer", None)


@pytest.mark.parametrize(("core_count", "expected"), [(1, 1), (2, 1), (3, 2), (32, 4)])
def test_server_leaves_one_core_to_its_event_loop(monkeypatch, core_count, expected):
    monkeypatch.setattr(parallel, "_core_count", core_count)
    parallel.prioritize_event_loop()
    assert parallel.get_thread_count(ELEMENT_COUNT) == expected


@linux_only
def test_server_lowers_the_priority_of_its_workers_only():
    def list_nicenesses(element_count):
        return parallel.map_in_threads(os.nice, [0, 0], element_count)

    niceness = os.nice(0)
    assert list_nicenesses(ELEMENT_COUNT) == [niceness] * 2
    parallel.prioritize_event_loop()
    assert list_nicenesses(ELEMENT_COUNT) == [min(niceness + 10, 19)] * 2
    assert list_nicenesses(ELEMENT_COUNT - 1) == [niceness] * 2


@linux_only
def test_core_count_follows_the_affinity():
    code = (
        "import os; os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]);"
        "from mirelay.weights.parallel import get_core_count; print(get_core_count())"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "1\n"
