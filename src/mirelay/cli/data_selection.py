"""Stores `--include` and `--exclude`, and asks the user to confirm the directories of DATA."""

import os
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import click
from msgspec.structs import replace

from mirelay.cli.common import run_command
from mirelay.cli.indexing import format_path
from mirelay.client.task_files import fetch_task, find_downloaded_task
from mirelay.contributor.data_stamps import has_example_stamps, list_data_files
from mirelay.contributor.decision_contents import (
    iterate_hidden_matches,
    refresh_selection,
    store_origin,
)
from mirelay.contributor.moved_records import require_moved_decisions
from mirelay.contributor.selections import (
    DecisionRecord,
    combine_records,
    get_record_key,
    load_records,
    load_selection,
    save_selection,
    update_record,
)
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.data.selection import (
    DataSelection,
    RelatedSelection,
    get_parent_path,
    matches_any_pattern,
)
from mirelay.tasks.photos.scanning import scan_directory


def store_exclusions(directory: StateDirectory, data_path: Path, exclude: Sequence[str]) -> None:
    """Store the patterns and the content that they cover, before anything else can fail.

    They apply at once, also to a running turn. No later error or interruption revokes them.
    """
    if exclude and data_path.is_dir() and directory.path.is_dir():
        _store_patterns(directory, data_path, exclude)
        refresh_selection(directory, _obtain_task(directory), data_path)


def _obtain_task(directory: StateDirectory) -> TaskSpecification:
    async def download_task() -> TaskSpecification:
        async with directory.create_client() as client:
            return await fetch_task(client, directory.path)

    task = directory.find_task()
    task = task and find_downloaded_task(task, directory.path)
    return task or run_command(download_task(), is_final=False)


def _store_patterns(directory: StateDirectory, data_path: Path, exclude: Sequence[str]) -> None:
    require_moved_decisions(directory)
    patterns = _parse_patterns(
        load_selection(directory, data_path).exclude_patterns, exclude, data_path
    )

    def add_patterns(record: DecisionRecord) -> DecisionRecord:
        combined = record.selection.exclude_patterns | patterns
        return record._replace(selection=replace(record.selection, exclude_patterns=combined))

    def restore_patterns(record: DecisionRecord) -> DecisionRecord:
        dropped = record.selection.dropped_patterns - patterns
        return record._replace(selection=replace(record.selection, dropped_patterns=dropped))

    own_key, records = get_record_key(data_path), load_records(directory)
    update_record(directory, own_key, add_patterns)
    for key in records.keys() - {own_key}:  # An earlier reset there does not revoke these.
        update_record(directory, key, restore_patterns)


def confirm_selection(
    directory: StateDirectory,
    task: TaskSpecification,
    data_path: Path,
    include: Sequence[str] = (),
    exclude: Sequence[str] = (),
    is_reset: bool = False,
) -> None:
    """Add to the stored patterns and, on a terminal, ask about the unconfirmed directories.

    Whatever can select further files is stored only together with the answer.
    """
    if not _is_selectable(task, data_path):
        if include or exclude or is_reset:
            raise click.UsageError(
                "--include, --exclude and --reset-selection need a directory as DATA, and a "
                f"built-in photo or text task. The task {task.name!r} may read all of {data_path}."
            )
        return
    if exclude:
        _store_patterns(directory, data_path, exclude)
    selection = stored = load_selection(directory, data_path)
    if is_reset:
        selection = _reset_selection(directory, data_path, exclude)
    patterns = _parse_patterns(selection.include_patterns, include, data_path)
    selection = replace(selection, include_patterns=selection.include_patterns | patterns)
    related = (item.selection.exclude_patterns for item in selection.related_selections)
    for option, patterns in (
        ("--include", selection.include_patterns),
        ("--exclude", selection.exclude_patterns.union(*related)),
    ):
        for pattern in sorted(patterns):
            click.echo(f"Stored until --reset-selection: {option} {format_path(pattern)}", err=True)
    file_counts = Counter[bytes]()
    if _has_terminal():
        with selection.ignore_confirmations().activate():
            file_counts.update(get_parent_path(f.path) for f in list_data_files(task, data_path))
        selection = _ask_for_confirmation(selection, data_path, file_counts)
    if selection != stored or exclude:
        save_selection(directory, data_path, selection)
        store_origin(directory, data_path, scan_directory(data_path, ()).files)
    if file_counts and file_counts.keys().isdisjoint(selection.confirmed_directories or ()):
        raise click.ClickException(
            "No directory is confirmed. Shorten the list with --exclude or --include."
        )


