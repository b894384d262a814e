"""Searches the signatures of the newest versions for a copy, at a fixed cost."""

import math

import numpy as np
from numpy.typing import NDArray

SEARCHED_VERSION_COUNT = 65_536  # Their signatures have 17 MB.
SIGNATURE_BIT_COUNT = 512

_SIGNATURE_BYTES = SIGNATURE_BIT_COUNT // 8


class SignatureTable:
    """A ring buffer: a version replaces the one that is `SEARCHED_VERSION_COUNT` older."""

    def __init__(self, parameter_count: int, power_count: int) -> None:
        self._bit_count = min(SIGNATURE_BIT_COUNT, parameter_count)
        self._rows = np.zeros((SEARCHED_VERSION_COUNT, power_count, _SIGNATURE_BYTES), np.uint8)
        self._versions = np.zeros(SEARCHED_VERSION_COUNT, np.int64)  # 0 marks an empty row.

    def add_signatures(self, version: int, signatures: bytes) -> None:
        """`signatures` has one signature for each of the first powers of the metric."""
        index, size = version % len(self._versions), math.ceil(self._bit_count / 8)
        if version >= self._versions[index]:
            values = np.frombuffer(signatures, np.uint8)
            self._rows[index, :, :size] = np.resize(values, (self._rows.shape[1], size))
            self._versions[index] = version

    def estimate_cosines(
        self, signature: bytes, last_version: int
    ) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the versions up to `last_version`, and the largest absolute cosine with each."""
        versions = self._versions[: last_version + 1].copy()
        words = np.frombuffer(signature.ljust(_SIGNATURE_BYTES, b"\0"), np.uint64)
        bit_counts = np.bitwise_count(self._rows[: len(versions)].view(np.uint64) ^ words)
        distances = np.einsum("vpw->pv", bit_counts, dtype=np.int16)
        cosines = np.abs(np.cos(np.linspace(0, math.pi, self._bit_count + 1)))[distances].max(
            axis=0
        )
        is_searched = (versions > 0) & (versions <= last_version)
        return versions[is_searched], cosines[is_searched]

    def estimate_max_cosine(self, signature: bytes, last_version: int) -> float:
        return float(self.estimate_cosines(signature, last_version)[1].max(initial=0))
