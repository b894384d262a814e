"""Ties each exclusion and label to the content of the files that it covers.

A decision names a path. Its content is added here, so that it survives a move, and covers copies.
"""

import contextvars
import functools
import os
import stat
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.contributor.data_stamps import SUFFIXES_BY_TASK, has_example_stamps, has_task_suffix
from mirelay.contributor.selections import (
    DecisionRecord,
    Origin,
    combine_records,
    get_data_root,
    get_record_key,
    load_records,
    read_inode,
    relate_record,
    update_record,
)
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.data.selection import (
    EXAMPLE_ID_BYTES,
    DataSelection,
    Exclusion,
    Label,
    RelatedSelection,
    create_label,
    matches_any_pattern,
    matches_end,
    merge_fingerprints,
    update_class_names,
)
from mirelay.tasks.photos.decoding import (
    MAX_FILE_BYTES,
    SkipReason,
    create_thumbnail,
    decode_thumbnail,
)
from mirelay.tasks.photos.exclusions import find_exclusion
from mirelay.tasks.photos.identity import compute_content_hash
from mirelay.tasks.photos.index import compute_photo_hash
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES, PhotoOptions, normalize_class_name
from mirelay.tasks.photos.scanning import PhotoFile, Scan, format_stamp, scan_directory
from mirelay.tasks.photos.similarity import compute_signature
from mirelay.tasks.sequences.options import SEQUENCE_SUFFIXES
from mirelay.tasks.task import parse_options
from mirelay.tasks.text.excluded_files import (
    MAX_OTHER_FORMAT_BYTES,
    compute_file_fingerprints,
    has_inner_suffix,
    read_excluded_text,
)
from mirelay.tasks.text.files import TEXT_SUFFIXES
from mirelay.weights.parallel import get_core_count

_ORIGIN_SAMPLE_COUNT = 16
_MAX_THREAD_COUNT = 8
_MIN_FILE_COST_BYTES = 1024  # This bounds the number of files of other formats that are opened.
# The file may be readable later, without a change of its stamp.
_TEMPORARY_REASONS = (SkipReason.UNREADABLE, SkipReason.NO_HEIC_DECODER)
_HIDDEN_REASONS = (SkipReason.HIDDEN, SkipReason.DELETED)

_Contents = dict[bytes, Exclusion]  # By excluded path or pattern.


def refresh_selection(
    directory: StateDirectory, task: TaskSpecification, data_path: Path, *, is_partial: bool = False
) -> DataSelection:
    """Store the content that the decisions cover now, and return the selection of `data_path`.

    `is_partial` omits linked directories, matches inside hidden ones, and formats that the task
    does not read. During a turn, a large trash or a growing log could otherwise make it expire.
    """
    records, finished_rules = load_records(directory, data_path), None
    # The user can exclude more while this reads files.
    while records and finished_rules != (rules := _list_rules(records)):
        if has_example_stamps(task) and data_path.exists():
            # An empty context has no active selection.
            contextvars.Context().run(
                _store_contents, directory, task, data_path, records, is_partial
            )
        records, finished_rules = load_records(directory, data_path), rules
    return combine_records(records, data_path)


def _list_rules(records: Mapping[str, DecisionRecord]) -> list[object]:
    selections = (record.selection for record in records.values())
    return [(item.exclude_patterns, item.review.excluded_paths) for item in selections]


def refresh_selection_since(
    directory: StateDirectory,
    task: TaskSpecification,
    data_path: Path,
    previous: DataSelection | None,
) -> DataSelection:
    """The refresh is partial if no exclusion has been added since the selection `previous`."""
    if previous is not None:
        selection = refresh_selection(directory, task, data_path, is_partial=True)
        if list_exclusion_rules(selection) == list_exclusion_rules(previous):
            return selection
    return refresh_selection(directory, task, data_path)


def list_exclusion_rules(selection: DataSelection) -> list[tuple[Iterable[bytes], ...]]:
    selections = [selection, *(item.selection for item in selection.related_selections)]
    return [(item.exclude_patterns, item.review.excluded_paths) for item in selections]


