"""The surviving lineage of a version: the turns whose segments its weights consist of.

journal/restores.md has the reasons for undoing a version by appending another.
"""

from collections.abc import Callable, Iterator

from mirelay.protocol.records import Version


def iterate_lineage(get_version: Callable[[int], Version], version: int) -> Iterator[Version]:
    """Yield the lineage of `version`, newest first, down to version 0.

    Restores and the versions that they undid are skipped, so each item is the next item plus
    its own segments.
    """
    current: int | None = version
    while current is not None:
        record = get_version(get_version(current).source_version)
        yield record
        current = record.parent_version
