"""Lists the files of a data directory, without opening any example."""

import os
import stat
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from mirelay.tasks.data.selection import (
    DataSelection,
    active_selection,
    get_active_review,
    iterate_ancestors,
)
from mirelay.tasks.photos.decoding import CLASS_PREFIX, SkipReason
from mirelay.tasks.photos.exclusions import find_exclusion
from mirelay.tasks.photos.hidden_files import is_marked_hidden
from mirelay.tasks.photos.options import normalize_class_name
from mirelay.tasks.photos.sidecars import SidecarExclusions
from mirelay.tasks.task import TaskError

# git-annex and DVC replace each file of a working tree with a link into these directories.
_CONTENT_STORES = ("/.git/annex/objects/", "/.dvc/cache/")


class PhotoFile(NamedTuple):
    path: bytes  # Relative to the directory. A file name need not be valid in any encoding.
    stamp: str  # Changes whenever the content does.
    label: int  # 0 without classes.


class SkippedPath(NamedTuple):
    """A file or directory that gives no example."""

    path: bytes  # Relative to the dataset's directory.
    reason: str


class Scan(NamedTuple):
    files: list[PhotoFile]
    skipped_paths: list[SkippedPath]


def format_stamp(status: os.stat_result) -> str:
    """Editors can preserve the size and modification time, but not the change time."""
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def scan_directory(
    directory: Path,
    class_names: Sequence[str],
    *,
    is_contributed: bool = False,
    uses_earlier_rules: bool = False,
    only_paths: Collection[bytes] | None = None,
) -> Scan:
    """List the files in a fixed order. With `class_names`, only those subdirectories are entered.

    Links to directories are not followed, because they can form a loop, or lead to photos that the
    user did not select. `directory` is selected explicitly, so it is entered under any name. So are
    the class directories, unless `is_contributed`, because only the operator chose their names.
    The active `DataSelection` applies. Without one, `is_contributed` selects the default one.
    A library is refused, because its paths do not show what was deleted.
    `uses_earlier_rules` reproduces a committed secret dataset, from before two exclusions existed.
    `only_paths` limits the scan to files that an earlier one listed, and reads no sidecar.
    """
    try:
        entries = _list_entries(os.fsencode(directory))
    except OSError as error:
        raise TaskError(f"cannot read the photo directory {directory}: {error.strerror}") from error
    root = directory.resolve()
    for ancestor in (root, *root.parents):
        # Without an extension, the name of a library could also be one that the user chose.
        if ancestor.suffix and find_exclusion(ancestor) is SkipReason.LIBRARY:
            raise TaskError(
                f"{ancestor} is {SkipReason.LIBRARY}. "
                "Export the photos from that program to another directory."
            )
    labels = {normalize_class_name(name): label for label, name in enumerate(class_names)}
    labels = {CLASS_PREFIX + name: label for name, label in labels.items()} | labels
    scanner = _Scanner(
        root,
        labels=labels,
        is_contributed=is_contributed,
        uses_earlier_rules=uses_earlier_rules,
        only_paths=only_paths,
    )
    labelled_names = {path.partition(b"/")[0] for path in get_active_review().labels}
    for entry in entries:
        label = labels.get(normalize_class_name(os.fsdecode(entry.name))) if labels else 0
        if label is None and entry.name not in labelled_names:
            scanner.scan.skipped_paths.append(SkippedPath(entry.name, SkipReason.UNKNOWN_CLASS))
        else:
            scanner.scan_tree(entry, label)
    if is_contributed:
        scanner.apply_sidecars_across_parts()
    return scanner.scan


