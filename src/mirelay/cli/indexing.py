"""Indexes photo directories with a progress bar, before torch is imported."""

import contextlib
import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import platformdirs
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress

from mirelay.storage.files import write_file_atomically
from mirelay.tasks.photos.options import PHOTO_OPTION_TYPES
from mirelay.tasks.pretrained.extras import require_extras
from mirelay.tasks.registry import TEXT_TASK_NAME
from mirelay.tasks.sequences.options import SEQUENCE_SUFFIXES
from mirelay.tasks.task import TaskError, parse_options

if TYPE_CHECKING:
    from mirelay.tasks.photos.scanning import SkippedPath

_MAX_LISTED_PATH_COUNT = 5
_FILES_PER_LOG_LINE = 5000


def index_with_progress(
    task_name: str,
    options: Mapping[str, Any],
    path: Path,
    min_photo_count: int = 0,
    *,
    is_contributed: bool = False,
) -> None:
    """Report on standard error. Other tasks, and packed datasets, need no index."""
    if task_name == TEXT_TASK_NAME and path.is_dir():
        from mirelay.tasks.text.files import list_skipped_text  # It imports NumPy.

        _report_skipped_paths(list_skipped_text(path, lists_duplicates=is_contributed))
    if task_name in SEQUENCE_SUFFIXES:
        _report_sequences(task_name, options, path, is_contributed)
    if task_name not in PHOTO_OPTION_TYPES or not path.is_dir():
        return
    # Imported here, because the other tasks need neither Pillow nor SQLite.
    from mirelay.tasks.photos.decoding import SkipReason
    from mirelay.tasks.photos.index import find_black_photos, update_index

    photo_options = parse_options(task_name, options, PHOTO_OPTION_TYPES[task_name])
    require_extras(photo_options.list_extras())
    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    is_plain = not console.is_terminal
    with Progress(*columns, console=console, transient=True, disable=is_plain) as progress:
        bar = progress.add_task("Indexing photos", total=None)

        def report_progress(finished_count: int, file_count: int) -> None:
            progress.update(bar, completed=finished_count, total=file_count)
            if is_plain and finished_count % _FILES_PER_LOG_LINE == 0:
                click.echo(f"Indexing photos: {finished_count:,} of {file_count:,}", err=True)

        index = update_index(
            path, photo_options, report_progress, is_contributed=is_contributed, checks_pages=True
        )
    lines = [f"{format_path(path)} has {len(index.photo_hashes):,} usable photos."]
    if class_names := photo_options.get_class_names():
        counts = Counter(index.labels)
        items = (f"{name} {counts[label]:,}" for label, name in enumerate(class_names))
        lines.append(f"By class: {', '.join(items)}.")
    lines += _write_report(index.skipped_paths, index.cache.report_path)
    click.echo("\n".join(lines), err=True)
    black_count = len(find_black_photos(index.cache).intersection(index.photo_hashes))
    if 2 * black_count > len(index.photo_hashes):  # Only a contributor's are skipped.
        raise TaskError(f"Most photos in {format_path(path)} are {SkipReason.BLACK}.")
    hashes = find_black_photos(index.cache, is_unscaled=True)
    if paths := [
        p for p, key in zip(index.paths, index.photo_hashes, strict=True) if key in hashes
    ]:
        raise TaskError(
            f"{len(paths):,} photos in {format_path(path)}, such as {format_path(paths[0])}, "
            f"are {SkipReason.BLACK}. Otherwise remove them."
        )
    if len(index.photo_hashes) < min_photo_count:
        raise TaskError(f"{lines[0]} A turn needs at least {min_photo_count}.")


def _report_sequences(
    task_name: str, options: Mapping[str, Any], path: Path, is_contributed: bool
) -> None:
    # Imported here, because they import NumPy.
    from mirelay.tasks.sequences.comparison import skip_duplicates
    from mirelay.tasks.sequences.examples import is_pack
    from mirelay.tasks.sequences.readers import create_reader

    if is_pack(path):
        return
    reader = create_reader(task_name, options)
    reader.read_path(path)
    if is_contributed:
        skip_duplicates(reader)
    click.echo(f"{format_path(path)} has {len(reader.examples):,} usable examples.", err=True)
    _report_skipped_paths(reader.skipped_items)


def _report_skipped_paths(skipped_paths: Sequence["SkippedPath"]) -> None:
    lines = list(_summarize_skipped_paths(skipped_paths, max_count=len(skipped_paths)))
    if len(skipped_paths) > _MAX_LISTED_PATH_COUNT:
        with contextlib.suppress(OSError):  # Without a cache directory, every path is printed.
            cache_directory = platformdirs.user_cache_path("mirelay", ensure_exists=True)
            lines = _write_report(skipped_paths, cache_directory / "skipped-text.log")
    for line in lines:
        click.echo(line, err=True)


def _write_report(skipped_paths: Sequence["SkippedPath"], report_path: Path) -> list[str]:
    """Return the lines of its summary."""
    lines = list(_summarize_skipped_paths(skipped_paths))
    report = "".join(f"{format_path(item.path)}: {item.reason}\n" for item in skipped_paths)
    write_file_atomically(report_path, report.encode(), mode=0o600)
    if len(skipped_paths) > _MAX_LISTED_PATH_COUNT:
        lines.append(f"All skipped paths are listed in {format_path(report_path)}")
    return lines


def _summarize_skipped_paths(
    skipped_paths: Sequence["SkippedPath"], max_count: int = _MAX_LISTED_PATH_COUNT
) -> Iterator[str]:
    paths_by_reason: dict[str, list[bytes]] = {}
    for item in skipped_paths:
        paths_by_reason.setdefault(item.reason, []).append(item.path)
    for reason, paths in paths_by_reason.items():
        yield f"Skipped {len(paths):,} ({reason}):"
        yield from (f"  {format_path(path)}" for path in paths[:max_count])
        if len(paths) > max_count:
            yield f"  and {len(paths) - max_count:,} more"


def format_path(path: Path | bytes) -> str:
    """Escape control characters and undecodable bytes, which a terminal could interpret."""
    text = os.fsdecode(path)
    return text if text.isprintable() else repr(text)