def _reset_selection(
    directory: StateDirectory, data_path: Path, exclude: Sequence[str]
) -> DataSelection:
    """Return the selection after a reset, without storing it."""
    records, key = load_records(directory, data_path), get_record_key(data_path)
    own = records.pop(key, DecisionRecord(DataSelection())).selection
    related = combine_records(records, data_path).related_selections
    others = (item.selection.exclude_patterns for item in related)
    selection = DataSelection(
        exclude_patterns=_parse_patterns(own.exclude_patterns, exclude, data_path),
        is_reset=True,
        dropped_patterns=frozenset[bytes]().union(*others),
        review=own.review,
    )
    return combine_records(records | {key: DecisionRecord(selection)}, data_path)


def _ask_for_confirmation(
    selection: DataSelection, data_path: Path, file_counts: Counter[bytes]
) -> DataSelection:
    confirmed = selection.confirmed_directories or frozenset()
    declined = selection.declined_directories
    if new_directories := sorted(file_counts.keys() - confirmed):
        click.echo(f"Unconfirmed directories in {format_path(data_path)}:\n   Files", err=True)
        for path in new_directories:
            click.echo(f"{file_counts[path]:>8,}  {format_path(path or b'.')}", err=True)
        if click.confirm("Train the public model on the files in these directories?", err=True):
            confirmed = confirmed.union(new_directories)
        declined = declined.union(new_directories) - confirmed
    return replace(selection, confirmed_directories=confirmed, declined_directories=declined)


def _has_terminal() -> bool:
    return os.isatty(0) and sys.stderr.isatty()


def _is_selectable(task: TaskSpecification, data_path: Path) -> bool:
    return has_example_stamps(task) and data_path.is_dir()


def _parse_patterns(stored: frozenset[bytes], texts: Sequence[str], root: Path) -> frozenset[bytes]:
    """Refuse a new pattern without a match, because a misspelled exclusion would expose files."""
    patterns = frozenset(_parse_pattern(text, root) for text in texts)
    if patterns - stored:
        scan, related = scan_directory(root, ()), RelatedSelection(DataSelection())
        paths = [file.path for file in scan.files] + [item.path for item in scan.skipped_paths]
        for pattern in sorted(patterns - stored):
            single = frozenset([pattern])
            if not any(matches_any_pattern(path, single) for path in paths) and not any(
                iterate_hidden_matches(root, related, single, scan)
            ):
                raise click.UsageError(
                    f"The pattern {os.fsdecode(pattern)!r} matches no path in {format_path(root)}."
                )
    return patterns


def _parse_pattern(text: str, root: Path) -> bytes:
    """Also accept a path as a shell completes it: absolute, or from the working directory.

    Inside `root`, only a leading `./` or `../` anchors a pattern at the working directory.
    """
    path, is_anchored, root = Path(text), text.startswith("./"), root.resolve()
    target = path.parent.resolve() / path.name
    is_completed = (
        root in target.parents
        and os.path.lexists(target)
        and (is_anchored or not Path.cwd().is_relative_to(root))
    )
    if path.is_absolute() or os.pardir in path.parts:
        if not target.is_relative_to(root):
            raise click.UsageError(f"The pattern {text!r} is a path outside {format_path(root)}.")
    elif not is_completed:
        return os.fsencode(("./" if is_anchored else "") + path.as_posix())
    elif target != root / path and os.path.lexists(root / path):
        raise click.UsageError(
            f"The pattern {text!r} can mean {format_path(target)} or {format_path(root / path)}. "
            "Use an absolute path."
        )
    return os.fsencode("./" + target.relative_to(root).as_posix())
