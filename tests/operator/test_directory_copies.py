"""The copy of a dataset that is a directory has exactly its files, which a task may all read."""

import os
import signal
import subprocess
import sys

import pytest

from mirelay.operator.configuration.node_files import copy_private_data
from mirelay.protocol.config_files import ConfigError

_KILLED_COPY_SOURCE = """
import os, shutil, signal, sys
from pathlib import Path
from mirelay.operator.configuration.node_files import copy_private_data

shutil.copyfileobj = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
copy_private_data(*map(Path, sys.argv[1:]))
"""


def write_tree(directory, names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(name)
    return directory


def read_tree(directory):
    return {
        path.relative_to(directory): path.is_dir() or path.read_text()
        for path in directory.rglob("*")
    }


@pytest.mark.skipif(os.name != "posix", reason="It needs SIGKILL.")
@pytest.mark.parametrize("name", ["rows.csv", "part/rows.csv"])
def test_repetition_removes_the_temporary_file_of_a_killed_copy(tmp_path, name):
    source, destination = write_tree(tmp_path / "source", [name]), tmp_path / "copy"
    command = [sys.executable, "-c", _KILLED_COPY_SOURCE, source, destination]
    assert subprocess.run(command, check=False).returncode == -signal.SIGKILL
    assert list(destination.rglob(".*.tmp"))
    copy_private_data(source, destination)
    assert read_tree(destination) == read_tree(source)


@pytest.mark.parametrize(
    "name", ["notes.txt", "own/rows.csv", "part/.rows.csv.tmp", "part/.notes.0123abcd.tmp"]
)
def test_other_entry_is_refused_and_kept(tmp_path, name):
    source = write_tree(tmp_path / "source", ["a.csv", "part/rows.csv"])
    expected_tree = read_tree(destination := write_tree(tmp_path / "copy", [name]))
    with pytest.raises(ConfigError, match="is not part of the dataset"):
        copy_private_data(source, destination)
    assert read_tree(destination) == expected_tree


@pytest.mark.skipif(os.name != "posix", reason="It needs symbolic links.")
@pytest.mark.parametrize(
    ("link_name", "target_name"),
    [("", ""), ("part", ""), ("other", ""), ("other", "absent"), (".a.0123abcd.tmp", "notes.txt")],
)
def test_symbolic_link_and_its_target_are_kept(tmp_path, link_name, target_name):
    source = write_tree(tmp_path / "source", ["a", "part/rows.csv"])
    expected_tree = read_tree(own_directory := write_tree(tmp_path / "own", ["notes.txt"]))
    (link := tmp_path / "copy" / link_name).parent.mkdir(exist_ok=True)
    link.symlink_to(own_directory / target_name)
    with pytest.raises(ConfigError, match="is not part of the dataset"):
        copy_private_data(source, tmp_path / "copy")
    assert link.is_symlink()
    assert read_tree(own_directory) == expected_tree
