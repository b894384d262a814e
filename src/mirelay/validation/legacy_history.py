"""Imports the two files in which release 0.4.0 stored its sketches."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import numpy as np

from mirelay.validation.delta_history import FILTERED_POWER, WHITENED_POWER, DeltaHistory, Sketch

_POWERS_BY_NAME = {"deltas.sqlite": WHITENED_POWER, "deltas-filtered.sqlite": FILTERED_POWER}


def import_legacy_history(path: Path, parameter_count: int) -> None:
    """Create `path` from the longer legacy history in its directory, and delete both.

    Each has its own seed, so they cannot be merged. A damaged one is rebuilt from the ledger.
    """
    sources = [item for name in _POWERS_BY_NAME if (item := path.with_name(name)).exists()]
    if sources and not path.exists():
        temporary_path = path.with_suffix(".partial")
        delete_database(temporary_path)
        source = max(sources, key=_count_versions)
        if _count_versions(source):
            _copy_rows(source, temporary_path, parameter_count)
            temporary_path.replace(path)
    for source in sources:
        delete_database(source)


def delete_database(path: Path) -> None:
    for item in sorted(path.parent.glob(f"{path.name}*"), reverse=True):
        item.unlink(missing_ok=True)


def _count_versions(source: Path) -> int:
    with suppress(sqlite3.DatabaseError), closing(sqlite3.connect(source)) as database:
        if database.execute("PRAGMA quick_check").fetchone() == ("ok",):
            return int(database.execute("SELECT count(*) FROM deltas, seeds").fetchone()[0])
    return 0


def _copy_rows(source: Path, path: Path, parameter_count: int) -> None:
    with closing(sqlite3.connect(source)) as database:
        (seed,) = database.execute(
            "SELECT abs(CAST(ifnull(seed, 0) AS INTEGER)) FROM seeds"
        ).fetchone()
        rows = database.execute(
            "SELECT version, weights_hash, is_undone, CAST(ifnull(signature, '') AS BLOB), "
            "CAST(ifnull(direction, '') AS BLOB) FROM deltas ORDER BY version"
        )
        with closing(DeltaHistory(parameter_count, seed, path)) as history:
            size_bytes = 2 * len(history.project_vector(np.zeros(parameter_count, np.float32)))
            for version, weights_hash, is_undone, signature, data in rows:
                history.add_version(version, weights_hash, is_undone=bool(is_undone))
                if any(signature):  # An unreadable version was stored as a delta of zeros.
                    directions = {}
                    if len(data) == size_bytes:
                        direction = np.frombuffer(data, np.float16).astype(np.float32)
                        directions[_POWERS_BY_NAME[source.name]] = np.nan_to_num(
                            direction, posinf=0, neginf=0
                        )
                    history.add_sketch(version, Sketch(directions, signature))
