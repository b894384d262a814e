"""Encodes a replica's state as keys and values: a root, and one value for each item of a table."""

from collections.abc import Iterator
from typing import Any, get_args, get_origin

import msgspec

from mirelay.ledger.tables import ABSENT, AppendOnlyList, Table
from mirelay.replica.core import AppliedState
from mirelay.replica.disk.snapshot_database import SnapshotDatabase

MAX_CACHED_ITEM_COUNT = 4096  # Of each table, after `trim_cache`.


def describe_type(annotation: Any) -> str:
    """Return text that changes with the name or type of any nested field."""
    if isinstance(annotation, type) and issubclass(annotation, msgspec.Struct):
        fields = msgspec.structs.fields(annotation)
        members = [f"{field.name}: {describe_type(field.type)}" for field in fields]
        return f"{annotation.__name__}({', '.join(members)})"
    arguments = map(describe_type, get_args(annotation))
    return f"{get_origin(annotation) or annotation}[{', '.join(arguments)}]"


def encode_root(state: AppliedState) -> bytes:
    """Each table is represented by its length."""
    return msgspec.msgpack.encode(state, enc_hook=len)


def decode_root(data: bytes) -> AppliedState:
    """The result is usable after `attach_tables`."""
    return msgspec.msgpack.decode(data, type=AppliedState, dec_hook=lambda cls, length: cls(length))


class StoredTable:
    """The saved items of `table`, of which it becomes the base."""

    def __init__(
        self,
        database: SnapshotDatabase,
        table: Table[Any, Any],
        name: str,
        key_type: type,
        item_type: Any,
    ) -> None:
        self._database = database
        self._table = table
        self._prefix = f"{name}/".encode()
        self._key_type = key_type
        self._decoder = msgspec.msgpack.Decoder(item_type)
        self._encoded_changes: dict[Any, Any] = {}
        self._cached_items: dict[Any, Any] = {}
        self._absent_keys: set[Any] = set()
        table.base = self

    def find_item(self, key: str | int) -> Any:
        """Only `trim_cache` evicts items, so two reads by a rule give the same object."""
        if key in self._cached_items:
            return self._cached_items[key]
        if key in self._absent_keys:
            return ABSENT
        if (value := self._database.read_value(self._encode_key(key))) is not None:
            return self._cached_items.setdefault(key, self._decoder.decode(value))
        if len(self._absent_keys) >= MAX_CACHED_ITEM_COUNT:
            self._absent_keys.clear()
        self._absent_keys.add(key)
        return ABSENT

    def iterate_items(self, start_key: Any = None) -> Iterator[tuple[Any, Any]]:
        prefix = self._prefix
        start = prefix if start_key is None else self._encode_key(start_key)
        for key, value in self._database.iterate_items(start):
            if not key.startswith(prefix):
                return
            yield self._key_type(key.removeprefix(prefix).decode()), self._decoder.decode(value)

    def encode_changes(self) -> dict[bytes, bytes | None]:
        self._encoded_changes = dict(self._table.changes)
        return {
            self._encode_key(key): None if item is ABSENT else msgspec.msgpack.encode(item)
            for key, item in self._encoded_changes.items()
        }

    def complete_write(self) -> None:
        """Call this when the database has the last result of `encode_changes`."""
        self._table.discard_changes(self._encoded_changes)
        self._absent_keys.difference_update(self._encoded_changes)
        self._cached_items |= self._encoded_changes

    def trim_cache(self) -> None:
        if len(self._cached_items) > MAX_CACHED_ITEM_COUNT:
            self._cached_items.clear()

    def _encode_key(self, key: str | int) -> bytes:
        """Preserve the order of keys. One from a URL may have surrogates."""
        text = key if isinstance(key, str) else f"{key:016d}"
        return self._prefix + text.encode(errors="surrogatepass")


def attach_tables(database: SnapshotDatabase, value: msgspec.Struct) -> list[StoredTable]:
    """Give a base in `database` to every table in the fields of `value`, at any depth."""
    tables = []
    for field in msgspec.structs.fields(value):
        member, name = getattr(value, field.name), f"{type(value).__name__}.{field.name}"
        if isinstance(member, Table):
            tables.append(StoredTable(database, member, name, *get_args(field.type)))
        elif isinstance(member, AppendOnlyList):
            tables.append(StoredTable(database, member.table, name, int, *get_args(field.type)))
        elif isinstance(member, msgspec.Struct) and not member.__struct_config__.frozen:
            tables += attach_tables(database, member)
    return tables
