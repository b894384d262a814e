"""Collections that grow with the ledger. Only their changes need to be in memory.

Their items must be immutable, because only an assignment records a change.
"""

import copy
import heapq
from collections.abc import Iterator, Mapping, MutableMapping, Sequence
from typing import Any, Protocol, TypeVar, cast, overload

import msgspec

ABSENT: Any = object()  # The item of a key that was deleted or never assigned.

_Key = TypeVar("_Key", str, int)
_Item = TypeVar("_Item")
_Default = TypeVar("_Default")


class TableBase(Protocol):
    """What a table's changes are relative to: a state snapshot, or the original of a fork."""

    def find_item(self, key: Any) -> Any:
        """Return the item of `key`, or `ABSENT`."""

    def iterate_items(self, start_key: Any = None) -> Iterator[tuple[Any, Any]]:
        """Yield (key, item) in ascending order, from `start_key` on."""


class Table(MutableMapping[_Key, _Item]):
    """A sorted mapping. Without a `base`, all its items are in `changes`."""

    def __init__(self, length: int = 0, base: TableBase | None = None) -> None:
        self.base = base
        self.changes: dict[_Key, _Item] = {}
        self._length = length

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator[_Key]:
        return (key for key, _ in self.iterate_items())

    def __contains__(self, key: object) -> bool:
        return self.find_item(key) is not ABSENT

    def __getitem__(self, key: _Key) -> _Item:
        item: _Item = self.find_item(key)
        if item is ABSENT:
            raise KeyError(key)
        return item

    def __setitem__(self, key: _Key, item: _Item) -> None:
        self._length += self.find_item(key) is ABSENT
        self.changes[key] = item

    def __delitem__(self, key: _Key) -> None:
        if key not in self:
            raise KeyError(key)
        self._length -= 1
        self.changes[key] = ABSENT

    @overload
    def get(self, key: _Key, /) -> _Item | None: ...

    @overload
    def get(self, key: _Key, /, default: _Default) -> _Item | _Default: ...

    def get(self, key: _Key, /, default: Any = None) -> Any:
        """The inherited method raises and catches a `KeyError` for each absent key."""
        return default if (item := self.find_item(key)) is ABSENT else item

    def clear(self) -> None:
        self.changes.update(dict.fromkeys(self, ABSENT))
        self._length = 0

    def find_item(self, key: Any) -> Any:
        if key in self.changes:
            return self.changes[key]
        return ABSENT if self.base is None else self.base.find_item(key)

    def iterate_items(self, start_key: _Key | None = None) -> Iterator[tuple[_Key, _Item]]:
        changed_items = sorted(
            (key, item)
            for key, item in self.changes.items()
            if item is not ABSENT and (start_key is None or key >= start_key)
        )
        base_items = () if self.base is None else self.base.iterate_items(start_key)
        unchanged_items = (pair for pair in base_items if pair[0] not in self.changes)
        return iter(heapq.merge(changed_items, unchanged_items))

    def discard_changes(self, saved_changes: Mapping[_Key, _Item]) -> None:
        """Free the `saved_changes`, an earlier copy of `changes` that `base` now includes."""
        for key, item in saved_changes.items():
            if self.changes[key] is item:
                del self.changes[key]


class AppendOnlyList(Sequence[_Item]):
    """A `table` whose keys are the indexes from 0."""

    def __init__(self, length: int = 0, base: TableBase | None = None) -> None:
        self.table: Table[int, _Item] = Table(length, base)

    def __len__(self) -> int:
        return len(self.table)

    def __iter__(self) -> Iterator[_Item]:
        return self.iterate_from(0)

    @overload
    def __getitem__(self, index: int) -> _Item: ...

    @overload
    def __getitem__(self, index: slice) -> list[_Item]: ...

    def __getitem__(self, index: int | slice) -> _Item | list[_Item]:
        indexes = range(len(self.table))
        if isinstance(index, slice):
            return list(map(self.table.find_item, indexes[index]))
        return self.table[indexes[index]]

    def iterate_from(self, start: int) -> Iterator[_Item]:
        return (item for _, item in self.table.iterate_items(start))

    def append(self, item: _Item) -> None:
        self.table[len(self.table)] = item


def fork_value(value: _Item) -> _Item:
    """Return a copy whose changes leave `value` intact, at a cost independent of its tables' sizes.

    The copy stays valid while `value` receives only changes that the copy has received before.
    """
    if isinstance(value, Table):
        return cast(_Item, Table(len(value), value))
    if isinstance(value, AppendOnlyList):
        return cast(_Item, AppendOnlyList(len(value), value.table))
    fork = copy.copy(value)
    if isinstance(fork, msgspec.Struct) and not fork.__struct_config__.frozen:
        for name in fork.__struct_fields__:
            setattr(fork, name, fork_value(getattr(fork, name)))
    return fork
