"""The state of a review. Each decision is stored before its request is answered."""

import asyncio
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal, NoReturn

import msgspec

from mirelay.contributor.review.items import Item, list_items
from mirelay.contributor.selections import load_selection, save_review
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.types import Message
from mirelay.tasks.data.selection import Exclusion, Review, create_label
from mirelay.tasks.task import TaskError

PAGE_SIZE = 96


class Query(Message, frozen=True):
    view: Literal["used", "unlabelled", "excluded"] = "used"
    album: bytes | None = None
    label: str | None = None
    page: Annotated[int, msgspec.Meta(ge=0)] = 0


class Decision(Message, frozen=True):
    excluded_keys: frozenset[str] = frozenset()
    excluded_album: bytes = b""
    restored_keys: frozenset[str] = frozenset()
    labels: dict[str, str] = msgspec.field(default_factory=dict)  # By key.


class ReviewSession:
    """Use it from one event loop."""

    def __init__(self, directory: StateDirectory, task: TaskSpecification, data_path: Path) -> None:
        self._directory, self._task, self._data_path = directory, task, data_path
        self._class_names = msgspec.json.decode(task.options_json).get("class_names", [])
        self._review = load_selection(directory, data_path).review
        self._is_outdated = asyncio.Event()
        self._status = ""
        self.has_unlabelled_items = asyncio.Event()
        self.items: dict[str, Item] = {}  # By key.
        self.suggestions: dict[bytes, tuple[str, float]] = {}  # A class and its probability.

    async def load_items(self) -> None:
        self._is_outdated.clear()
        selection = load_selection(self._directory, self._data_path)
        items = await asyncio.to_thread(list_items, self._task, self._data_path, selection)
        if not self._is_outdated.is_set():
            self.items, self._status = {_get_key(item): item for item in items}, ""
        if not all(item.is_used for item in items):
            self.has_unlabelled_items.set()

    async def reload_after_decisions(self) -> NoReturn:
        while True:
            await self._is_outdated.wait()
            try:
                await self.load_items()
            except (TaskError, OSError) as error:
                self._status = f"Your decisions are saved, but this list is outdated: {error}"

    def create_page(self, query: Query) -> dict[str, Any]:
        views = {
            "used": [item for item in self.items.values() if item.is_used],
            "unlabelled": [item for item in self.items.values() if not item.is_used],
            "excluded": [Item(item.path, b"", item.ids) for item in self._review.exclusions[::-1]],
        }
        items = views[query.view]
        albums = Counter(item.album for item in items if item.album)
        items = [item for item in items if query.album is None or _is_in_album(item, query.album)]
        labels = Counter(filter(None, map(self._get_label, items)))
        items = [item for item in items if query.label in (None, self._get_label(item))]
        if query.view == "unlabelled":
            items.sort(key=self._rank_suggestion)
        page_count = max(1, -(-len(items) // PAGE_SIZE))
        page = min(query.page, page_count - 1)
        return {
            "status": self._status,
            "class_names": self._class_names,
            "counts": {name: len(view) for name, view in views.items()},
            "pending_count": sum(item.path not in self.suggestions for item in views["unlabelled"]),
            "albums": [(key, _decode_path(key), count) for key, count in sorted(albums.items())],
            "labels": [(name, name, count) for name, count in sorted(labels.items())],
            "page": page,
            "page_count": page_count,
            "items": [
                {
                    "key": _get_key(item),
                    "name": _decode_path(item.path),
                    "label": "" if query.view == "excluded" else self._get_label(item),
                    "text": item.text,
                    "media_type": item.media_type,
                }
                for item in items[page * PAGE_SIZE :][:PAGE_SIZE]
            ],
        }

    def apply_decision(self, decision: Decision) -> None:
        """Raise `KeyError`, and change nothing, if it names an unknown item or class."""
        if unknown_names := set(decision.labels.values()).difference(self._class_names):
            raise KeyError(min(unknown_names))
        items, labels = dict(self.items), dict(self._review.labels)
        for key, name in decision.labels.items():
            items[key] = item = items[key]._replace(label=name, is_used=True)
            labels[item.path] = create_label(name, item.stamp)
        exclusions = [
            item for item in self._review.exclusions if _get_key(item) not in decision.restored_keys
        ]
        exclusions += [
            Exclusion(item.path, item.ids) for item in map(items.pop, decision.excluded_keys)
        ]
        if album := decision.excluded_album:
            keys = [key for key, item in items.items() if _is_in_album(item, album)]
            ids = frozenset[bytes]().union(*(items.pop(key).ids for key in keys))
            exclusions.append(Exclusion(album, ids))
        save_review(self._directory, self._data_path, review := Review(tuple(exclusions), labels))
        self._review, self.items, self._status = review, items, "Saved. Checking the files…"
        self._is_outdated.set()

    def _get_label(self, item: Item) -> str:
        return item.label or self.suggestions.get(item.path, ("",))[0]

    def _rank_suggestion(self, item: Item) -> tuple[bool, str, float]:
        name, probability = self.suggestions.get(item.path, ("", 0))
        return not name, name, -probability


def _get_key(item: Item | Exclusion) -> str:
    """An edit can move another record to the same line, so a record's key includes its content."""
    is_record = item.path.rpartition(b":")[2].isdigit()
    return item.path.hex() + (min(item.ids, default=b"").hex() if is_record else "")


def _is_in_album(item: Item, album: bytes) -> bool:
    return (item.album + b"/").startswith(album + b"/")


def _decode_path(path: bytes) -> str:
    return path.decode(errors="replace")
