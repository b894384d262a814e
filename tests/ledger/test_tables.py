"""Tables behave like `dict` and `list`, wherever their items are."""

import random
from contextlib import closing

import pytest

from mirelay.ledger.tables import AppendOnlyList, Table, fork_value
from mirelay.replica.disk.snapshot_codec import StoredTable
from mirelay.replica.disk.snapshot_database import SnapshotDatabase


@pytest.fixture
def database(tmp_path):
    with closing(SnapshotDatabase(tmp_path)) as database:
        database.write_values({b"earlier/key": b"", b"later/key": b""})
        yield database


def apply_change(table, key, item):
    if item % 3:
        table[key] = item
    else:
        table.pop(key, None)


@pytest.mark.parametrize("key_type", [int, str])
def test_table_equals_a_sorted_dict_while_writes_are_pending(database, key_type):
    generator, table, expected = random.Random(0), Table(), {}
    stored = StoredTable(database, table, "items", key_type, int)
    for step in range(1000):
        key, item = key_type(generator.randrange(30)), generator.randrange(6)
        for mapping in (table, expected):
            mapping.clear() if step % 300 == 0 else apply_change(mapping, key, item)
        if step % 20 == 0:
            values = stored.encode_changes()
        elif step % 20 == 10:
            database.write_values(values)
            stored.complete_write()
            assert len(table.changes) <= 10
        assert (len(table), list(table.items())) == (len(expected), sorted(expected.items()))


def test_list_equals_a_list_across_saved_and_unsaved_items(database):
    items, expected = AppendOnlyList(), list(range(100, 130))
    stored = StoredTable(database, items.table, "items", int, int)
    for item in expected:
        items.append(item)
        if item == 120:
            database.write_values(stored.encode_changes())
            stored.complete_write()
    assert (list(items), list(items.iterate_from(9))) == (expected, expected[9:])
    assert (items[-1], items[3], items[18:99]) == (129, 103, expected[18:])
    with pytest.raises(IndexError):
        items[30]


def test_fork_stays_valid_while_its_original_receives_the_same_changes():
    generator, table = random.Random(0), Table()
    table.update(expected := dict.fromkeys(range(5), 1))
    fork, original = fork_value(table), dict(expected)
    changes = [(generator.randrange(10), generator.randrange(6)) for _ in range(200)]
    for index, change in enumerate(changes):
        for mapping in (fork, expected):
            apply_change(mapping, *change)
        for mapping in (table, original) if index >= 7 else ():
            apply_change(mapping, *changes[index - 7])
        assert (len(fork), dict(fork), dict(table)) == (len(expected), expected, original)
