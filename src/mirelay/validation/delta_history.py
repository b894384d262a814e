"""Stores secret sketches of the versions' deltas, so that none is paid twice."""

import json
import math
import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch

from mirelay.tasks.metric.metric import Metric
from mirelay.validation import signature_table
from mirelay.validation.signature_table import SIGNATURE_BIT_COUNT, SignatureTable
from mirelay.weights.model_weights import FloatArray

MAX_UNDONE_COUNT = 256
# The metric is public, so a copy can be multiplied by any power of it. These span the others.
METRIC_POWERS = (0.0, -0.5, 0.5, 1.0)
FILTERED_POWER, WHITENED_POWER = -0.5, 0.5

_COMPARED_VERSION_COUNT = 448  # Turns apply little of the flat directions, which stay downhill.
_KEPT_DIRECTION_COUNT = 512  # Each has 131 kB.
_KEPT_UNDONE_COUNT = 1024  # The newest undone versions keep their directions too.
_MIN_COPY_COSINE = 0.5  # An older undone version is compared only above it.
_SUMS_PER_DOUBLING = 16  # Of the version. Older directions are kept only in these sums.
_SKETCH_SIZE = 16384
_PARAMETERS_PER_DIRECTION = 16  # A longer basis would span every delta of a very small model.
# `signature` is NULL until the version has been read. `checksum` includes the seed and `is_undone`.
_KEPT_UNDONE = (
    "SELECT version FROM deltas WHERE is_undone = 1 "
    f"ORDER BY version DESC LIMIT {_KEPT_UNDONE_COUNT}"
)
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS seeds (id INTEGER PRIMARY KEY, seed);
    CREATE TABLE IF NOT EXISTS deltas (
        version INTEGER PRIMARY KEY, weights_hash, is_undone, signature, checksum, undoing_version
    );
    CREATE INDEX IF NOT EXISTS unread ON deltas (version) WHERE signature IS NULL;
    CREATE INDEX IF NOT EXISTS undone ON deltas (version) WHERE is_undone = 1;
    CREATE TABLE IF NOT EXISTS directions (
        version INTEGER, power REAL, checksum, direction, PRIMARY KEY (version, power)
    );
