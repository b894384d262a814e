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
