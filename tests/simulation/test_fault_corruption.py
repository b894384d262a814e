"""When a `corrupt_blob` fault ends."""

import asyncio
import random
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from mirelay.client.transfers import describe_blob
from mirelay.protocol import events
from mirelay.simulation.faults.actions import corruption
from mirelay.simulation.faults.actions.injection import Injection
from mirelay.simulation.faults.injector import FaultInjector
from mirelay.simulation.faults.settings import NodeRole


@pytest.mark.parametrize("is_accepted", [False, True])
async def test_fault_ends_without_a_repair_only_if_the_blob_is_released(
    tmp_path, monkeypatch, is_accepted
):
    blob, injector = describe_blob(b"segment"), FaultInjector(*(MagicMock() for _ in range(5)))
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / blob.hash).write_bytes(b"segment")

    def observe_events(event_type, turn_ids):
        items = [Mock(event_type, turn_id=turn_id, segments=[blob]) for turn_id in turn_ids]
        injector._observe_entry(Mock(events=items))

    observe_events(events.TurnSubmitted, (1, 2))
    node = Mock(role=NodeRole.REPLICA, data_directory=tmp_path, disk_lock=asyncio.Lock())
    monkeypatch.setattr(corruption, "wait_until", wait_until := AsyncMock())
    injection = Injection(Mock(), [node], 0, random.Random(0), injector._saved_hashes)
    assert await corruption.corrupt_blobs(injection)
    [has_ended] = wait_until.await_args.args
    assert not has_ended()
    observe_events(events.VersionAccepted, (1,) if is_accepted else ())
    observe_events(events.TurnClosed, (1, 2))
    assert has_ended() is not is_accepted
