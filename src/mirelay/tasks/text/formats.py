"""Versions the filters and readers of text, because hashes and example ids depend on them.

A ledger commits to the hash of secret data, and a state directory to the ids of used examples.
A change that alters which examples a file gives must therefore apply only from a new format
(journal/bugs/F1763-text-secret-hash.md).
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from enum import IntEnum


class TextFormat(IntEnum):
    """Each format also skips the private text that the earlier ones skip."""

    UNFILTERED = 1  # It also reads files that are marked as hidden.
    ARMORED_KEYS = 2  # Release 0.2.0.
    UNARMORED_KEYS = 3
    WRAPPED_KEYS = 4  # Release 0.3.0.
    CREDENTIALS = 5  # Release 0.4.0, the first with `chat` and `speech`.
    PROSE = 6  # Release 0.5.0.
    STRICT = 7


CURRENT_FORMAT = max(TextFormat)
EARLIER_FORMATS = sorted(TextFormat, reverse=True)[1:]


@dataclass
class FormatScope:
    text_format: TextFormat
    has_filtered_text: bool = False  # If not, the scope's result is the same in every format.
    has_skipped_text: bool = False  # If not, it is the same in every earlier format.


_active_scope = ContextVar[FormatScope]("active_text_format")


@contextmanager
def use_text_format(text_format: TextFormat) -> Iterator[FormatScope]:
    """Apply `text_format` to this thread, since a task's `load_dataset` takes only a path."""
    token = _active_scope.set(scope := FormatScope(text_format))
    try:
        yield scope
    finally:
        _active_scope.reset(token)


def get_format_scope() -> FormatScope:
    return _active_scope.get(FormatScope(CURRENT_FORMAT))


def is_format_at_least(text_format: TextFormat) -> bool:
    """Return whether the rules that `text_format` introduced apply."""
    (scope := get_format_scope()).has_filtered_text = True
    return scope.text_format >= text_format