class _Scanner:
    def __init__(
        self,
        root: Path,
        *,
        labels: Mapping[str, int],
        is_contributed: bool,
        uses_earlier_rules: bool,
        only_paths: Collection[bytes] | None,
    ) -> None:
        self.scan = Scan([], [])
        self._root = root
        self._labels, self._has_classes = labels, bool(labels)
        self._is_contributed = is_contributed
        self._uses_earlier_rules = uses_earlier_rules
        self._selection = active_selection.get(DataSelection() if is_contributed else None)
        self._visited_paths = None
        if only_paths is not None:
            self._visited_paths = {item for path in only_paths for item in iterate_ancestors(path)}
        self._sidecars: dict[Path, SidecarExclusions] = {}  # By directory.

    def scan_tree(self, top_level_entry: os.DirEntry[bytes], label: int | None) -> None:
        stack = [(top_level_entry, top_level_entry.name)]
        while stack:
            entry, path = stack.pop()
            if self._visited_paths is not None and path not in self._visited_paths:
                continue
            absolute_path = self._root / os.fsdecode(path)
            try:
                if is_directory := entry.is_dir(follow_symlinks=False):
                    reason = self._find_directory_exclusion(absolute_path)
                else:
                    reason = self._find_entry_exclusion(entry, absolute_path)
                if self._selection and not reason:
                    reason = self._selection.find_exclusion(self._root, path, is_directory)
                if is_directory and not reason:
                    children = reversed(_list_entries(entry.path))
                    stack.extend((child, path + b"/" + child.name) for child in children)
                elif not reason:
                    reason = self._add_file(path, format_stamp(entry.stat()), label)
            except OSError:
                reason = SkipReason.UNREADABLE
            if reason:
                self.scan.skipped_paths.append(SkippedPath(path, reason))

    def apply_sidecars_across_parts(self) -> None:
        """A split export can have a photo and its sidecar in two directories of the same name."""
        sidecars_by_name: dict[bytes, list[SidecarExclusions]] = {}
        for directory, sidecars in self._sidecars.items():
            if sidecars.has_marks:
                sidecars_by_name.setdefault(os.fsencode(directory.name), []).append(sidecars)
        files, self.scan = self.scan.files, self.scan._replace(files=[])
        for file in files:
            name = file.path.rpartition(b"/")[0].rpartition(b"/")[2]
            reasons = (
                item.find_exclusion(Path(os.fsdecode(file.path)))
                for item in sidecars_by_name.get(name, ())
            )
            if reason := next(filter(None, reasons), None):
                self.scan.skipped_paths.append(SkippedPath(file.path, reason))
            else:
                self.scan.files.append(file)

    def _add_file(self, path: bytes, stamp: str, label: int | None) -> SkipReason | None:
        if self._selection:
            name = self._selection.review.find_class_name(path, stamp)
            if reason := self._selection.find_missing_consent(path, is_labelled=bool(name)):
                return reason
            label = self._labels.get(normalize_class_name(name), label) if name else label
        if label is None:
            return SkipReason.UNLABELLED
        self.scan.files.append(PhotoFile(path, stamp, label))
        return None

    def _find_directory_exclusion(self, directory: Path) -> SkipReason | None:
        reason = self._find_directory_reason(directory)
        if reason and self._has_classes and directory.parent == self._root:
            return SkipReason.EXCLUDED_CLASS if self._is_contributed else None
        return reason

    def _find_entry_exclusion(self, entry: os.DirEntry[bytes], path: Path) -> SkipReason | None:
        mode = entry.stat().st_mode
        if not stat.S_ISREG(mode):
            return SkipReason.DIRECTORY_LINK if stat.S_ISDIR(mode) else SkipReason.NOT_A_PHOTO
        if entry.is_symlink() and (reason := self._find_target_exclusion(path)):
            return reason
        return self._find_file_exclusion(path)

    def _find_target_exclusion(self, link: Path) -> SkipReason | None:
        target = link.resolve()
        if any(store in str(target) for store in _CONTENT_STORES):
            return None
        # A split of a labelled dataset may consist of links to the same class in another directory.
        is_class_exempt = self._has_classes and not self._is_contributed
        class_name = link.relative_to(self._root).parts[0] if is_class_exempt else None
        for directory in reversed(target.parents):
            is_selected = link.is_relative_to(directory) or directory.name == class_name
            if not is_selected and (reason := self._find_directory_reason(directory)):
                return reason
        if (reason := self._find_file_exclusion(target)) or self._selection is None:
            return reason
        path = Path(os.path.relpath(target, self._root)) if target.drive == link.drive else target
        return self._selection.find_exclusion(
            self._root, os.fsencode(path.as_posix()), is_directory=False
        )

    def _find_file_exclusion(self, path: Path) -> SkipReason | None:
        if path.name.startswith("."):
            # Android renames a deleted photo in its own directory.
            return SkipReason.DELETED if path.name.startswith(".trashed-") else SkipReason.HIDDEN
        if reason := self._find_hidden_mark(path):
            return reason
        if self._visited_paths is not None:
            return None
        if path.parent not in self._sidecars:
            self._sidecars[path.parent] = SidecarExclusions(path.parent)
        return self._sidecars[path.parent].find_exclusion(path, self._uses_earlier_rules)

    def _find_directory_reason(self, directory: Path) -> SkipReason | None:
        return find_exclusion(directory) or self._find_hidden_mark(directory)

    def _find_hidden_mark(self, path: Path) -> SkipReason | None:
        is_hidden = not self._uses_earlier_rules and is_marked_hidden(path)
        return SkipReason.HIDDEN if is_hidden else None


def _list_entries(directory: bytes) -> list[os.DirEntry[bytes]]:
    with os.scandir(directory) as entries:
        return sorted(entries, key=lambda entry: entry.name)
