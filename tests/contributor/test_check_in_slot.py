"""F2191: DATA is scanned before the slot, and each later exclusion still stops the upload."""

import os
import shutil
from unittest.mock import Mock

import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.submission import SelfCheckError
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.turn_examples import TurnExampleCheck
from mirelay.tasks.data.example_ids import list_example_ids
from tests.support.contributor.review import create_specification
from tests.support.contributor.used_text import create_text

TASK = create_specification("next-byte", {"depth": 1})
TEXT = create_text(0, 2)


class PlannedTurn:
    def __init__(self, path):
        self.root, self.state = path / "data", StateDirectory(path / "state")
        self.state.path.mkdir()
        for index, name in enumerate(("Build", "Trash", ".notes")):
            (self.root / name / "inner").mkdir(parents=True)
            (self.root / name / "inner/log.txt").write_text(create_text(index + 1, 1))
        (self.root / "kept").mkdir()
        (self.root / "kept/.hidden").touch()
        (self.root / "kept/used.txt").write_text(TEXT)
        confirm_selection(self.state, TASK, self.root, exclude=["Build", "Trash", ".notes"])

    def approve_examples(self):
        self._check = TurnExampleCheck(self.state, TASK, self.root)
        self._trainer = trainer = Trainer(TASK, None, self.root, self._check.refresh_selection())
        trainer.planned_indices = range(len(trainer.dataset))
        self._check.approve_planned_examples(trainer)

    def check_upload(self):
        ids = list_example_ids(self._trainer.dataset)[:1]
        self._check.require_allowed_examples(ids, self._trainer)


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


CHANGES = {
    "pattern": lambda turn: confirm_selection(turn.state, TASK, turn.root, exclude=["kept"]),
    "deletion": lambda turn: (turn.root / "kept/used.txt").unlink(),
    "marker": lambda turn: (turn.root / "kept/.nomedia").touch(),
    "hidden list": lambda turn: append_text(turn.root / "kept/.hidden", "used.txt"),
    "copy": lambda turn: shutil.copy(turn.root / "kept/used.txt", turn.root / "Build/inner"),
    "append": lambda turn: append_text(turn.root / "Build/inner/log.txt", TEXT),
    "append in trash": lambda turn: append_text(turn.root / "Trash/inner/log.txt", TEXT),
    "append in dot directory": lambda turn: append_text(turn.root / ".notes/inner/log.txt", TEXT),
}


def test_check_of_unchanged_data_lists_none_of_its_directories(tmp_path, monkeypatch):
    (turn := PlannedTurn(tmp_path)).approve_examples()
    monkeypatch.setattr(os, "scandir", scandir := Mock(wraps=os.scandir))
    turn.check_upload()
    assert {os.fsdecode(call.args[0]) for call in scandir.call_args_list} <= {str(turn.state.path)}


@pytest.mark.parametrize("change", CHANGES)
def test_change_after_the_scan_stops_the_upload(tmp_path, change):
    (turn := PlannedTurn(tmp_path)).approve_examples()
    turn.check_upload()
    CHANGES[change](turn)
    with pytest.raises(SelfCheckError):
        turn.check_upload()


def test_hidden_target_of_a_link_stops_the_upload(tmp_path):
    turn = PlannedTurn(tmp_path)
    (target := tmp_path / "other").mkdir()
    (link := turn.root / "kept/used.txt").rename(target / "used.txt")
    link.symlink_to(target / "used.txt")
    turn.approve_examples()
    turn.check_upload()
    (target / ".nomedia").touch()
    with pytest.raises(SelfCheckError):
        turn.check_upload()
