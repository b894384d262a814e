"""Decides which paths of a contributor's data directory any task may read."""

import fnmatch
import functools
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from mirelay.tasks.data.private_names import find_private_terms
from mirelay.tasks.photos.decoding import CLASS_PREFIX, SkipReason
from mirelay.tasks.photos.options import normalize_class_name

EXAMPLE_ID_BYTES = 8


def compute_content_id(kind: bytes, content: bytes) -> bytes:
    """Identify content that is no whole example. Ids of different `kind` never match."""
    return blake3(kind + b"\0").update(content).digest(EXAMPLE_ID_BYTES)


def merge_fingerprints(arrays: Iterable[bytes]) -> bytes:
    """Return the distinct values of `arrays` in ascending order. Each has little-endian uint64."""
    values = np.sort(np.frombuffer(b"".join(arrays), "<u8"))
    return np.delete(values, np.flatnonzero(values[1:] == values[:-1])).tobytes()


class Exclusion(msgspec.Struct, frozen=True):
    path: bytes
    ids: frozenset[bytes]  # Of its content, which stays excluded under any other path.
    signatures: frozenset[bytes] = frozenset()  # They match re-encoded photos and recordings.
    file_keys: frozenset[bytes] = frozenset()  # Of the files and records that are already stored.
    fingerprints: bytes = b""  # Of its text, from `compute_fingerprints`.

    def add_contents(self, *others: "Exclusion") -> "Exclusion":
        return Exclusion(
            self.path,
            self.ids.union(*(item.ids for item in others)),
            self.signatures.union(*(item.signatures for item in others)),
            self.file_keys.union(*(item.file_keys for item in others)),
            merge_fingerprints(item.fingerprints for item in (self, *others)),
        )


class Label(msgspec.Struct, frozen=True, array_like=True):
    class_name: str
    stamp: str  # Another photo at the same path has no label.
    photo_id: bytes = b""


def create_label(class_name: str, file_stamp: str, photo_id: bytes = b"") -> Label:
    """Omit the change time, which a backup or a new permission changes too."""
    return Label(class_name, file_stamp.rpartition(" ")[0], photo_id)


def update_class_names(
    labels: Mapping[bytes, Label], newer_labels: Iterable[Label]
) -> dict[bytes, Label]:
    """Give each of `labels` the class of the last of `newer_labels` that has its `photo_id`."""
    names = {label.photo_id: label.class_name for label in newer_labels if label.photo_id}
    return {
        path: msgspec.structs.replace(label, class_name=names.get(label.photo_id, label.class_name))
        for path, label in labels.items()
    }


class Review(msgspec.Struct, frozen=True, dict=True):
    """The decisions from `mirelay review`."""

    exclusions: tuple[Exclusion, ...] = ()
    labels: dict[bytes, Label] = msgspec.field(default_factory=dict)  # By path.
    # Of patterns and of other data paths. Only their content applies, and they are not stored.
    other_exclusions: tuple[Exclusion, ...] = ()

    @functools.cached_property
    def excluded_paths(self) -> frozenset[bytes]:
        return frozenset(item.path for item in self.exclusions)

    @functools.cached_property
    def excluded_ids(self) -> frozenset[bytes]:
        items = self.exclusions + self.other_exclusions
        return frozenset[bytes]().union(*(item.ids for item in items))

    @functools.cached_property
    def excluded_signatures(self) -> frozenset[bytes]:
        items = self.exclusions + self.other_exclusions
        return frozenset[bytes]().union(*(item.signatures for item in items))

    @functools.cached_property
    def excluded_fingerprints(self) -> bytes:
        items = self.exclusions + self.other_exclusions
        return merge_fingerprints(item.fingerprints for item in items)

    def has_same_contents(self, other: "Review") -> bool:
        """Return whether both exclude the same copies."""
        return (
            self.excluded_ids == other.excluded_ids
            and self.excluded_fingerprints == other.excluded_fingerprints
        )

    def find_excluded_ancestors(self, path: bytes) -> frozenset[bytes]:
        """The result can include `path` itself."""
        return self.excluded_paths.intersection(iterate_ancestors(path))

    def is_excluded(self, digest: object) -> bool:
        return isinstance(digest, bytes) and digest[:EXAMPLE_ID_BYTES] in self.excluded_ids

    def find_class_name(self, path: bytes, file_stamp: str) -> str:
        label = self.labels.get(path)
        return (
            label.class_name if label and label.stamp == create_label("", file_stamp).stamp else ""
        )


class RelatedSelection(msgspec.Struct, frozen=True):
    """The selection of another path of DATA, which reaches some of the same files."""

    selection: "DataSelection"
    outer_prefix: bytes = b""  # The path of this DATA in the other one, with a final `/`.
    inner_prefix: bytes = b""  # The path of the other DATA in this one, with a final `/`.
    has_unknown_root: bool = False  # Its exclusions then apply at any depth.
    has_same_layout: bool = False  # With an unknown root, its consent applies only if this is set.

    def translate_path(self, path: bytes) -> list[bytes]:
        """Return each path that `path` may have in `selection`, the longest first."""
        if self.has_unknown_root:
            return [path.split(b"/", depth)[-1] for depth in range(path.count(b"/") + 1)]
        if path.startswith(self.inner_prefix):
            return [self.outer_prefix + path.removeprefix(self.inner_prefix)]
        return []