"""


class Sketch(NamedTuple):
    directions: Mapping[float, FloatArray]
    """By power of the metric: the count sketch of the delta times that power, with norm 1."""
    signature: bytes
    """For each of `METRIC_POWERS`, the signs of random projections of that product."""


class DeltaHistory:
    """`seed` must be secret, because a small change can cancel a known projection.

    An existing file keeps its seed. It forgets all but the trend of the versions that are not
    searched for a copy, so neither memory nor disk grows with the chain.
    Reading a damaged row raises `sqlite3.DatabaseError`.
    """

    def __init__(self, parameter_count: int, seed: int, path: Path | str = ":memory:") -> None:
        self.max_basis_size = parameter_count // _PARAMETERS_PER_DIRECTION
        self.audit_lag = 0  # In versions. That many further directions are kept.
        self._database = sqlite3.connect(
            path, isolation_level=None, check_same_thread=False, cached_statements=0
        )
        self._database.executescript(_SCHEMA)
        self._database.execute("INSERT OR IGNORE INTO seeds VALUES (0, ?)", (seed,))
        query = "SELECT abs(CAST(ifnull(seed, 0) AS INTEGER)) FROM seeds"
        (self._seed,) = self._database.execute(query).fetchone()
        generator = np.random.default_rng(self._seed)
        self._signs = 2 * generator.integers(0, 2, parameter_count, np.int8) - 1
        self._gradient: tuple[Metric, FloatArray, FloatArray] | None = None
        self._signatures: SignatureTable | None = None  # Loaded by the first search.
        self._signatures_lock = threading.Lock()

    def close(self) -> None:
        self._database.close()

    def create_sketch(
        self,
        metric: Metric,
        delta: FloatArray,
        powers: Sequence[float] = METRIC_POWERS,
        on_product: Callable[[FloatArray], None] = lambda vector: None,
    ) -> Sketch:
        directions, signature = {}, b""
        for power in powers:
            vector = metric.multiply_vector(delta, power).numpy() if power else delta
            projection = self.project_vector(vector).astype(np.float64)
            directions[power] = (projection / (np.linalg.norm(projection) or 1)).astype(np.float32)
            signature += self.create_signature(vector)
            on_product(vector)
        return Sketch(directions, signature)

    def create_signature(self, vector: FloatArray) -> bytes:
        return np.packbits(self.project_vector(vector, SIGNATURE_BIT_COUNT) > 0).tobytes()

    def project_vector(self, vector: FloatArray, size: int = _SKETCH_SIZE) -> FloatArray:
        """Return a count sketch, which is exact for a vector of at most `size` elements."""
        remainder = len(vector) % (size := min(size, len(vector)))
        rows, signs = (item[remainder:].reshape(-1, size) for item in (vector, self._signs))
        result: FloatArray = np.einsum("ij,ij->j", rows, signs)  # It needs no large temporary.
        result[:remainder] += vector[:remainder] * self._signs[:remainder]
        return result

    def project_gradient(self, metric: Metric, gradient: FloatArray) -> FloatArray:
        """Return a vector whose product with a whitened delta's sketch estimates their slope."""
        cached = self._gradient
        if not (cached and cached[0] is metric and cached[1] is gradient):
            whitened = metric.multiply_vector(gradient, -WHITENED_POWER).numpy()
            cached = self._gradient = metric, gradient, self.project_vector(whitened)
        return cached[2]

    def add_version(self, version: int, weights_hash: str = "", *, is_undone: bool = False) -> None:
        """Add the next version. It is unread until `add_sketch` is called for it."""
        self._database.execute(
            "INSERT INTO deltas VALUES (?, ?, ?, NULL, ?, NULL)",
            (version, weights_hash, is_undone, self._compute_checksum(version, b"") + is_undone),
        )
        self.delete_older_versions(version - signature_table.SEARCHED_VERSION_COUNT + 1)

    def delete_older_versions(self, first_version: int) -> None:
        self._database.execute("DELETE FROM deltas WHERE version < ?", (first_version,))

    def add_sketch(self, version: int, sketch: Sketch) -> None:
        for power, direction in sketch.directions.items():
            self._store_direction(version, power, direction)
        self._database.execute(
            "UPDATE deltas SET signature = ?, checksum = ? + is_undone WHERE version = ?",
            (sketch.signature, self._compute_checksum(version, sketch.signature), version),
        )
        with self._signatures_lock:
            if self._signatures:
                self._signatures.add_signatures(version, sketch.signature)
        expired = self._list_versions(
            "SELECT DISTINCT version FROM directions WHERE version BETWEEN 1 AND ? "
            f"AND version NOT IN ({_KEPT_UNDONE})",
            (version - self.audit_lag - _KEPT_DIRECTION_COUNT,),
        )
        for item, direction in self.load_directions(expired, 0.0).items():
            self.add_to_trend(item, direction)
        self._database.executemany("DELETE FROM directions WHERE version = ?", zip(expired))

    def add_to_trend(self, version: int, direction: FloatArray) -> None:
        """Add the sketch of a delta up to `version` to the sum of its interval."""
        key = -1 - int(_SUMS_PER_DOUBLING * math.log2(version))
        self._store_direction(key, 0.0, direction + self.load_directions([key], 0.0).get(key, 0))

    def mark_undone(self, first_version: int, last_version: int, undoing_version: int) -> None:
        """An undone delta keeps its pay, and it can improve the model again at any later time."""
        self._database.execute(
            "UPDATE deltas SET is_undone = 1, checksum = checksum + 1, undoing_version = ? "
            "WHERE is_undone = 0 AND version BETWEEN ? AND ?",
            (undoing_version, first_version, last_version),
        )

    def delete_version(self, version: int) -> None:
        self._database.execute(
            "UPDATE deltas SET is_undone = 0, checksum = checksum - 1, undoing_version = NULL "
            "WHERE is_undone = 1 AND undoing_version = ?",
            (version,),
        )
        self._database.execute("DELETE FROM directions WHERE version = ?", (version,))
        self._database.execute("DELETE FROM deltas WHERE version = ?", (version,))
        self._signatures = None

    def find_last_version(self) -> tuple[int, str] | None:
        """Return the highest version and its `weights_hash`."""
        query = "SELECT version, weights_hash FROM deltas ORDER BY version DESC LIMIT 1"
        row: tuple[int, str] | None = self._database.execute(query).fetchone()
        return row

    def list_undone_versions(self) -> list[int]:
        """Return the newest, which are compared by direction."""
        return self._list_versions(_KEPT_UNDONE)

    def list_unread_versions(self, first_version: int, last_version: int) -> list[int]:
        query = "SELECT version FROM deltas WHERE signature IS NULL AND version BETWEEN ? AND ?"
        return self._list_versions(query, (first_version, last_version))

    def list_compared_versions(self, parent_version: int) -> range:
        """Return the versions whose deltas a validator reads before it audits, oldest first."""
        return range(max(parent_version - _COMPARED_VERSION_COUNT, 0) + 1, parent_version + 1)

    def list_incomplete_versions(self, versions: Iterable[int], power_count: int = 1) -> list[int]:
        """Return those of `versions` that are unread, or have too few directions stored."""
        return self._list_versions(
            "SELECT version FROM deltas WHERE version IN (SELECT value FROM json_each(?)) AND ("
            "signature IS NULL "
            "OR (SELECT count(*) FROM directions WHERE version = deltas.version) < ?)",
            (json.dumps([*versions]), power_count),
        )

    def list_recent_versions(self, parent_version: int) -> range:
        """Return the versions whose directions an audit compares, newest first."""
        return range(parent_version, 0, -1)[: min(_COMPARED_VERSION_COUNT, self.max_basis_size)]

    def find_nearest_undone(self, signature: bytes, parent_version: int) -> dict[int, float]:
        """Return the estimated absolute cosines of the undone versions that have the largest."""
        if not (kept_versions := self.list_undone_versions()):
            return {}
        versions, cosines = self._get_signatures().estimate_cosines(signature, parent_version)
        query = "SELECT 1 FROM deltas WHERE version = ? AND is_undone = 1"
        is_compared = np.isin(versions, kept_versions)
        for index in np.flatnonzero((cosines > _MIN_COPY_COSINE) & (versions < kept_versions[0])):
            row = self._database.execute(query, (int(versions[index]),)).fetchone()
            is_compared[index] = row is not None
        pairs = zip(cosines[is_compared].tolist(), versions[is_compared].tolist(), strict=True)
        count = min(MAX_UNDONE_COUNT, self.max_basis_size)
        return {version: cosine for cosine, version in sorted(pairs, reverse=True)[:count]}

    def estimate_max_cosine(self, signature: bytes, parent_version: int) -> float:
        """Return the largest absolute Euclidean cosine with any power of a searched delta."""
        return self._get_signatures().estimate_max_cosine(signature, parent_version)

    def load_directions(self, versions: Iterable[int], power: float) -> dict[int, FloatArray]:
        """Return the stored ones, by version."""
        query = (
            "SELECT checksum, CAST(ifnull(direction, '') AS BLOB) FROM directions "
            "WHERE version = ? AND power = ?"
        )
        directions = {}
        for version in versions:
            for checksum, data in self._database.execute(query, (version, power)).fetchall():
                if checksum != self._compute_checksum((version, power), data):
                    raise sqlite3.DatabaseError(f"a direction of version {version} is damaged")
                values = torch.frombuffer(bytearray(data), dtype=torch.float16)
                directions[version] = values.float().numpy()  # NumPy converts 10 times slower.
        return directions

    def load_older_directions(self, parent_version: int) -> list[FloatArray]:
        """Return vectors that span any long trend before the recent versions. Most are sums."""
        keys = self._list_versions(
            "SELECT DISTINCT version FROM directions WHERE version <= ? "
            "AND version NOT IN (SELECT version FROM deltas WHERE is_undone = 1)",
            (max(parent_version - _COMPARED_VERSION_COUNT, 0),),
        )
        return list(self.load_directions(keys[: self.max_basis_size], 0.0).values())

    def _store_direction(self, version: int, power: float, direction: FloatArray) -> None:
        """A negative `version` is the key of a sum."""
        data = direction.astype(np.float16).tobytes()
        self._database.execute(
            "INSERT OR REPLACE INTO directions VALUES (?, ?, ?, ?)",
            (version, power, self._compute_checksum((version, power), data), data),
        )

    def _get_signatures(self) -> SignatureTable:
        with self._signatures_lock:
            self._signatures = self._signatures or self._load_signatures()
            return self._signatures

    def _load_signatures(self) -> SignatureTable:
        table, last_version = SignatureTable(len(self._signs), len(METRIC_POWERS)), 0
        rows = self._database.execute(
            "SELECT version, is_undone = 1, CAST(ifnull(signature, '') AS BLOB), checksum "
            "FROM deltas ORDER BY version"
        )
        for version, is_undone, data, checksum in rows.fetchall():
            if last_version not in (0, version - 1):
                raise sqlite3.DatabaseError("the table deltas lacks a version")
            if checksum != self._compute_checksum(version, data) + bool(is_undone):
                raise sqlite3.DatabaseError(f"the signature of version {version} is damaged")
            if data:
                table.add_signatures(version, data)
            last_version = version
        return table

    def _list_versions(self, query: str, parameters: Sequence[object] = ()) -> list[int]:
        return sorted(version for (version,) in self._database.execute(query, parameters))

    def _compute_checksum(self, key: int | tuple[int, float], data: bytes) -> int:
        return zlib.crc32(data, zlib.crc32(repr((self._seed, key)).encode()))
