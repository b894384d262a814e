"""Stores `--include` and `--exclude`, and asks the user to confirm the directories of DATA."""

import os
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import click
from msgspec.structs import replace

from mirelay.cli.indexing import format_path
from mirelay.contributor.data_stamps import has_example_stamps, list_data_files
from mirelay.contributor.selections import load_selection, save_selection
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.data.selection import DataSelection, get_parent_path, matches_any_pattern
from mirelay.tasks.photos.scanning import scan_directory


def store_patterns(
    directory: StateDirectory,
    task: TaskSpecification,
    data_path: Path,
    include: Sequence[str],
    exclude: Sequence[str],
    is_reset: bool,
) -> None:
    """Add to the stored patterns, so that a command without `--exclude` exposes nothing."""
    if not (include or exclude or is_reset):
        return
    if not _is_selectable(task, data_path):
        raise click.UsageError(
            "--include, --exclude and --reset-selection need a directory as DATA, and a built-in "
            f"photo or text task. The task {task.name!r} may read all of {data_path}."
        )
    selection = DataSelection() if is_reset else load_selection(directory, data_path)
    selection = replace(
        selection,
        include_patterns=_add_patterns(selection.include_patterns, include, data_path),
        exclude_patterns=_add_patterns(selection.exclude_patterns, exclude, data_path),
    )
    save_selection(directory, data_path, selection)


def confirm_selection(
    directory: StateDirectory, task: TaskSpecification, data_path: Path
) -> DataSelection:
    """On a terminal, ask about the unconfirmed directories. No example is read before that."""
    selection = load_selection(directory, data_path)
    for option, patterns in (
        ("--include", selection.include_patterns),
        ("--exclude", selection.exclude_patterns),
    ):
        for pattern in sorted(patterns):
            click.echo(f"Stored until --reset-selection: {option} {format_path(pattern)}", err=True)
    if not (_has_terminal() and _is_selectable(task, data_path)):
        return selection
    with replace(selection, confirmed_directories=None).activate():
        file_counts = Counter(
            get_parent_path(file.path) for file in list_data_files(task, data_path)
        )
    confirmed = selection.confirmed_directories or frozenset()
    if new_directories := sorted(file_counts.keys() - confirmed):
        click.echo(f"Unconfirmed directories in {format_path(data_path)}:\n   Files", err=True)
        for path in new_directories:
            click.echo(f"{file_counts[path]:>8,}  {format_path(path or b'.')}", err=True)
        if click.confirm("Train the public model on the files in these directories?", err=True):
            confirmed = confirmed.union(new_directories)
        selection = replace(selection, confirmed_directories=confirmed)
        save_selection(directory, data_path, selection)
        if confirmed.isdisjoint(file_counts):
            raise click.ClickException(
                "No directory is confirmed. Shorten the list with --exclude or --include."
            )
    return selection


def _has_terminal() -> bool:
    return os.isatty(0) and sys.stderr.isatty()


def _is_selectable(task: TaskSpecification, data_path: Path) -> bool:
    return has_example_stamps(task) and data_path.is_dir()


def _add_patterns(stored: frozenset[bytes], texts: Sequence[str], root: Path) -> frozenset[bytes]:
    """Refuse a new pattern without a match, because a misspelled exclusion would expose files."""
    patterns = {_parse_pattern(text, root) for text in texts} - stored
    if patterns:
        files, skipped_paths = scan_directory(root, ())
        paths = [file.path for file in files] + [item.path for item in skipped_paths]
        for pattern in sorted(patterns):
            if not any(matches_any_pattern(path, frozenset([pattern])) for path in paths):
                raise click.UsageError(
                    f"The pattern {os.fsdecode(pattern)!r} matches no path in {format_path(root)}."
                )
    return stored | patterns


def _parse_pattern(text: str, root: Path) -> bytes:
    """Also accept a path as a shell completes it: absolute, or from the working directory."""
    path, is_anchored = Path(text), text.startswith("./")
    if path.is_absolute() or (os.path.lexists(path) and not os.path.lexists(root / path)):
        path, is_anchored = path.parent.resolve() / path.name, True
        if not path.is_relative_to(root.resolve()):
            raise click.UsageError(f"The pattern {text!r} is a path outside {format_path(root)}.")
        path = path.relative_to(root.resolve())
    return os.fsencode(("./" if is_anchored else "") + path.as_posix())
