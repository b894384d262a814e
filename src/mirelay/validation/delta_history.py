"""Stores secret sketches of every version's delta, so that none is paid twice."""

import heapq
import math
import sqlite3
from pathlib import Path
from typing import NamedTuple

import numpy as np
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.metric.metric import Metric
from mirelay.weights.model_weights import FloatArray

RECENT_VERSION_COUNT = 16
MAX_UNDONE_COUNT = 256

_FILTERED_VERSION_COUNT = 448  # A turn applies little of that direction, so it stays downhill.
_KEPT_DIRECTION_COUNT = 512  # Each has 33 kB. An older one is recomputed if it is undone.
_SKETCH_SIZE = 16384
_SIGNATURE_BIT_COUNT = 512
_PARAMETERS_PER_DIRECTION = 16  # A longer basis would span every delta of a very small model.
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS seeds (id INTEGER PRIMARY KEY, seed);
    CREATE TABLE IF NOT EXISTS deltas (
        version INTEGER PRIMARY KEY, weights_hash, is_undone, signature, direction
    );
    CREATE INDEX IF NOT EXISTS signatures ON deltas (is_undone, version, signature);
    CREATE INDEX IF NOT EXISTS directions ON deltas (is_undone, version)
        WHERE direction IS NOT NULL;
"""


class Sketch(NamedTuple):
    whitened: FloatArray
    """Inner products of these vectors estimate those of the metric."""
    signature: bytes
    """The signs of random projections. They depend neither on the metric nor on the scale."""


class DeltaHistory:
    """`seed` must be secret, because a small change can cancel a known projection.

    An existing file keeps its seed. With a file, the memory does not grow with the versions.
    """

    def __init__(
        self,
        parameter_count: int,
        seed: int,
        path: Path | str = ":memory:",
        is_filtered: bool = False,
    ) -> None:
        self.is_filtered = is_filtered
        self._recent_count = _FILTERED_VERSION_COUNT if is_filtered else RECENT_VERSION_COUNT
        self._database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self._database.executescript(_SCHEMA)
        self._database.execute("INSERT OR IGNORE INTO seeds VALUES (0, ?)", (seed,))
        (seed,) = self._database.execute("SELECT seed FROM seeds").fetchone()
        self._signs = 2 * np.random.default_rng(seed).integers(0, 2, parameter_count, np.int8) - 1
        self._gradient: tuple[Metric, FloatArray, FloatArray] | None = None

    def close(self) -> None:
        self._database.close()

    def derive_direction(self, metric: Metric, delta: FloatArray) -> FloatArray:
        """Return the direction that is scored, which has the norm of `delta`.

        A few steep directions, common to all turns, dominate a delta of SGD or Muon. The inverse
        metric exposes what its examples add (journal/plateau-pay.md).
        """
        if not self.is_filtered:
            return delta
        direction, norm = metric.multiply_vector(delta, -1), metric.compute_norm(from_dlpack(delta))
        return direction.mul_(norm / (metric.compute_norm(direction) or 1)).numpy()

    def create_sketch(self, metric: Metric, delta: FloatArray) -> Sketch:
        signature = np.packbits(self._project_vector(delta, _SIGNATURE_BIT_COUNT) > 0).tobytes()
        whitened = metric.multiply_vector(self.derive_direction(metric, delta), 0.5)
        return Sketch(self._project_vector(whitened.numpy()), signature)

    def project_gradient(self, metric: Metric, gradient: FloatArray) -> FloatArray:
        """Return a vector whose product with `Sketch.whitened` estimates that with the delta."""
        cached = self._gradient
        if not (cached and cached[0] is metric and cached[1] is gradient):
            whitened = metric.multiply_vector(gradient, -0.5).numpy()
            cached = self._gradient = metric, gradient, self._project_vector(whitened)
        return cached[2]

    def add_sketch(
        self, version: int, sketch: Sketch, weights_hash: str = "", *, is_undone: bool = False
    ) -> None:
        direction = (sketch.whitened / (np.linalg.norm(sketch.whitened) or 1)).astype(np.float16)
        self._database.execute(
            "INSERT OR REPLACE INTO deltas VALUES (?, ?, ?, ?, ?)",
            (version, weights_hash, is_undone, sketch.signature, direction.tobytes()),
        )
        self._database.execute(
            "UPDATE deltas SET direction = NULL "
            "WHERE direction IS NOT NULL AND is_undone = 0 AND version <= ?",
            (version - _KEPT_DIRECTION_COUNT,),
        )

    def list_incomplete_versions(self, parent_version: int) -> list[tuple[int, bool]]:
        """Return `(version, is_undone)` for each deleted direction that `load_basis` may read."""
        return self._database.execute(
            "SELECT version, is_undone FROM deltas WHERE direction IS NULL "
            "AND (is_undone = 1 OR version BETWEEN ? AND ?) ORDER BY version",
            (parent_version - self._recent_count + 1, parent_version),
        ).fetchall()

    def mark_undone(self, first_version: int, last_version: int) -> None:
        """An undone delta keeps its pay, and it can improve the model again at any later time."""
        self._database.execute(
            "UPDATE deltas SET is_undone = 1 WHERE version BETWEEN ? AND ?",
            (first_version, last_version),
        )

    def find_last_version(self) -> tuple[int, str] | None:
        """Return the highest version and its `weights_hash`."""
        query = "SELECT version, weights_hash FROM deltas ORDER BY version DESC LIMIT 1"
        row: tuple[int, str] | None = self._database.execute(query).fetchone()
        return row

    def delete_version(self, version: int) -> None:
        self._database.execute("DELETE FROM deltas WHERE version = ?", (version,))

    def estimate_max_cosine(self, sketch: Sketch, parent_version: int) -> float:
        """Return the largest absolute Euclidean cosine with the delta of any earlier version."""
        nearest = self._find_nearest(sketch, parent_version, 1, is_undone_only=False)
        return math.cos(math.pi * nearest[0][0]) if nearest else 0.0

    def load_basis(self, sketch: Sketch, parent_version: int) -> FloatArray:
        """Return unit rows for the latest deltas, and for the undone ones nearest to `sketch`."""
        max_count = len(self._signs) // _PARAMETERS_PER_DIRECTION
        undone_count = min(MAX_UNDONE_COUNT, max_count)
        undone = self._find_nearest(sketch, parent_version, undone_count, is_undone_only=True)
        recent = range(parent_version, 0, -1)[: min(self._recent_count, max_count)]
        versions = [*recent, *(version for _, version in undone)]
        query = f"SELECT direction FROM deltas WHERE version IN ({','.join('?' * len(versions))})"
        data = b"".join(row[0] or b"" for row in self._database.execute(query, versions))
        return np.frombuffer(data, np.float16).astype(np.float32).reshape(-1, len(sketch.whitened))

    def _find_nearest(
        self, sketch: Sketch, parent_version: int, count: int, *, is_undone_only: bool
    ) -> list[tuple[float, int]]:
        """Return each version's angle to `sketch` or to its negation, as a share of pi."""
        signature = int.from_bytes(sketch.signature)
        bit_count = min(_SIGNATURE_BIT_COUNT, len(self._signs))
        rows = self._database.execute(
            "SELECT signature, version FROM deltas WHERE is_undone IN (?, 1) AND version <= ?",
            (is_undone_only, parent_version),
        )
        angles = (
            ((signature ^ int.from_bytes(other)).bit_count() / bit_count, version)
            for other, version in rows
        )
        return heapq.nsmallest(count, ((min(item, 1 - item), version) for item, version in angles))

    def _project_vector(self, vector: FloatArray, size: int = _SKETCH_SIZE) -> FloatArray:
        """Return a count sketch, which is exact for a vector of at most `size` elements."""
        size, signed = min(size, len(vector)), vector * self._signs
        remainder = len(vector) % size
        result: FloatArray = signed[remainder:].reshape(-1, size).sum(axis=0)
        result[:remainder] += signed[:remainder]
        return result
