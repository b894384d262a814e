import sqlite3
import sys
from contextlib import closing

from mirelay.consensus.log import HardState, Vote, WriteId
from mirelay.consensus.messages import Entry

HARD_STATE = HardState(9, Vote(1, 2**64 - 1), 20, WriteId(5, 2), WriteId(5, 1))
ENTRIES = [Entry(index, 1 + index // 10, b"payload %03d" % index * 20) for index in range(1, 61)]


def read_all_entries(store):
    return store.get_entries(1, store.get_last_index() + 1, sys.maxsize)


def corrupt_entry(path, index):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE entries SET data = zeroblob(9) WHERE id = ?", (index,))
