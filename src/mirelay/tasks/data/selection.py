"""Decides which paths of a contributor's data directory any task may read."""

import fnmatch
import functools
import os
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path

import msgspec

from mirelay.tasks.data.private_names import find_private_terms
from mirelay.tasks.photos.decoding import CLASS_PREFIX, SkipReason
from mirelay.tasks.photos.options import normalize_class_name

EXAMPLE_ID_BYTES = 8


class Exclusion(msgspec.Struct, frozen=True):
    path: bytes
    ids: frozenset[bytes]  # Of its examples, which stay excluded under any other path.


class Label(msgspec.Struct, frozen=True, array_like=True):
    class_name: str
    stamp: str  # Another photo at the same path has no label.


def create_label(class_name: str, file_stamp: str) -> Label:
    """Omit the change time, which a backup or a new permission changes too."""
    return Label(class_name, file_stamp.rpartition(" ")[0])


class Review(msgspec.Struct, frozen=True, dict=True):
    """The decisions from `mirelay review`."""

    exclusions: tuple[Exclusion, ...] = ()
    labels: dict[bytes, Label] = msgspec.field(default_factory=dict)  # By path.
    other_excluded_ids: frozenset[bytes] = frozenset()  # From the reviews of other data paths.

    @functools.cached_property
    def excluded_paths(self) -> frozenset[bytes]:
        return frozenset(item.path for item in self.exclusions)

    @functools.cached_property
    def excluded_ids(self) -> frozenset[bytes]:
        return self.other_excluded_ids.union(*(item.ids for item in self.exclusions))

    def is_excluded(self, digest: object) -> bool:
        return isinstance(digest, bytes) and digest[:EXAMPLE_ID_BYTES] in self.excluded_ids

    def find_class_name(self, path: bytes, file_stamp: str) -> str:
        label = self.labels.get(path)
        return (
            label.class_name
            if label and label == create_label(label.class_name, file_stamp)
            else ""
        )


class DataSelection(msgspec.Struct, frozen=True, kw_only=True):
    """Paths are relative to the data directory, with `/`. That directory itself is `b""`.

    Paths and patterns are bytes, because a file name need not be valid in any encoding.
    """

    include_patterns: frozenset[bytes] = frozenset()  # If there is one, a file must match one.
    exclude_patterns: frozenset[bytes] = frozenset()
    confirmed_directories: frozenset[bytes] | None = None  # None if the user was never asked.
    review: Review = msgspec.field(default_factory=Review)

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Apply to each `scan_directory` of this thread, since `load_dataset` takes only a path."""
        token = active_selection.set(self)
        try:
            yield
        finally:
            active_selection.reset(token)

    def find_exclusion(self, root: Path, path: bytes, is_directory: bool) -> SkipReason | None:
        """Return why `path`, which is relative to the data directory `root`, must not be opened."""
        if (reason := self.find_name_exclusion(root, path, is_directory)) or is_directory:
            return reason
        if self.include_patterns and not matches_any_pattern(path, self.include_patterns):
            return SkipReason.NOT_INCLUDED
        confirmed = None if path in self.review.labels else self.confirmed_directories
        if confirmed is not None and get_parent_path(path) not in confirmed:
            return SkipReason.UNCONFIRMED
        return None

    def find_name_exclusion(self, root: Path, path: bytes, is_directory: bool) -> SkipReason | None:
        """These rules also apply to a link's target, whose `path` may start with `..`."""
        if matches_any_pattern(path, self.exclude_patterns):
            return SkipReason.EXCLUDED
        if not self.review.excluded_paths.isdisjoint(_iterate_ancestors(path)):
            return SkipReason.REVIEWED
        if _collect_allowed_terms(root.name, self.include_patterns, path, is_directory) is None:
            return SkipReason.PRIVATE_NAME
        return None


active_selection = ContextVar[DataSelection]("active_selection")


def get_active_review() -> Review:
    return active_selection.get(DataSelection()).review


def _iterate_ancestors(path: bytes) -> Iterator[bytes]:
    while path:
        yield path
        path = get_parent_path(path)


def get_parent_path(path: bytes) -> bytes:
    return path.rpartition(b"/")[0]


def matches_any_pattern(path: bytes, patterns: frozenset[bytes]) -> bool:
    """A pattern matches the end of `path` or of an ancestor. With a leading `./`, all of it."""
    globs = [f"*/{_normalize_path(item)}".replace("*/./", "/") for item in patterns]
    while path and patterns:
        text = "/" + _normalize_path(path)
        if _is_named(path, patterns) or any(fnmatch.fnmatchcase(text, glob) for glob in globs):
            return True
        path = get_parent_path(path)
    return False


def _is_named(path: bytes, patterns: frozenset[bytes]) -> bool:
    """Return whether a pattern matches `path` itself without wildcards."""
    return any(
        f"/./{_normalize_path(path)}".endswith("/" + _normalize_path(item)) for item in patterns
    )


@functools.lru_cache(maxsize=256)
def _collect_allowed_terms(
    root_name: str, include_patterns: frozenset[bytes], path: bytes, is_directory: bool
) -> set[str] | None:
    """Return the private terms that the user selected for `path`, or None if it has another one.

    Selecting `Screenshots` thus selects `Screenshot 1.png` in it, but not `passport.png`.
    """
    if not path:
        return find_private_terms(root_name, is_directory=True)
    parent, _, name = path.rpartition(b"/")
    allowed_terms = _collect_allowed_terms(root_name, include_patterns, parent, True)
    if allowed_terms is None:
        return None
    terms = find_private_terms(os.fsdecode(name), is_directory)
    is_class = is_directory and not parent and _normalize_path(name).startswith(CLASS_PREFIX)
    if terms <= allowed_terms or is_class or _is_named(path, include_patterns):
        return allowed_terms | terms
    return None


def _normalize_path(path: bytes) -> str:
    return "/".join(map(normalize_class_name, os.fsdecode(path).split("/")))
