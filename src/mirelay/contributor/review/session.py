"""The state of a review. Each decision is stored before its request is answered."""

import asyncio
import functools
import math
import os
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal, NoReturn

import msgspec
from msgspec.structs import replace

from mirelay.contributor.data_stamps import read_data_stamps
from mirelay.contributor.decision_contents import (
    read_contents,
    read_photo_id,
    refresh_selection,
    refresh_selection_since,
)
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.review.items import Item, list_items
from mirelay.contributor.selections import (
    get_data_root,
    get_record_key,
    load_records,
    read_decision_stamps,
    update_review,
)
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.types import Message
from mirelay.tasks.data.selection import (
    DataSelection,
    Exclusion,
    Label,
    Review,
    create_label,
    iterate_ancestors,
    update_class_names,
)
from mirelay.tasks.photos.scanning import PhotoFile, format_stamp
from mirelay.tasks.task import TaskError

PAGE_SIZE = 96
_MIN_SCAN_INTERVAL_S = 2.0
_MAX_SCAN_TIME_SHARE = 0.1


class DecisionError(Exception):
    """A decision is refused, and nothing of it is stored."""


class Query(Message, frozen=True):
    view: Literal["used", "unlabelled", "excluded"] = "used"
    album: bytes | None = None
    label: str | None = None
    page: Annotated[int, msgspec.Meta(ge=0)] = 0
    offset: Annotated[int, msgspec.Meta(ge=0)] = 0  # In items, from the start of `page`.


class ShownItem(Message, frozen=True):
    """An item as the page displayed it when the user decided."""

    file_version: str
    label: str  # Empty for an unlabelled photo, also if it has a suggestion.


class Decision(Message, frozen=True):
    excluded_keys: frozenset[str] = frozenset()
    excluded_album: bytes = b""
    restored_keys: frozenset[str] = frozenset()
    labels: dict[str, str] = msgspec.field(default_factory=dict)  # By key. "" removes one.
    # The decision is refused if these differ from the current state.
    shown_items: dict[str, ShownItem] = msgspec.field(default_factory=dict)  # By key.
    shown_album_size: int | None = None


