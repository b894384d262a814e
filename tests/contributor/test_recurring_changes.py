"""A file that keeps changing must not make turns expire while they load the data again."""

import asyncio
import os
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from mirelay.contributor import data_stamps, host, worker
from mirelay.contributor.check.practice import PracticeTurn
from mirelay.contributor.trainer import Trainer
from tests.contributor.scripted import ScriptedContributor
from tests.support.waiting import wait_until

RELOAD_S = 10_000


@pytest.fixture
def writer(monkeypatch):
    """Touches the data before each of the next `change_count` scans. Each load takes `RELOAD_S`."""
    writer = SimpleNamespace(change_count=0, load_count=0)
    read_data_stamps, load_dataset = Trainer.read_data_stamps, Trainer.load_dataset

    def touch_and_scan(trainer):
        if writer.change_count and writer.load_count:
            writer.change_count -= 1
            os.utime(trainer._data_path, (0, writer.change_count))
        return read_data_stamps(trainer)

    def count_and_load(*arguments):
        writer.load_count += 1
        load_dataset(*arguments)

    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + RELOAD_S * writer.load_count)
    monkeypatch.setattr(Trainer, "read_data_stamps", touch_and_scan)
    monkeypatch.setattr(Trainer, "load_dataset", count_and_load)
    monkeypatch.setattr(worker, "time", clock, raising=False)
    monkeypatch.setattr(host, "_DATA_CHECK_INTERVAL_S", 0.1)
    return writer


async def test_no_turn_starts_until_the_changes_end(network, writer, monkeypatch):
    state, writer.change_count = await network.create_account(), 1000
    task = asyncio.create_task(network.contribute(state, contributor_type=ScriptedContributor))

    async def has_repeated_loads():
        return writer.load_count >= 6 or task.done()

    await wait_until(has_repeated_loads)
    turn_ids, writer.change_count = (await network.get_account(state)).turn_ids, 0
    monkeypatch.setattr(data_stamps, "_RECURRENCE_WINDOW_S", 0, raising=False)
    (turn,) = await task
    assert (turn_ids, turn.version) == ((), 1)


@pytest.mark.parametrize(("change_count", "has_reload"), [(1, False), (1000, True)])
async def test_check_counts_a_reload_only_if_changes_recur(
    network, writer, change_count, has_reload
):
    writer.change_count = change_count
    with (await network.create_account()).lock_device() as device:
        result = await PracticeTurn(network.client, device, network.create_options()).run()
    assert result.shortest_turn_s // RELOAD_S == 2 * has_reload


async def test_periodic_scan_starts_no_reload_during_a_turn(network, writer):
    load_counts, is_scanning, has_turn = [], asyncio.Event(), asyncio.Event()

    class RacingContributor(ScriptedContributor):
        async def _scan_data(self):
            if self.core.needs_heartbeats and self.core.turn is None:
                is_scanning.set()
                await network.operator.set_paused(False)
                await has_turn.wait()
                writer.change_count = 1000
            return await super()._scan_data()

        async def start_session(self, turn):
            load_counts.append(writer.load_count)
            has_turn.set()
            budget = await super().start_session(turn)
            load_counts.append(writer.load_count)
            return budget

    state = await network.create_account()
    await network.operator.set_paused(True)
    await network.contribute(state, contributor_type=RacingContributor)
    assert is_scanning.is_set() and load_counts == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F666: examples without files reload")
async def test_single_change_before_a_turn_costs_no_fee(network, writer, monkeypatch):
    timeout_ms = 62_000
    values = {"turn_timeout_ms": timeout_ms, "window_ms": timeout_ms}
    await network.operator.change_parameters(values, "A short deadline")
    load_dataset = Trainer.load_dataset

    def load_slowly(*arguments):
        if writer.load_count == 1:  # The first load is slow only on the worker's clock.
            time.sleep(timeout_ms / 1000 + 1)
        load_dataset(*arguments)

    class EditedContributor(ScriptedContributor):
        async def start_session(self, turn):
            writer.change_count = int(turn.turn_id == 1)
            return await super().start_session(turn)

    monkeypatch.setattr(Trainer, "load_dataset", load_slowly)
    state = await network.create_account()
    with suppress(TimeoutError):  # The client may wait without a turn.
        await network.contribute(state, contributor_type=EditedContributor)
    turn_ids = (await network.get_account(state)).turn_ids
    assert not turn_ids or (await network.wait_for_turn(1)).settlement.forfeited == 0


def test_only_text_files_of_a_text_task_have_stamps(tmp_path):
    task = SimpleNamespace(name="next-byte", options_json="{}")
    (tmp_path / "essay.TXT").write_text("An essay.")
    stamps = data_stamps.read_data_stamps(task, tmp_path)
    (tmp_path / "sync.log").write_text("A line.")
    assert len(stamps) == 1 and data_stamps.read_data_stamps(task, tmp_path) == stamps
