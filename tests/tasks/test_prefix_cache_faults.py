"""A damaged prefix cache or a small disk costs only time."""

import shutil
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import pytest
import torch

from tests.support.tasks.prefix_cache import INPUTS, CachedModel


def open_cache(directory):
    cached = CachedModel()
    cached.cache.open_directory(directory, "a")
    return cached


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE entries SET content = zeroblob(length(content))",
        "UPDATE entries SET content = 7",
        "UPDATE entries SET shape = '[3, 5'",
        "UPDATE entries SET shape = CAST(x'ff' AS TEXT)",
        "CREATE TABLE old AS SELECT key, shape, content FROM entries; DROP TABLE entries;"
        "ALTER TABLE old RENAME TO entries",  # As release 0.4.0 wrote it.
    ],
)
def test_damaged_entry_is_computed_again(tmp_path, statement):
    cached = open_cache(tmp_path)
    cached.run_model(INPUTS)
    cached.cache.clear_entries()
    with closing(sqlite3.connect(tmp_path / "a.sqlite")) as connection:
        connection.executescript(statement)
    cached = open_cache(tmp_path)
    assert [cached.run_model(INPUTS) for _ in range(2)] == [(6, True), (0, True)]


def test_file_that_is_damaged_after_the_start_is_replaced(tmp_path):
    cached = open_cache(tmp_path)
    cached.run_model(INPUTS)
    cached.cache.clear_entries()  # It closes the connection, and so drops SQLite's own cache.
    with (tmp_path / "a.sqlite").open("r+b") as file:
        file.seek(1 << 16)
        file.write(b"\xff" * (2 << 16))
    assert [cached.run_model(INPUTS) for _ in range(2)] == [(6, True), (0, True)]


@pytest.mark.parametrize("is_temporary", [False, True])
def test_cache_takes_a_quarter_of_its_own_volume_and_yields_it(tmp_path, monkeypatch, is_temporary):
    cached, available_bytes = CachedModel() if is_temporary else open_cache(tmp_path), 8000
    monkeypatch.setenv("SQLITE_TMPDIR", str(tmp_path))

    def measure_disk(path):
        is_small = str(path) == str(tmp_path)
        return SimpleNamespace(free=available_bytes - cached.cache.byte_count if is_small else 1e12)

    monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    inputs = torch.linspace(-1, 1, 2000).view(-1, 4)
    assert cached.run_model(inputs)[1]
    assert 1900 < cached.cache.byte_count <= 2000
    available_bytes = 3000  # A replica on the same volume has grown.
    assert cached.run_model(inputs)[1]
    assert 0 < cached.cache.byte_count <= 750