class ReviewSession:
    """Use it from one event loop."""

    def __init__(self, directory: StateDirectory, task: TaskSpecification, data_path: Path) -> None:
        self._directory, self._task, self._data_path = directory, task, data_path
        self._class_names = msgspec.json.decode(task.options_json).get("class_names", [])
        self._root = get_data_root(data_path)
        self._exclusions = self._load_exclusions()
        self._listed_stamps: object = None
        self._selection: DataSelection | None = None  # Of the last load.
        self._skipped_records: list[Item] = []
        self._trained_ids = frozenset[bytes]()
        self._is_outdated = asyncio.Event()
        self._status = ""
        self.has_unlabelled_items = asyncio.Event()
        self.items: dict[str, Item] = {}  # By key.
        self.suggestions: dict[bytes, tuple[str, float]] = {}  # A class and its probability.

    async def load_items(self) -> None:
        self._is_outdated.clear()
        stamps = await asyncio.to_thread(self._read_stamps)
        items = await asyncio.to_thread(self._list_items)
        self._trained_ids = await asyncio.to_thread(self._read_trained_ids)
        skipped_records = [item for item in items if item.is_skipped]
        items = [item for item in items if not item.is_skipped]
        if not self._is_outdated.is_set():
            self._skipped_records = skipped_records
            self.items, self._status = {_get_key(item): item for item in items}, ""
            self._exclusions, self._listed_stamps = self._load_exclusions(), stamps
        if not all(item.is_used for item in items):
            self.has_unlabelled_items.set()

    async def reload_after_decisions(self) -> NoReturn:
        """Also reload after a change of the files or of the stored selection."""
        scan_s = 0.0
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    max(_MIN_SCAN_INTERVAL_S, scan_s / _MAX_SCAN_TIME_SHARE)
                ):
                    await self._is_outdated.wait()
            try:
                start_time = time.monotonic()
                stamps = await asyncio.to_thread(self._read_stamps)
                scan_s = time.monotonic() - start_time
                if self._is_outdated.is_set() or stamps != self._listed_stamps:
                    await self.load_items()
            except (TaskError, StateError, OSError) as error:
                self._is_outdated.clear()
                self._listed_stamps = None
                self._status = f"Your decisions are saved, but this list is outdated: {error}"

    def create_page(self, query: Query) -> dict[str, Any]:
        views = {
            "used": [item for item in self.items.values() if item.is_used],
            "unlabelled": [item for item in self.items.values() if not item.is_used],
            "excluded": [Item(item.path, b"", item.ids) for item in self._exclusions[::-1]],
        }
        items = views[query.view]
        # A count includes subdirectories, as an exclusion does.
        names = {album for item in items for album in (item.album, *item.albums)}
        albums = Counter(album for item in items for album in _list_albums(item) & names)
        items = [item for item in items if query.album is None or _is_in_album(item, query.album)]
        labels = Counter(filter(None, map(self._get_label, items)))
        items = [item for item in items if query.label in (None, self._get_label(item))]
        if query.view == "unlabelled":
            items.sort(key=self._rank_suggestion)
        start = query.page * PAGE_SIZE + query.offset
        offset = start if start < len(items) else max(len(items) - PAGE_SIZE, 0)
        return {
            "status": self._status,
            "class_names": self._class_names,
            "counts": {name: len(view) for name, view in views.items()},
            "pending_count": sum(item.path not in self.suggestions for item in views["unlabelled"]),
            "albums": [(key, _decode_path(key), count) for key, count in sorted(albums.items())],
            "labels": [(name, name, count) for name, count in sorted(labels.items())],
            "album_size": len(self._list_album_keys(query.album)) if query.album else 0,
            "offset": offset,
            "page_size": PAGE_SIZE,
            "page_count": math.ceil(len(items) / PAGE_SIZE),
            "item_count": len(items),
            "items": [
                {
                    "key": _get_key(item),
                    "name": _decode_path(self._find_current_path(item, query)),
                    "is_trained": not self._trained_ids.isdisjoint(item.ids),
                    "label": "" if query.view == "excluded" else self._get_label(item),
                    "file_version": _get_file_version(item.stamp),
                    "text": item.text,
                    "media_type": item.media_type,
                }
                for item in items[offset : offset + PAGE_SIZE]
            ],
        }

    async def store_decision(self, decision: Decision) -> None:
        """Return once an excluded album may also be moved."""
        self.apply_decision(decision)
        if decision.excluded_album:
            await asyncio.to_thread(refresh_selection, self._directory, self._task, self._data_path)

    def apply_decision(self, decision: Decision) -> None:
        """Raise `KeyError`, and change nothing, if it names an unknown item or class."""
        if unknown_names := set(decision.labels.values()).difference(self._class_names, [""]):
            raise KeyError(min(unknown_names))
        self._require_shown_state(decision)
        items, labels = dict(self.items), dict[bytes, Label]()
        for key, name in decision.labels.items():
            if not (name or items[key].has_own_label):
                raise DecisionError(
                    f"{_decode_path(items[key].path)} has only its directory's class."
                )
            items[key] = item = items[key]._replace(
                label=name, is_used=bool(name), has_own_label=bool(name)
            )
            for file in self._stat_files([item.path, *item.copy_paths]):
                photo_id = read_photo_id(self._root / os.fsdecode(file.path))
                labels[file.path] = create_label(name, file.stamp, photo_id)
            label = labels.get(item.path)
            if label is None or _get_file_version(label.stamp) != _get_file_version(item.stamp):
                raise DecisionError(f"{_decode_path(item.path)} has changed, or no longer exists.")
        exclusions = [self._create_exclusion(items.pop(key)) for key in decision.excluded_keys]
        if album := decision.excluded_album:
            keys = [key for key in self._list_album_keys(album) if key in items]
            contents = (_get_contents(items.pop(key)) for key in keys)
            exclusions.append(Exclusion(album, frozenset()).add_contents(*contents))
        if decision.restored_keys:
            self._restore_items(decision.restored_keys)
        add_decisions = functools.partial(_add_decisions, exclusions, labels)
        update_review(self._directory, get_record_key(self._data_path), add_decisions)
        if labels:
            self._replace_labels(labels)
        self._exclusions = self._load_exclusions()
        self.items, self._status = items, "Saved. Checking the files…"
        self._is_outdated.set()

    def _require_shown_state(self, decision: Decision) -> None:
        for key, shown in decision.shown_items.items():
            if (item := self.items.get(key)) is None:
                raise DecisionError("An item was excluded, moved or edited since it was shown.")
            name, label = _decode_path(item.path), item.label if item.is_used else ""
            if shown.file_version != _get_file_version(item.stamp):
                raise DecisionError(f"{name} has changed since it was shown.")
            if label not in (shown.label, decision.labels.get(key, label)):
                raise DecisionError(f"{name} now has the label {label or '(none)'}.")
        if decision.shown_album_size is not None:
            size = len(self._list_album_keys(decision.excluded_album))
            if size != decision.shown_album_size:
                raise DecisionError(f"It now has {size} items, not {decision.shown_album_size}.")

    def _list_album_keys(self, album: bytes) -> list[str]:
        return [key for key, item in self.items.items() if _is_in_album(item, album)]

    def _create_exclusion(self, item: Item) -> Exclusion:
        exclusion = _get_contents(item)
        if not item.media_type:
            return exclusion
        files = self._stat_files([item.path])
        if not (files or item.ids):
            raise DecisionError(f"{_decode_path(item.path)} no longer exists under that name.")
        return exclusion.add_contents(read_contents(self._task, self._root, files))

    def _replace_labels(self, labels: dict[bytes, Label]) -> None:
        """Any record can have a label of the same photo, under any path."""

        def update_labels(review: Review) -> Review:
            return replace(review, labels=update_class_names(review.labels, labels.values()))

        for record_key in load_records(self._directory):
            update_review(self._directory, record_key, update_labels)

    def _restore_items(self, keys: frozenset[str]) -> None:
        kept_paths = {item.path for item in self._exclusions if _get_key(item) not in keys}
        for item in self._exclusions:
            albums = kept_paths.intersection(iterate_ancestors(item.path)) - {item.path}
            if albums and _get_key(item) in keys:
                raise DecisionError(
                    f"{_decode_path(item.path)} is in the excluded album "
                    f"{_decode_path(min(albums))}. Restore that too."
                )

        def remove_exclusions(review: Review) -> Review:
            kept = tuple(item for item in review.exclusions if _get_key(item) not in keys)
            return replace(review, exclusions=kept)

        for record_key in load_records(self._directory):
            update_review(self._directory, record_key, remove_exclusions)

    def _stat_files(self, paths: Iterable[bytes]) -> list[PhotoFile]:
        files = []
        for path in paths:
            with suppress(FileNotFoundError):
                stamp = format_stamp((self._root / os.fsdecode(path)).stat())
                files.append(PhotoFile(path, stamp, 0))
        return files

    def _load_exclusions(self) -> list[Exclusion]:
        """Those of other paths of DATA apply too, so the user must be able to restore them."""
        records = load_records(self._directory, self._data_path).values()
        items = (item for record in records for item in record.selection.review.exclusions)
        return list({_get_key(item): item for item in items}.values())

    def _list_items(self) -> list[Item]:
        # A full refresh would store more of a growing log, and make a contributor load DATA again.
        self._selection = selection = refresh_selection_since(
            self._directory, self._task, self._data_path, self._selection
        )
        return list_items(self._task, self._data_path, selection)

    def _read_stamps(self) -> object:
        task = replace(self._task, options_json="{}")  # Without classes, it has unlabelled photos.
        path = self._directory.used_examples_path
        return (
            read_decision_stamps(self._directory),
            read_data_stamps(task, self._data_path),
            path.exists() and path.stat().st_mtime_ns,
        )

    def _read_trained_ids(self) -> frozenset[bytes]:
        return frozenset(UsedExamples(self._directory).ids.astype("<u8").view("V8").tolist())

    def _find_current_path(self, item: Item, query: Query) -> bytes:
        """An excluded record can have moved to another line."""
        records = self._skipped_records if query.view == "excluded" and _is_record(item) else ()
        # The record itself has more of the ids than one that it continues.
        matches = [record for record in records if record.ids <= item.ids]
        best = max(
            matches, key=lambda other: (len(other.ids), other.path == item.path), default=item
        )
        return best.path

    def _get_label(self, item: Item) -> str:
        return item.label or self.suggestions.get(item.path, ("",))[0]

    def _rank_suggestion(self, item: Item) -> tuple[bool, str, float]:
        name, probability = self.suggestions.get(item.path, ("", 0))
        return not name, name, -probability


def _get_key(item: Item | Exclusion) -> str:
    """An edit can move another record to the same line, so a record's key includes its content."""
    return item.path.hex() + (min(item.ids, default=b"").hex() if _is_record(item) else "")


def _get_file_version(stamp: str) -> str:
    """Return the size and the modification time. A rename also changes the rest of `stamp`."""
    return " ".join(stamp.split()[:2])


def _get_contents(item: Item) -> Exclusion:
    return Exclusion(item.path, item.ids, fingerprints=item.fingerprints)


def _is_record(item: Item | Exclusion) -> bool:
    return b":" in item.path and item.path.rpartition(b":")[2].isdigit()


def _add_decisions(
    exclusions: Iterable[Exclusion], labels: dict[bytes, Label], review: Review
) -> Review:
    return Review((*review.exclusions, *exclusions), review.labels | labels)


def _list_albums(item: Item) -> set[bytes]:
    return {path for album in (item.album, *item.albums) for path in iterate_ancestors(album)}


def _is_in_album(item: Item, album: bytes) -> bool:
    return album in _list_albums(item)


def _decode_path(path: bytes) -> str:
    return path.decode(errors="replace")
