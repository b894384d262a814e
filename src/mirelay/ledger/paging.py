"""Collections that grow with the ledger, split into pages that a host may keep on disk.

Their items must be immutable, because only an assignment marks a page as changed. Without a host
that saves them, all pages stay in memory.
"""

import copy
import zlib
from collections.abc import Callable, Iterator, MutableMapping, Sequence
from typing import Generic, Self, TypeVar, overload

import msgspec

ITEMS_PER_PAGE = 64

_Page = TypeVar("_Page")
_Key = TypeVar("_Key", str, int)
_Item = TypeVar("_Item")


class PageCache(Generic[_Page]):
    """`load_page` returns any page that is not resident. The last page always is."""

    def __init__(self, first_page: _Page) -> None:
        self.item_count = 0
        self.page_count = 1
        self._resident_pages = {0: first_page}
        self._changed_numbers = {0}
        self._load_page: Callable[[int], _Page] = self._resident_pages.__getitem__

    def get_page(self, number: int) -> _Page:
        page = self._resident_pages.get(number)
        if page is None:
            page = self._resident_pages[number] = self._load_page(number)
        return page

    def get_writable_page(self, number: int) -> _Page:
        page = self.get_page(number)
        self._changed_numbers.add(number)
        return page

    def append_page(self, page: _Page) -> None:
        self._resident_pages[self.page_count] = page
        self._changed_numbers.add(self.page_count)
        self.page_count += 1

    def fork(self) -> Self:
        """Return a cache that copies each page at its first use."""
        fork = type(self).__new__(type(self))
        fork.item_count, fork.page_count = self.item_count, self.page_count
        fork._resident_pages, fork._changed_numbers = {}, set()
        fork._load_page = lambda number: copy.copy(self.get_page(number))
        return fork

    def take_changed_pages(self) -> dict[int, _Page]:
        numbers, self._changed_numbers = self._changed_numbers, set()
        return {number: self._resident_pages[number] for number in numbers}

    def restore(self, item_count: int, page_count: int, load_page: Callable[[int], _Page]) -> None:
        self.item_count, self.page_count, self._load_page = item_count, page_count, load_page
        self._resident_pages = {page_count - 1: load_page(page_count - 1)}
        self._changed_numbers = set()

    def evict_pages(self, max_page_count: int, load_page: Callable[[int], _Page]) -> None:
        """Drop the pages that were loaded first. `load_page` must have every page taken so far."""
        self._load_page = load_page
        for number in list(self._resident_pages)[:-max_page_count]:
            if number not in self._changed_numbers and number != self.page_count - 1:
                del self._resident_pages[number]


class PagedMap(MutableMapping[_Key, _Item]):
    """A linear hash table: it grows by splitting one page at a time. Its order is arbitrary."""

    def __init__(self) -> None:
        self.pages: PageCache[dict[_Key, _Item]] = PageCache({})

    def __len__(self) -> int:
        return self.pages.item_count

    def __iter__(self) -> Iterator[_Key]:
        for number in range(self.pages.page_count):
            yield from self.pages.get_page(number)

    def __contains__(self, key: object) -> bool:
        return key in self.pages.get_page(self._compute_page_number(key))

    def __getitem__(self, key: _Key) -> _Item:
        return self.pages.get_page(self._compute_page_number(key))[key]

    def __setitem__(self, key: _Key, item: _Item) -> None:
        pages = self.pages
        page = pages.get_writable_page(self._compute_page_number(key))
        pages.item_count += key not in page
        page[key] = item
        if pages.item_count > ITEMS_PER_PAGE * pages.page_count:
            self._split_next_page()

    def __delitem__(self, key: _Key) -> None:
        del self.pages.get_writable_page(self._compute_page_number(key))[key]
        self.pages.item_count -= 1

    def clear(self) -> None:
        self.pages = PageCache({})

    def _compute_page_number(self, key: object) -> int:
        page_count = self.pages.page_count
        if page_count == 1:
            return 0
        modulus = 1 << page_count.bit_length()
        # Consecutive ids share a page, so that the recent ones keep few pages resident.
        if isinstance(key, int):
            number = (key - 1) // ITEMS_PER_PAGE % modulus
        else:
            number = zlib.crc32(str(key).encode()) % modulus
        return number if number < page_count else number - modulus // 2

    def _split_next_page(self) -> None:
        new_number = self.pages.page_count
        old_page = self.pages.get_writable_page(new_number - (1 << new_number.bit_length() - 1))
        new_page: dict[_Key, _Item] = {}
        self.pages.append_page(new_page)
        for key in [key for key in old_page if self._compute_page_number(key) == new_number]:
            new_page[key] = old_page.pop(key)


class PagedList(Sequence[_Item]):
    """Append-only, so another thread may read existing items."""

    def __init__(self) -> None:
        self.pages: PageCache[list[_Item]] = PageCache([])

    def __len__(self) -> int:
        return self.pages.item_count

    def __iter__(self) -> Iterator[_Item]:
        for number in range(self.pages.page_count):
            yield from self.pages.get_page(number)

    @overload
    def __getitem__(self, index: int) -> _Item: ...

    @overload
    def __getitem__(self, index: slice) -> list[_Item]: ...

    def __getitem__(self, index: int | slice) -> _Item | list[_Item]:
        indexes = range(self.pages.item_count)
        if isinstance(index, slice):
            return [self[item_index] for item_index in indexes[index]]
        number, offset = divmod(indexes[index], ITEMS_PER_PAGE)
        return self.pages.get_page(number)[offset]

    def iterate_from(self, start: int) -> Iterator[_Item]:
        """Load no page that precedes the item at index `start`."""
        for number in range(start // ITEMS_PER_PAGE, self.pages.page_count):
            yield from self.pages.get_page(number)[max(start - number * ITEMS_PER_PAGE, 0) :]

    def append(self, item: _Item) -> None:
        pages = self.pages
        if pages.item_count == ITEMS_PER_PAGE * pages.page_count:
            pages.append_page([])
        pages.get_writable_page(pages.page_count - 1).append(item)
        pages.item_count += 1


def fork_value(value: _Item) -> _Item:
    """Return a copy whose changes leave `value` intact. It is valid until `value` changes.

    The cost does not depend on the size of paged collections.
    """
    if type(value) in (int, str, bytes):
        return value
    fork = copy.copy(value)
    if isinstance(fork, msgspec.Struct):
        for name in () if fork.__struct_config__.frozen else fork.__struct_fields__:
            setattr(fork, name, fork_value(getattr(fork, name)))
    elif isinstance(fork, PagedMap | PagedList):
        fork.pages = fork.pages.fork()
    return fork