class DataSelection(msgspec.Struct, frozen=True, kw_only=True):
    """Paths are relative to the data directory, with `/`. That directory itself is `b""`.

    Paths and patterns are bytes, because a file name need not be valid in any encoding.
    """

    include_patterns: frozenset[bytes] = frozenset()  # If there is one, a file must match one.
    exclude_patterns: frozenset[bytes] = frozenset()
    confirmed_directories: frozenset[bytes] | None = None  # None if the user was never asked.
    declined_directories: frozenset[bytes] = frozenset()  # Their labelled photos are skipped too.
    pattern_contents: tuple[Exclusion, ...] = ()  # Each `path` is one of `exclude_patterns`.
    is_reset: bool = False
    dropped_patterns: frozenset[bytes] = frozenset()  # The related exclusions at the last reset.
    review: Review = msgspec.field(default_factory=Review)
    related_selections: tuple[RelatedSelection, ...] = ()  # They are not stored.

    @property
    def has_own_consent(self) -> bool:
        """If not, the `--include` patterns and confirmations of `related_selections` apply."""
        return (
            self.is_reset or self.confirmed_directories is not None or bool(self.include_patterns)
        )

    def ignore_confirmations(self) -> "DataSelection":
        return msgspec.structs.replace(
            self, confirmed_directories=None, declined_directories=frozenset(), is_reset=True
        )

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Apply to each `scan_directory` of this thread, since `load_dataset` takes only a path."""
        token = active_selection.set(self)
        try:
            yield
        finally:
            active_selection.reset(token)

    def find_exclusion(self, root: Path, path: bytes, is_directory: bool) -> SkipReason | None:
        """Return why `path`, which is relative to the data directory `root`, gives no example.

        A file needs `find_missing_consent` too.
        """
        if reason := self.find_user_exclusion(path):
            return reason
        if _collect_allowed_terms(root.name, self.include_patterns, path, is_directory) is None:
            return SkipReason.PRIVATE_NAME
        return None

    def find_user_exclusion(self, path: bytes) -> SkipReason | None:
        """This also applies to a link's target, whose `path` may start with `..`."""
        if matches_any_pattern(path, self.exclude_patterns):
            return SkipReason.EXCLUDED
        if self.review.find_excluded_ancestors(path):
            return SkipReason.REVIEWED
        for related in self.related_selections:
            for other_path in related.translate_path(path):
                if reason := related.selection.find_user_exclusion(other_path):
                    return reason
        return None

    def find_missing_consent(self, path: bytes, is_labelled: bool) -> SkipReason | None:
        """A label confirms its photo, unless the user has declined the directory."""
        if self.include_patterns and not matches_any_pattern(path, self.include_patterns):
            return SkipReason.NOT_INCLUDED
        parent, confirmed = get_parent_path(path), self.confirmed_directories
        is_confirmed = is_labelled or confirmed is None or parent in confirmed
        if not is_confirmed or parent in self.declined_directories:
            return SkipReason.UNCONFIRMED
        for related in () if self.has_own_consent else self.related_selections:
            if related.has_unknown_root and not related.has_same_layout:
                continue
            for other_path in related.translate_path(path)[:1]:
                if reason := related.selection.find_missing_consent(other_path, is_labelled):
                    return reason
        return None


active_selection = ContextVar[DataSelection]("active_selection")


def get_active_review() -> Review:
    return active_selection.get(DataSelection()).review


def iterate_ancestors(path: bytes) -> Iterator[bytes]:
    while path:
        yield path
        path = get_parent_path(path)


def get_parent_path(path: bytes) -> bytes:
    return path.rpartition(b"/")[0]


def matches_any_pattern(path: bytes, patterns: frozenset[bytes]) -> bool:
    """A pattern matches the end of `path` or of an ancestor. With a leading `./`, all of it."""
    return bool(patterns) and any(matches_end(item, patterns) for item in iterate_ancestors(path))


def matches_end(path: bytes, patterns: frozenset[bytes]) -> bool:
    """Like `matches_any_pattern`, without the ancestors of `path`."""
    text, (endings, globs) = "/" + _normalize_path(path), _prepare_patterns(patterns)
    return f"/.{text}".endswith(endings) or any(fnmatch.fnmatchcase(text, glob) for glob in globs)


@functools.lru_cache(maxsize=256)
def _prepare_patterns(patterns: frozenset[bytes]) -> tuple[tuple[str, ...], list[str]]:
    """Return the patterns as literal endings of a path, and as globs for a whole path."""
    endings = tuple("/" + _normalize_path(item) for item in patterns)
    return endings, [f"*{item}".replace("*/./", "/") for item in endings]


def is_named(path: bytes, patterns: frozenset[bytes]) -> bool:
    """Return whether a pattern matches `path` itself without wildcards."""
    return f"/./{_normalize_path(path)}".endswith(_prepare_patterns(patterns)[0])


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
    if terms <= allowed_terms or is_class or is_named(path, include_patterns):
        return allowed_terms | terms
    return None


def _normalize_path(path: bytes) -> str:
    return "/".join(map(normalize_class_name, os.fsdecode(path).split("/")))
