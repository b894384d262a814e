"""A turn after a restart or an outage (F1917), and needless loads of its data (F981)."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from mirelay.cli import sessions
from mirelay.contributor.host import Contributor
from mirelay.contributor.requirements import Limits
from mirelay.contributor.submission import EncodedTurn, SelfCheckError
from tests.contributor.network import run_network
from tests.contributor.selection_workspace import pack_ids
from tests.contributor.selection_workspace import workspace as workspace
from tests.tasks.photo_files import write_photos


@pytest.mark.slow
async def test_resumed_turn_reports_its_data_after_training(tmp_path, monkeypatch):
    async def run_turn(contributor, *_):
        contributor.core.reply, contributor.core.turn_machine = MagicMock(), MagicMock()
        await asyncio.sleep(0.3)
        assert not report.called  # It would delay the turn.
        contributor.core.turn_machine = None
        await asyncio.wait_for(is_reported.wait(), 30)

    is_reported, loop = asyncio.Event(), asyncio.get_running_loop()
    report = MagicMock(side_effect=lambda *_, **__: loop.call_soon_threadsafe(is_reported.set))
    monkeypatch.setattr(sessions, "index_with_progress", report)
    monkeypatch.setattr(sessions, "inhibit_sleep", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(sessions.ActivityDisplay, "run", lambda *_: asyncio.Event().wait())
    activity_type = sessions.ContributorActivity
    monkeypatch.setattr(activity_type, "refresh_overview", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(Contributor, "run", run_turn)
    async with run_network(tmp_path, has_validator=False) as network:
        with (await network.create_account()).lock_device() as device:
            session = sessions.Session(device, network.create_options().data_path, None, Limits())
            session._has_pending_turn = session._is_training = True
            session.prepare_data((await network.client.get_genesis()).task)
            await session.take_turns(1, None, allow_battery=True, as_json=False)
    assert report.call_count == 1


async def test_exclusion_ends_the_retries_of_a_submission(workspace):
    async def retry_for_ever(*_):
        workspace.run_command(exclude=["Kids"])
        await asyncio.Event().wait()

    write_photos(workspace.root / "cat/All", [1])
    path = write_photos(workspace.root / "cat/Kids", [2]) / "2.jpg"
    worker = await workspace.start_turn()
    worker.key, worker.client.submit_request = None, AsyncMock(side_effect=retry_for_ever)
    worker.device.create_nonce = lambda: "0" * 32
    result = EncodedTurn(1, "a" * 64, (b"delta",), "b" * 64, pack_ids(path))
    submission = Contributor.submit_result(worker, MagicMock(), result)
    with pytest.raises(SelfCheckError):
        await asyncio.wait_for(submission, 60)
    assert worker.client.submit_request.called
