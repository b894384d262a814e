"""The background load must not share the event loop that forwards consensus messages."""

import asyncio
import shutil
import time

import pytest

from mirelay.client.concurrency import run_until_first_exit
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, Exchange, History
from mirelay.simulation.load.background_process import run_load_process
from mirelay.simulation.scenario import LoadSettings, Scenario
from tests.support.networks import run_replicas
from tests.support.waiting import TIMEOUT_S, wait_until

SCENARIO = Scenario(load=LoadSettings(writes_per_second=50, reads_per_second=50))


def count_exchanges(directory):
    return len(History.load(directory / HISTORY_DIRECTORY_NAME).select_records(Exchange))


def block_until_exchange_count(directory, expected_count):
    deadline = time.monotonic() + TIMEOUT_S
    while count_exchanges(directory) < expected_count:
        assert time.monotonic() < deadline, "The load stopped while the event loop was blocked."
        time.sleep(0.01)


async def test_load_runs_outside_the_callers_event_loop_and_reports_receipts(tmp_path):
    has_receipt = asyncio.Event()
    with run_replicas(tmp_path, 1), RecordedCluster(SCENARIO, tmp_path) as cluster:
        task = asyncio.create_task(run_load_process(cluster, cluster.invite, has_receipt.set))
        await asyncio.wait_for(has_receipt.wait(), TIMEOUT_S)

        block_until_exchange_count(tmp_path, count_exchanges(tmp_path) + 10)

        task.cancel()
        await asyncio.wait([task], timeout=TIMEOUT_S)
        assert task.cancelled()
        assert (cluster.log_directory / "load.log").read_text() == ""


async def test_crash_of_the_load_process_is_raised(tmp_path):
    with run_replicas(tmp_path, 1), RecordedCluster(SCENARIO, tmp_path) as cluster:
        shutil.rmtree(cluster.layout.operator_directory)
        with pytest.raises(ChildProcessError, match="load exited with code 1"):
            await run_until_first_exit(
                run_load_process(cluster, cluster.invite, print),
                wait_until(lambda: asyncio.to_thread(cluster.check_clients)),
            )
