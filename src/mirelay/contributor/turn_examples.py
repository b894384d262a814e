"""Checks the examples of a result against the current decisions and files, before it is sent."""

from __future__ import annotations

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from mirelay.contributor.data_stamps import has_task_suffix, read_data_stamps
from mirelay.contributor.decision_contents import (
    list_excluded_paths,
    list_exclusion_rules,
    may_read_directory,
    refresh_selection_since,
)
from mirelay.contributor.selections import load_selection
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.submission import SelfCheckError
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.data.example_ids import AliasedDataset, list_example_ids
from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.photos.scanning import scan_directory
from mirelay.tasks.task import Dataset, ExampleIds, TaskError

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer


_PathStamps = dict[bytes, tuple[int, int, int, int] | None]


class _Approval(msgspec.Struct, frozen=True):
    """The examples stay allowed while the decisions and these files are unchanged."""

    ids: ExampleIds
    selection: DataSelection
    stamps: frozenset[int]
    paths: list[bytes] | None  # Of `stamps`, if the dataset knows them.


class _Verification(msgspec.Struct, frozen=True):
    """A check of `ids` that has passed, with the inputs that were read before it."""

    ids: ExampleIds
    selection: DataSelection
    stamps: _PathStamps


class TurnExampleCheck:
    """Each call blocks, and any thread may make it (journal/member-slot.md)."""

    def __init__(self, directory: StateDirectory, task: TaskSpecification, data_path: Path) -> None:
        self._directory, self._task, self._data_path = directory, task, data_path
        self._approval: _Approval | None = None
        self._verification: _Verification | None = None
        self._tree_stamps: _PathStamps | None = None  # At the last `refresh_selection`.

    def refresh_selection(self, previous: DataSelection | None = None) -> DataSelection:
        stamps = self._read_tree_stamps()
        selection = refresh_selection_since(self._directory, self._task, self._data_path, previous)
        self._tree_stamps = stamps
        return selection

    def approve_planned_examples(self, trainer: Trainer) -> None:
        """Scan before the slot, so that `require_allowed_examples` only compares stamps."""
        ids = list_example_ids(trainer.dataset)[trainer.planned_indices]
        with suppress(SelfCheckError):  # The turn may end before it reads that example.
            self.require_allowed_examples(ids, trainer)

    def require_allowed_examples(self, ids: ExampleIds, trainer: Trainer | None) -> None:
        """Raise `SelfCheckError` unless a new load of DATA would yield all of `ids`.

        That load is omitted if nothing has changed since the last one, or since that of `trainer`.
        """
        try:
            if self._is_verified(ids):
                return
            stamps = self._read_tree_stamps()
            if stamps != self._tree_stamps and list_excluded_paths(self._read_selection()):
                # An excluded directory may have received a copy.
                source = self._approval or trainer
                self.refresh_selection(source.selection if source else None)
            if self._approval is not None and self._verify_approval(self._approval, ids, stamps):
                return
            if trainer is not None:
                approval = _approve_examples(
                    ids, trainer.dataset, trainer.selection, trainer.data_stamps
                )
                if self._verify_approval(approval, ids, stamps):
                    self._approval = approval
                    return
            approval = self._load_examples(ids, trainer)
            while approval.selection != self._read_selection():  # It changed during the load.
                approval = self._load_examples(ids, trainer)
            if not np.isin(ids, approval.ids).all():
                raise SelfCheckError("You have excluded, changed or removed one of its examples.")
            self._approval = approval
        except (TaskError, OSError) as error:
            raise SelfCheckError(f"Its examples are no longer selected: {error}") from error

    def _load_examples(self, ids: ExampleIds, trainer: Trainer | None) -> _Approval:
        task = load_pinned_task(self._task, None)
        selection = self.refresh_selection()
        with selection.activate():
            stamps = read_data_stamps(self._task, self._data_path)
            dataset = getattr(task, "load_contributed_dataset", task.load_dataset)(self._data_path)
        approval = _approve_examples(ids, dataset, selection, stamps)
        # The last example of a growing file, or a continued conversation, has got another id.
        if (
            trainer is not None
            and len(missing_ids := np.setdiff1d(ids, approval.ids))
            and hasattr(dataset, "continues_examples")
            and dataset.continues_examples(trainer.dataset, missing_ids)
        ):
            return msgspec.structs.replace(approval, ids=ids)
        return approval

    def _read_tree_stamps(self) -> _PathStamps:
        """They change with each new file, and with each one that can grow, which a photo cannot."""
        selection, can_grow = self._read_selection(), self._task.name not in PHOTO_OPTION_TYPES
        stamps = _read_stamps([root := bytes(self._data_path)])
        for parent, child_names, file_names in os.walk(root):
            file_names = [
                name
                for name in file_names
                if name == b".hidden" or (can_grow and has_task_suffix(self._task, name))
            ]
            # A directory's stamp precedes its listing, so that no new entry is missed.
            stamps |= _read_stamps(parent + b"/" + name for name in (*child_names, *file_names))
            child_names[:] = [
                name
                for name in child_names
                if may_read_directory(Path(os.fsdecode(parent), os.fsdecode(name)), selection)
            ]
        return stamps

    def _read_selection(self) -> DataSelection:
        """It is not cached, because it also depends on other records' directories and links."""
        return load_selection(self._directory, self._data_path)

    def _is_verified(self, ids: ExampleIds) -> bool:
        return (
            (verification := self._verification) is not None
            and bool(np.isin(ids, verification.ids).all())
            and self._read_selection() == verification.selection
            and _read_stamps(verification.stamps) == verification.stamps
        )

    def _verify_approval(self, approval: _Approval, ids: ExampleIds, stamps: _PathStamps) -> bool:
        selection, root = self._read_selection(), bytes(self._data_path)
        stamps = stamps | _read_stamps(root + b"/" + path for path in approval.paths or ())
        if not self._is_current(approval, ids, selection):
            return False
        # The directories of a link's target can become hidden, and have no stamps here.
        if not any(map(os.path.islink, stamps.keys() - {root})):
            self._verification = _Verification(ids, selection, stamps)
        return True

    def _is_current(self, approval: _Approval, ids: ExampleIds, selection: DataSelection) -> bool:
        if _get_exclusions(selection) != _get_exclusions(approval.selection):
            return False
        if not np.isin(ids, approval.ids).all():
            return False
        with selection.activate():
            if approval.paths is None:
                return approval.stamps <= read_data_stamps(self._task, self._data_path)
            # A scan of a whole photo collection can outlast a slot.
            names = msgspec.json.decode(self._task.options_json).get("class_names", ())
            scan = scan_directory(
                self._data_path, names, is_contributed=True, only_paths=approval.paths
            )
        return approval.stamps <= set(map(hash, scan.files))