def list_excluded_paths(selection: DataSelection) -> list[bytes]:
    """Return the patterns and the paths of all records."""
    return [path for rules in list_exclusion_rules(selection) for paths in rules for path in paths]


def may_read_directory(directory: Path, selection: DataSelection) -> bool:
    """Return False if neither a scan nor a partial `refresh_selection` enters `directory`."""
    if (reason := find_exclusion(directory)) not in _HIDDEN_REASONS:
        return reason is None
    return any(_may_enter(directory.name, path) for path in list_excluded_paths(selection))


def store_origin(directory: StateDirectory, data_path: Path, files: Sequence[PhotoFile]) -> None:
    step = max(1, len(files) // _ORIGIN_SAMPLE_COUNT)
    sample = files[::step][:_ORIGIN_SAMPLE_COUNT] if data_path.is_dir() else ()
    root, sizes = get_data_root(data_path), {f.path: _get_size(f.stamp) for f in sample}
    origin = Origin(bytes(root), sizes, inode=read_inode(root) if data_path.is_dir() else None)
    update_record(directory, get_record_key(data_path), lambda item: item._replace(origin=origin))


def read_contents(
    task: TaskSpecification,
    root: Path,
    files: Sequence[PhotoFile],
    stored_keys: frozenset[bytes] = frozenset(),
) -> Exclusion:
    """Return what identifies the examples of `files`, with an empty `path`.

    The records with `stored_keys` are omitted, so a growing file is not tokenized again.
    """
    fields = msgspec.json.decode(task.options_json)
    if task.name in PHOTO_OPTION_TYPES:
        options = parse_options(task.name, fields, PHOTO_OPTION_TYPES[task.name])
        read_photo = functools.partial(_read_photo, root, options)
        with ThreadPoolExecutor(min(get_core_count(), _MAX_THREAD_COUNT)) as executor:
            return Exclusion(b"", frozenset()).add_contents(*executor.map(read_photo, files))
    read_file: Callable[[Path], Exclusion] = _read_text
    if task.name in SEQUENCE_SUFFIXES:
        from mirelay.tasks.sequences.readers import create_reader  # It needs extras.

        reader = create_reader(task.name, fields)
        read_file = functools.partial(reader.read_contents, stored_keys=stored_keys)
    contents, finished_files, remaining_bytes = [], [], MAX_OTHER_FORMAT_BYTES
    # An excluded directory can have gigabytes of logs or source code, which the state cannot hold.
    for file in sorted(files, key=lambda item: _get_size(item.stamp)):
        path = root / os.fsdecode(file.path)
        with suppress(OSError):
            if has_inner_suffix(path.name, SUFFIXES_BY_TASK.get(task.name, ())):
                contents.append(read_file(path))
            elif remaining_bytes > 0:
                contents.append(item := read_file(path))
                # 16 letters give a fingerprint of 8 bytes.
                remaining_bytes -= max(2 * len(item.fingerprints), _MIN_FILE_COST_BYTES)
            finished_files.append(file)
    keys = frozenset(map(_get_file_key, finished_files))
    return Exclusion(b"", frozenset(), file_keys=keys).add_contents(*contents)


def _read_text(path: Path) -> Exclusion:
    fingerprints = compute_file_fingerprints(read_excluded_text(path, TEXT_SUFFIXES))
    return Exclusion(b"", frozenset(), fingerprints=fingerprints)


def read_photo_id(path: Path) -> bytes:
    return compute_content_hash(path.read_bytes())[:EXAMPLE_ID_BYTES]


def _store_contents(
    directory: StateDirectory,
    task: TaskSpecification,
    data_path: Path,
    records: Mapping[str, DecisionRecord],
    is_partial: bool,
) -> None:
    root, own_key = get_data_root(data_path), get_record_key(data_path)

    @functools.cache
    def scan_data() -> Scan:
        if data_path.is_dir():
            return scan_directory(data_path, ())
        return Scan([PhotoFile(os.fsencode(data_path.name), format_stamp(data_path.stat()), 0)], [])

    def list_files() -> list[PhotoFile]:
        return scan_data().files

    def read_new_contents(
        stored: Iterable[Exclusion], files: dict[bytes, list[PhotoFile]]
    ) -> _Contents:
        keys = {item.path: item.file_keys for item in stored}
        contents = {}
        for path, covered in files.items():
            stored_keys = keys.get(path, frozenset())
            new_files = [f for f in covered if _get_file_key(f) not in stored_keys]
            new_files = [f for f in new_files if not is_partial or has_task_suffix(task, f.path)]
            if new_files:
                item = read_contents(task, root, new_files, stored_keys)
                contents[path] = replace(item, path=path)
        return contents

    state_prefixes = _get_state_prefixes(directory, root, b"")
    own = records.get(own_key, DecisionRecord(DataSelection()))
    for key, record in records.items():
        selection, related = record.selection, relate_record(key, record, data_path)
        if related is None or not (selection.exclude_patterns or selection.review.exclusions):
            continue
        dropped_patterns = frozenset() if key == own_key else own.selection.dropped_patterns
        # A record that covered itself would grow with every call.
        files = [f for f in list_files() if not f.path.startswith(state_prefixes)]
        by_pattern, by_path = _group_excluded_files(related, dropped_patterns, files)
        hidden_groups = _group_hidden_files(root, related, dropped_patterns, scan_data())
        for group, hidden_group in zip((by_pattern, by_path), hidden_groups, strict=True):
            for path, covered in hidden_group.items():
                group[path] += (f for f in covered if not f.path.startswith(state_prefixes))
        patterns = frozenset() if is_partial else selection.exclude_patterns - dropped_patterns
        for pattern, path in iterate_hidden_matches(root, related, patterns, scan_data()):
            covered = _list_hidden_files(root, path)
            by_pattern[pattern] += (f for f in covered if not f.path.startswith(state_prefixes))
        for pattern, path in _iterate_matching_links(root, related, patterns, scan_data()):
            prefixes = _get_state_prefixes(directory, root, path)
            covered = _list_hidden_files(root, path)
            by_pattern[pattern] += (f for f in covered if not f.path.startswith(prefixes))
        pattern_contents = read_new_contents(selection.pattern_contents, by_pattern)
        path_contents = read_new_contents(selection.review.exclusions, by_path)
        if task.name == "chat":
            path_contents |= _read_record_contents(task, root, related, files)
        if pattern_contents or path_contents:
            update = functools.partial(_add_contents, pattern_contents, path_contents)
            update_record(directory, key, update)
    labels = {}
    if data_path.is_dir() and any(item.selection.review.labels for item in records.values()):
        old_labels = own.selection.review.labels
        scan_keys = merge_fingerprints(_hash_stamp(file.stamp) for file in list_files())
        previous_keys = own.label_scan_keys or scan_keys
        labels = _locate_labels(root, list_files(), old_labels, records.values(), previous_keys)
        if labels or (old_labels and scan_keys and scan_keys != own.label_scan_keys):
            add_labels = functools.partial(_add_labels, directory, old_labels, labels, scan_keys)
            update_record(directory, own_key, add_labels)
    origin = own.origin
    is_origin_current = (
        origin is not None
        and not origin.successor_key
        and origin.count_matching_files(root) == max(len(origin.file_sizes), data_path.is_dir())
    )
    if (own_key in records or labels) and not is_origin_current:
        store_origin(directory, data_path, list_files())


def _get_state_prefixes(directory: StateDirectory, root: Path, path: bytes) -> tuple[bytes, ...]:
    """Return how the paths of state files start, if they are below `path` of `root`."""
    state_path, target = directory.path.resolve(), (root / os.fsdecode(path)).resolve()
    if not state_path.is_relative_to(target):
        return ()
    return (os.fsencode((os.fsdecode(path) / state_path.relative_to(target)).as_posix()) + b"/",)


def _iterate_matching_links(
    root: Path, related: RelatedSelection, patterns: frozenset[bytes], scan: Scan
) -> Iterator[tuple[bytes, bytes]]:
    """Yield each pattern with the links to directories that it matches itself.

    A link that is only inside an excluded directory can lead to any tree, such as the system's.
    """
    for path, reason in scan.skipped_paths if patterns else ():
        if reason is not SkipReason.DIRECTORY_LINK:
            continue
        link = root / os.fsdecode(path)
        if root.is_relative_to(target := link.resolve()) or not _has_own_files(target):
            continue
        for pattern in _find_matches(related, path, patterns):
            if _may_enter(link.name, pattern):
                yield pattern, path


def _find_matches(
    related: RelatedSelection, path: bytes, patterns: frozenset[bytes]
) -> frozenset[bytes]:
    """Return the `patterns` that match `path` itself."""
    paths = [item for item in related.translate_path(path) if matches_end(item, patterns)]
    return frozenset(p for item in paths for p in patterns if matches_end(item, frozenset([p])))


def _may_enter(name: str, pattern: bytes) -> bool:
    """A directory with a leading dot is entered only for a pattern that names it."""
    names = map(normalize_class_name, os.fsdecode(pattern).split("/"))
    return not name.startswith(".") or normalize_class_name(name) in names


def _read_record_contents(
    task: TaskSpecification, root: Path, related: RelatedSelection, files: Iterable[PhotoFile]
) -> _Contents:
    """Return the fingerprints of the records that version 0.4.0 excluded only by their ids."""
    by_file, contents = defaultdict[bytes, list[Exclusion]](list), _Contents()
    for item in related.selection.review.exclusions:
        path, _, line_number = item.path.rpartition(b":")
        if line_number.isdigit() and not (item.fingerprints or item.file_keys):
            by_file[path].append(item)
    for file in files if by_file else ():
        paths = related.translate_path(file.path)
        if not (items := [item for path in paths for item in by_file.get(path, ())]):
            continue
        from mirelay.tasks.sequences.readers import create_reader  # It needs extras.

        reader = create_reader(task.name, msgspec.json.decode(task.options_json))
        ids, keys = (i for item in items for i in item.ids), frozenset([_get_file_key(file)])
        with suppress(OSError):
            by_id = reader.read_fingerprints(root / os.fsdecode(file.path), ids)
            for item in items:
                fingerprints = b"".join({by_id[example_id] for example_id in item.ids})
                new = Exclusion(item.path, frozenset(), file_keys=keys, fingerprints=fingerprints)
                contents[item.path] = contents.get(item.path, new).add_contents(new)
    return contents


def _has_own_files(directory: Path) -> bool:
    """Thumbnails, libraries and version histories stay unread, since they copy all files."""
    return find_exclusion(directory) in (None, *_HIDDEN_REASONS)


def _can_be_excluded(directory: Path) -> bool:
    return not directory.name.startswith(".") and _has_own_files(directory)


def _group_hidden_files(
    root: Path, related: RelatedSelection, dropped_patterns: frozenset[bytes], scan: Scan
) -> tuple[dict[bytes, list[PhotoFile]], ...]:
    """Like `_group_excluded_files`, for the files in the hidden or deleted paths of `scan`.

    Programs keep their data in directories with a leading dot, so a pattern must name such a one.
    This runs before each upload, so only the paths of `scan` are matched, and not each file.
    """
    entries = (
        PhotoFile(path, "", 0) for path, reason in scan.skipped_paths if reason in _HIDDEN_REASONS
    )
    groups = _group_excluded_files(related, dropped_patterns, entries)
    named = {normalize_class_name(Path(os.fsdecode(key)).name) for group in groups for key in group}

    @functools.cache
    def list_files(entry: PhotoFile) -> list[PhotoFile]:
        path = root / os.fsdecode(entry.path)
        name = normalize_class_name(path.name)
        is_unnamed = name.startswith(".") and name not in named and path.is_dir()
        return [] if is_unnamed else _list_hidden_files(root, entry.path)

    return tuple(
        {key: [f for entry in items for f in list_files(entry)] for key, items in group.items()}
        for group in groups
    )


def iterate_hidden_matches(
    root: Path, related: RelatedSelection, patterns: frozenset[bytes], scan: Scan
) -> Iterator[tuple[bytes, bytes]]:
    """Yield each pattern with the topmost paths that it matches inside hidden directories."""

    def select_patterns(path: bytes, candidates: frozenset[bytes]) -> frozenset[bytes]:
        if not _has_own_files(directory := root / os.fsdecode(path)):
            return frozenset()
        return frozenset(item for item in candidates if _may_enter(directory.name, item))

    stack = []
    for path, reason in scan.skipped_paths if patterns else ():
        if reason in _HIDDEN_REASONS and (root / os.fsdecode(path)).is_dir():
            covering = _group_excluded_files(related, frozenset(), [PhotoFile(path, "", 0)])[0]
            stack.append((path, select_patterns(path, patterns.difference(covering))))
    while stack:
        parent, candidates = stack.pop()
        if not candidates:
            continue
        with suppress(OSError), os.scandir(bytes(root) + b"/" + parent) as entries:
            for entry in entries:
                path, is_directory = parent + b"/" + entry.name, entry.is_dir(follow_symlinks=False)
                selected = select_patterns(path, candidates) if is_directory else candidates
                matches = _find_matches(related, path, selected)
                if matches and (is_directory or entry.is_file()):
                    yield from ((pattern, path) for pattern in matches)
                if is_directory:
                    stack.append((path, selected - matches))


def _list_hidden_files(root: Path, top_path: bytes) -> list[PhotoFile]:
    """`top_path` is a file or directory. It and the results are relative to `root`."""
    paths, files, root_prefix = [top_path], [], bytes(root) + b"/"
    for parent, directory_names, names in os.walk(root / os.fsdecode(top_path)):
        prefix = os.fsencode(Path(parent).relative_to(root).as_posix()) + b"/"
        paths += (prefix + os.fsencode(name) for name in names)
        directory_names[:] = [
            name for name in directory_names if _can_be_excluded(Path(parent, name))
        ]
    for path in paths:
        with suppress(OSError):
            status = os.stat(root_prefix + path)  # noqa: PTH116
            if stat.S_ISREG(status.st_mode):
                files.append(PhotoFile(path, format_stamp(status), 0))
    return files


def _group_excluded_files(
    related: RelatedSelection, dropped_patterns: frozenset[bytes], files: Iterable[PhotoFile]
) -> tuple[dict[bytes, list[PhotoFile]], dict[bytes, list[PhotoFile]]]:
    """Return the files of each `--exclude` pattern, and those of each path from the review."""
    by_pattern = defaultdict[bytes, list[PhotoFile]](list)
    by_path = defaultdict[bytes, list[PhotoFile]](list)
    selection = related.selection
    for file in files:
        for path in related.translate_path(file.path):
            for pattern in selection.exclude_patterns - dropped_patterns:
                if matches_any_pattern(path, frozenset([pattern])):
                    by_pattern[pattern].append(file)
            for excluded_path in selection.review.find_excluded_ancestors(path):
                by_path[excluded_path].append(file)
    return by_pattern, by_path


def _add_contents(
    by_pattern: _Contents, by_path: _Contents, record: DecisionRecord
) -> DecisionRecord:
    """A decision that was revoked meanwhile is not stored again."""

    def extend_all(items: Iterable[Exclusion], contents: _Contents) -> tuple[Exclusion, ...]:
        return tuple(
            item.add_contents(contents[item.path]) if item.path in contents else item
            for item in items
        )

    selection = record.selection
    stored = {item.path: item for item in selection.pattern_contents}
    patterns = (
        stored.get(pattern, Exclusion(pattern, frozenset()))
        for pattern in sorted(selection.exclude_patterns)
    )
    review = replace(selection.review, exclusions=extend_all(selection.review.exclusions, by_path))
    selection = replace(selection, pattern_contents=extend_all(patterns, by_pattern), review=review)
    return record._replace(selection=selection)


def _locate_labels(
    root: Path,
    files: Iterable[PhotoFile],
    labels: Mapping[bytes, Label],
    records: Iterable[DecisionRecord],
    previous_keys: bytes,
) -> dict[bytes, Label]:
    """Return new entries for `labels`: of moved, copied and retagged photos, and of missing ids.

    It reads the files with a labelled path or size, and those with no stamp in `previous_keys`.
    """
    stored = [item for record in records for item in record.selection.review.labels.items()]
    stored += labels.items()  # They have priority.
    names_by_id = {label.photo_id: label.class_name for _, label in stored}
    # A label of version 0.4.0 has no id.
    names_by_stamp = {(path, label.stamp): label.class_name for path, label in stored}
    paths, sizes = {path for path, _ in stored}, {_get_size(label.stamp) for _, label in stored}
    starts = range(0, len(previous_keys), EXAMPLE_ID_BYTES)
    known_keys = {previous_keys[start : start + EXAMPLE_ID_BYTES] for start in starts}
    new_labels = {}
    for path, file_stamp, _ in files:
        label, stamp = labels.get(path), create_label("", file_stamp).stamp
        is_current = label is not None and label.stamp == stamp and label.photo_id
        size_bytes = _get_size(stamp)
        is_changed = _hash_stamp(file_stamp) not in known_keys
        is_candidate = is_changed or path in paths or size_bytes in sizes
        if is_current or size_bytes > MAX_FILE_BYTES or not is_candidate:
            continue
        with suppress(OSError):
            photo_id = read_photo_id(root / os.fsdecode(path))
            # An empty name is a removed label.
            if (name := names_by_id.get(photo_id, names_by_stamp.get((path, stamp)))) is not None:
                new_labels[path] = Label(name, stamp, photo_id)
    return new_labels


def _add_labels(
    directory: StateDirectory,
    old_labels: Mapping[bytes, Label],
    new_labels: Mapping[bytes, Label],
    scan_keys: bytes,
    record: DecisionRecord,
) -> DecisionRecord:
    review = record.selection.review
    if review.labels != old_labels:  # The user has labelled meanwhile. The next call repeats this.
        return record
    # The review of another path can have changed a label since `new_labels` were located.
    records = (*load_records(directory).values(), record)
    stored = (label for item in records for label in item.selection.review.labels.values())
    new_labels = update_class_names(new_labels, stored)
    review = replace(review, labels={**old_labels, **new_labels})
    selection = replace(record.selection, review=review)
    return record._replace(selection=selection, label_scan_keys=scan_keys)


def _read_photo(root: Path, options: PhotoOptions, file: PhotoFile) -> Exclusion:
    path, keys = root / os.fsdecode(file.path), frozenset([_get_file_key(file)])
    image_size = options.resolve_preset().image_size
    thumbnail = create_thumbnail(path, image_size, options.get_pixel_format())
    if thumbnail is SkipReason.PROCESSOR_MISMATCH:  # It can still have usable copies.
        thumbnail = create_thumbnail(path, image_size)
    if isinstance(thumbnail, SkipReason):
        return Exclusion(
            b"", frozenset(), file_keys=frozenset() if thumbnail in _TEMPORARY_REASONS else keys
        )
    pixels = decode_thumbnail(thumbnail)
    ids = {compute_photo_hash(pixels)[:EXAMPLE_ID_BYTES]}
    with suppress(OSError):
        ids.add(read_photo_id(path))
    return Exclusion(b"", frozenset(ids), frozenset([compute_signature(pixels)]), keys)


def _get_file_key(file: PhotoFile) -> bytes:
    return blake3(file.stamp.encode() + b" " + file.path).digest(EXAMPLE_ID_BYTES)


def _hash_stamp(stamp: str) -> bytes:
    """It omits the path, so that renaming a directory makes none of its files new."""
    return blake3(stamp.encode()).digest(EXAMPLE_ID_BYTES)


def _get_size(stamp: str) -> int:
    return int(stamp.partition(" ")[0])
