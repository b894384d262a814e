import subprocess
import sys

import pytest

from mirelay.simulation.history import AccountCreated, History, HistoryError, HistoryWriter


def write_history(directory):
    writer = HistoryWriter(directory, "actor")
    writer.write_record(AccountCreated("a", "honest"))
    writer.write_record(AccountCreated("b", "noise"))
    writer.close()
    return next(directory.iterdir())


def test_torn_last_line_is_ignored(tmp_path):
    path = write_history(tmp_path)
    path.write_bytes(path.read_bytes()[:-5])
    assert History.load(tmp_path).records == [AccountCreated("a", "honest")]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'"honest"}', b'"hon', "line 2"),
        (b'"format_version":2', b'"format_version":3', "format_version"),
        (b'{"type":"header","format_version":2}\n', b"", "not a header"),
    ],
)
def test_damaged_file_is_an_error(tmp_path, old, new, message):
    path = write_history(tmp_path)
    path.write_bytes(path.read_bytes().replace(old, new))
    with pytest.raises(HistoryError, match=message):
        History.load(tmp_path)


def test_empty_directory_is_an_error(tmp_path):
    with pytest.raises(HistoryError, match="no history files"):
        History.load(tmp_path)


def test_history_of_a_process_that_starts_on_a_full_disk_is_written(tmp_path):
    code = """
import pathlib, resource, sys
from mirelay.simulation.history import HistoryWriter
resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
HistoryWriter(pathlib.Path(sys.argv[1]), "validator", is_piped=True).close()
"""
    # The writing child inherits the captured standard error, so this waits for it too.
    subprocess.run([sys.executable, "-c", code, tmp_path], check=True, capture_output=True)
    (path,) = tmp_path.iterdir()
    assert "format_version" in path.read_text()