def _read_stamps(paths: Iterable[bytes]) -> _PathStamps:
    stamps: _PathStamps = dict.fromkeys(paths)
    for path in stamps:
        with suppress(OSError):
            status = os.stat(path)  # noqa: PTH116
            stamps[path] = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return stamps


def _approve_examples(
    ids: ExampleIds, dataset: Dataset, selection: DataSelection, stamps: frozenset[int]
) -> _Approval:
    """`dataset` was loaded under `selection`, from the files that have `stamps`."""
    allowed_ids = dataset_ids = list_example_ids(dataset)
    if isinstance(dataset, AliasedDataset):
        aliases, example_ids = dataset.get_example_aliases()
        allowed_ids = np.concatenate([dataset_ids, aliases])
        is_read = np.isin(dataset_ids, np.concatenate([ids, example_ids[np.isin(aliases, ids)]]))
    else:
        is_read = np.isin(dataset_ids, ids)
    if (file_stamps := getattr(dataset, "file_stamps", None)) is not None:
        stamps = frozenset(file_stamps[is_read].tolist())
    paths = getattr(dataset, "file_paths", None)
    paths = paths and [paths[index] for index in np.flatnonzero(is_read)]
    return _Approval(np.intersect1d(ids, allowed_ids), selection, stamps, paths)


def _get_exclusions(selection: DataSelection) -> object:
    """The result changes with whatever can exclude a copy of a file."""
    review = selection.review
    return review.excluded_ids, review.excluded_fingerprints, list_exclusion_rules(selection)
