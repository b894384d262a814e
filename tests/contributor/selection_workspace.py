"""A contributor's photos and state directory, with the real selection code and a mock network."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import click
import pytest
from msgspec import UNSET

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.decision_contents import read_photo_id, refresh_selection
from mirelay.contributor.review.session import Decision, ReviewSession
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.submission import SelfCheckError
from mirelay.contributor.work import WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.tasks.photos.index import EmptyIndexError, update_index
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.task import parse_options
from tests.support.contributor.review import OPTIONS, create_specification

TASK = create_specification()


class Workspace:
    def __init__(self, path, monkeypatch):
        self.root, self.state, self._monkeypatch = (
            path / "data",
            StateDirectory(path / "state"),
            monkeypatch,
        )
        self.state.path.mkdir()

    def run_command(self, *, answer=None, root=None, task=TASK, **options):
        """`answer` is that to the prompt: True, False, "interrupt", or None without a terminal."""

        def confirm(*_, **__):
            if answer == "interrupt":
                raise click.Abort
            return answer

        self._monkeypatch.setattr(
            "mirelay.cli.data_selection._has_terminal", lambda: answer is not None
        )
        self._monkeypatch.setattr(click, "confirm", confirm)
        confirm_selection(self.state, task, root or self.root, **options)
        refresh_selection(self.state, task, root or self.root)

    async def open_review(self):
        await (session := ReviewSession(self.state, TASK, self.root)).load_items()
        return session

    async def exclude_album(self, album, session=None):
        await (session or await self.open_review()).store_decision(Decision(excluded_album=album))

    def list_labels(self, root=None, task=TASK, options=OPTIONS):
        """Return the label of each photo that a turn may use, by path."""
        photo_options = parse_options(task.name, options, PHOTO_OPTION_TYPES[task.name])
        with refresh_selection(self.state, task, root or self.root).activate():
            try:
                index = update_index(root or self.root, photo_options, is_contributed=True)
            except EmptyIndexError:
                return {}
        return dict(zip(map(bytes.decode, index.paths), index.labels, strict=True))

    def create_worker(self):
        client = AsyncMock()
        client.get_genesis.return_value = SimpleNamespace(task=TASK, frozen_blobs=UNSET)
        client.get_steering.return_value.metric = None
        return Worker(
            client, SimpleNamespace(directory=self.state), WorkOptions(data_path=self.root)
        )

    async def start_turn(self, worker=None):
        await (worker := worker or self.create_worker()).load_trainer()
        await worker.refresh_dataset(ignores_new_files=True)
        worker.trainer.session = None
        return worker


def pack_ids(*paths):
    return b"".join(map(read_photo_id, paths))


async def try_upload(worker, packed_ids):
    """Return whether the first byte was sent."""
    send = AsyncMock()
    try:
        await worker.send_if_allowed(packed_ids, send)
    except SelfCheckError:
        assert not send.called
    return send.called


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("mirelay.contributor.work.MIN_EXAMPLE_COUNT", 1)
    monkeypatch.setattr("mirelay.contributor.trainer.Trainer.warm_up", lambda *_: None)
    return Workspace(tmp_path, monkeypatch)
