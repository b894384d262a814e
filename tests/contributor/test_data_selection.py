"""`check` and `contribute` store patterns and confirmations, and train on nothing else."""

import asyncio
import contextlib
import os
import subprocess
import sys

import click
import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.trainer import Trainer
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.photos.dataset import load_photos
from mirelay.tasks.photos.decoding import create_thumbnail
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoOptions
from tests.contributor.network import run_network
from tests.support.commands import run_mirelay_process
from tests.support.contributor.privacy import IMAGE_SIZE, TASK_OPTIONS, adapt_to_photos
from tests.tasks.photo_files import write_photos

TEXT_TASK = TaskSpecification("next-byte", '{"depth":1}', "", "")


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache"


@pytest.fixture
def state(tmp_path):
    return StateDirectory(tmp_path)


@pytest.fixture
def root(tmp_path):
    for name in ("essays", "letters", "WhatsApp"):
        write_text(tmp_path / "data" / name)
    return tmp_path / "data"


def write_text(directory):
    directory.mkdir(parents=True)
    (directory / "1.txt").write_text(directory.name.ljust(64))


def load_directory_names(state, root):
    confirm_selection(state, TEXT_TASK, root)
    selection = refresh_selection(state, TEXT_TASK, root)
    dataset = Trainer(TEXT_TASK, None, root, selection=selection).dataset
    return {bytes(row).decode().strip() for row in dataset.get_byte_sequences(slice(None))}


@pytest.mark.parametrize("pattern", ["Letters/", "./letters", "data/letters", "{root}/letters"])
def test_exclusion_is_stored_until_a_reset(state, root, monkeypatch, pattern):
    monkeypatch.chdir(root.parent)
    confirm_selection(state, TEXT_TASK, root, [], [pattern.format(root=root)], False)
    confirm_selection(state, TEXT_TASK, root, ["*"], [], False)
    assert load_directory_names(state, root) == {"essays"}
    confirm_selection(state, TEXT_TASK, root, [], [], True)
    assert load_directory_names(state, root) == {"essays", "letters"}


def test_exclusion_covers_a_copy_of_a_text_file(state, root):
    (root / "essays/copy.txt").write_bytes((root / "letters/1.txt").read_bytes())
    confirm_selection(state, TEXT_TASK, root, exclude=["letters"])
    assert load_directory_names(state, root) == {"essays"}


def test_ineffective_exclusion_is_refused(state, root):
    with pytest.raises(click.UsageError, match="'leters' matches no path"):
        confirm_selection(state, TEXT_TASK, root, [], ["leters"], False)
    with pytest.raises(click.UsageError, match="may read all"):
        confirm_selection(state, TaskSpecification("custom", "{}", "", ""), root, [], ["*"], False)


def test_declined_directories_stay_skipped(state, root, monkeypatch):
    answers = [False, True, False, True]
    monkeypatch.setattr("mirelay.cli.data_selection._has_terminal", lambda: True)
    monkeypatch.setattr(click, "confirm", lambda *_, **__: answers.pop(0))
    with pytest.raises(click.ClickException, match="No directory is confirmed"):
        load_directory_names(state, root)
    for _ in range(2):
        assert (load_directory_names(state, root), len(answers)) == ({"essays", "letters"}, 2)
    write_text(root / "essays" / "new")
    assert load_directory_names(state, root) == {"essays", "letters"}
    assert load_directory_names(state, root) == {"essays", "letters", "new"}


def test_exclusion_erases_a_cached_thumbnail(root, cache_directory):
    def is_cached():
        paths = (path for path in cache_directory.rglob("*") if path.is_file())
        return any(thumbnail[-64:] in path.read_bytes() for path in paths)

    options = PhotoOptions(preset="micro")
    thumbnail = create_thumbnail(write_photos(root, [0, 1]) / "1.jpg", 32)
    update_index(root, options)
    assert is_cached()
    with DataSelection(exclude_patterns=frozenset([b"1.jpg"])).activate():
        index = update_index(root, options)  # Its connection stays open, as in `contribute`.
    assert (index.paths, is_cached()) == ([b"0.jpg"], False)


def run_on_terminal(arguments, answer):
    """Return standard error."""
    controller, terminal = os.openpty()
    try:
        os.write(controller, answer)
        command = [sys.executable, "-m", "mirelay", *arguments]
        with subprocess.Popen(command, stdin=terminal, stderr=terminal):
            os.close(terminal)
            output = b""
            with contextlib.suppress(OSError):  # Linux reports the end as EIO.
                while chunk := os.read(controller, 4096):
                    output += chunk
        return output.decode()
    finally:
        os.close(controller)


@pytest.mark.slow
async def test_turn_uses_only_the_directories_that_check_confirmed(tmp_path, monkeypatch):
    for name, value in {"preset": "micro", "depth": 1, "image_size": IMAGE_SIZE}.items():
        monkeypatch.setitem(TASK_OPTIONS, name, value)
    root = write_photos(tmp_path / "Pictures" / "Holiday", range(10_000, 10_104)).parent
    for index, name in enumerate(["Documents/passport", "WhatsApp", "Screenshots", "Kids"]):
        write_photos(root / name, range(11_000 + 10 * index, 11_010 + 10 * index))
    async with run_network(tmp_path, adapt_specification=adapt_to_photos) as network:
        state = await network.create_account()
        arguments = [root, "--directory", state.path]
        command = ["check", *arguments, "--exclude", "kids"]
        output = await asyncio.to_thread(run_on_terminal, command, b"y\n")
        assert "Files 104 Holiday Train the public model" in " ".join(output.split())
        write_photos(root / "Later", range(12_000, 12_010))
        exit_code, _, output = await run_mirelay_process(
            "contribute", *arguments, "--once", "--allow-battery"
        )
    assert exit_code == 0, output
    expected_ids = load_photos(root / "Holiday", PhotoOptions(**TASK_OPTIONS)).get_example_ids()
    assert set() < set(UsedExamples(state).ids) <= set(expected_ids)
