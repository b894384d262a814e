"""The commands store and confirm a selection before anything can train on it."""

import contextlib
import shutil
from unittest.mock import AsyncMock, MagicMock, Mock

import click
import pytest
from click.testing import CliRunner

from mirelay.cli.contributor import contribute
from mirelay.cli.service import install
from mirelay.cli.sessions import Session
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.signing import SigningKey
from mirelay.storage.keys import save_key
from tests.contributor.selection_workspace import TASK
from tests.contributor.selection_workspace import workspace as workspace
from tests.tasks.photo_files import write_photos


@pytest.fixture
def run_command(workspace, monkeypatch):
    write_photos(workspace.root / "cat/Kids", [1])
    save_key(SigningKey.generate(), workspace.state.key_path)
    client = MagicMock()
    client.__aenter__.return_value.get_genesis.return_value.task = TASK
    client.__aexit__.return_value = False
    monkeypatch.setattr(StateDirectory, "load_invite", lambda _: None)
    monkeypatch.setattr(StateDirectory, "create_client", lambda _: client)
    arguments = [str(workspace.root), "--directory", str(workspace.state.path)]
    return lambda command, *options: CliRunner().invoke(command, [*arguments, *options])


@pytest.fixture
def manager(monkeypatch):
    """That of an installed service."""
    monkeypatch.setattr("mirelay.cli.service.create_manager", lambda _: manager)
    manager = MagicMock()
    return manager


def test_pending_turn_does_not_omit_the_question(run_command, monkeypatch):
    async def find_pending_turn(session, *_, **__):
        session._has_pending_turn = session._is_training = True
        return TASK

    monkeypatch.setattr(Session, "verify_contribution", find_pending_turn)
    monkeypatch.setattr(Session, "take_turns", take_turns := AsyncMock())
    monkeypatch.setattr("mirelay.cli.data_selection._has_terminal", lambda: True)
    monkeypatch.setattr(click, "confirm", lambda *_, **__: False)
    assert "No directory is confirmed" in run_command(contribute).output
    assert not take_turns.called


def test_exclusion_precedes_the_stop_of_the_service(workspace, run_command, manager, monkeypatch):
    labels_at_stop = []
    manager.uninstall_service.side_effect = lambda: labels_at_stop.append(workspace.list_labels())
    monkeypatch.setattr(Session, "verify_contribution", AsyncMock(side_effect=click.Abort))
    assert run_command(install, "--exclude", "Kids").exit_code == 1
    assert (labels_at_stop, manager.install_service.call_count) == ([{}], 1)


def test_mistyped_exclusion_keeps_the_service(run_command, manager, monkeypatch):
    monkeypatch.setattr(Session, "verify_contribution", AsyncMock(return_value=TASK))
    assert "'Kdis' matches no path" in run_command(install, "--exclude", "Kdis").output
    assert not manager.uninstall_service.called


def test_exclusion_reaches_the_process_that_holds_the_lock(workspace, run_command):
    with workspace.state.lock_device():
        assert run_command(contribute, "--exclude", "Kids").exit_code == 1
    assert workspace.list_labels() == {}


@pytest.mark.parametrize("failure", ["lock", "outage"])
def test_failed_command_stores_the_excluded_content(workspace, run_command, monkeypatch, failure):
    """F2141: the album leaves DATA before another command has read it."""
    write_photos(workspace.root / "cat/All", [1, 2])
    with workspace.state.lock_device() if failure == "lock" else contextlib.nullcontext():
        if failure == "outage":
            workspace.state.save_task(TASK)
            monkeypatch.setattr(StateDirectory, "create_client", Mock(side_effect=click.Abort))
        assert run_command(contribute, "--exclude", "Kids").exit_code == 1
    shutil.rmtree(workspace.root / "cat/Kids")
    assert set(workspace.list_labels()) == {"cat/All/2.jpg"}


@pytest.mark.parametrize("convert_case", [str, str.lower])
@pytest.mark.parametrize(
    "album", ["Marked", "Hidden", ".kids", ".Kids", "Trash", "Family/Hidden/2020"]
)
def test_excluded_hidden_album_covers_its_copies(workspace, album, convert_case):
    """F2142: its thumbnails and version histories, which can copy any photo, do not count."""
    write_photos(workspace.root / "cat/All", [1, 2])
    path = write_photos(workspace.root / "cat" / album, [1])
    write_photos(path / ".thumbnails", [2])
    if album == "Marked":
        (path / ".nomedia").touch()
    assert len(workspace.list_labels()) == 2
    workspace.run_command(exclude=[convert_case(album.partition("/")[0])])
    assert set(workspace.list_labels()) == {"cat/All/2.jpg"}


def test_pattern_that_matches_only_inside_a_hidden_album_covers_its_copies(workspace):
    """F2198"""
    write_photos(workspace.root / "cat/All", [1, 2])
    write_photos(workspace.root / "cat/Hidden/2020/Kids", [1])
    for name in ("Hidden/Other", "Hidden/Thumbnails/Kids", "Hidden/.git/Kids", ".local/Kids"):
        write_photos(workspace.root / "cat" / name, [2])
    (workspace.root / "cat/Hidden/Kids").symlink_to(workspace.root / "cat/All")
    workspace.run_command(exclude=["kids"])
    assert set(workspace.list_labels()) == {"cat/All/2.jpg"}


@pytest.mark.parametrize(("pattern", "name"), [(".*", ".local"), ("Other", "Other/.git")])
def test_exclusion_reads_no_unnamed_directory_of_a_program(workspace, pattern, name):
    """F2172"""
    write_photos(workspace.root / "cat/All", [1])
    write_photos(workspace.root / "cat/Other", [2])
    write_photos(workspace.root / "cat" / name, [1])
    workspace.run_command(exclude=[pattern])
    assert "cat/All/1.jpg" in workspace.list_labels()
