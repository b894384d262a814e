"""Recognizes re-encoded recordings by their spectra (journal/bugs/F1915-converted-recording.md).

State directories store the signatures, so their computation must not change.
"""

import os
import unicodedata
from collections.abc import Sequence
from pathlib import PurePath

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.task import Indices

_FRAME_LENGTH, _FRAME_STEP = 1024, 256
_FIRST_BIN, _BIN_COUNT = 6, 128  # 94 to 2,094 Hz, which every codec keeps.
_CELL_CENTERS = np.linspace(-1.75, 1.75, 8)  # In standard deviations of the energy's time.
_MIN_SAMPLE_COUNT = 2 * _FRAME_LENGTH  # A shorter recording matches only by its samples.
# One minus the cosine of two spectra. The loose limit also matches some other takes of one word, so
# it applies only to an exclusion, and to the same name in another format.
_STRICT_DISTANCE, LOOSE_DISTANCE = 0.01, 0.04
# The spectra of a long recording approach its speaker's mean spectrum, so the deviations from that
# mean must agree too. A steady sound's are smaller than a codec's noise, and are ignored.
_MIN_DEVIATION_COSINE, _MIN_DEVIATION_NORM = 0.5, 0.05
_MAX_LOG_SPREAD_DIFFERENCE = 0.1
# Different tones can have the same spectra. Speech has more power outside its strongest bins.
_PEAK_BIN_COUNT, _MIN_RESIDUAL_SHARE = 7, 0.02
_CHUNK_SIZE = 256
_SIGNATURE_TYPE = np.dtype(
    [
        ("samples_hash", "<u8"),
        ("stem_hash", "<u4"),
        ("suffix_hash", "<u4"),
        ("log_spread", "<f4"),
        ("is_tone", "?"),  # It then matches only a conversion with its name.
        ("spectra", "u1", len(_CELL_CENTERS) * _BIN_COUNT),
    ]
)


def compute_recording_signature(samples: NDArray[np.int16], path: bytes) -> bytes:
    """The time axis follows the energy, so a codec's delay and padding do not shift it."""
    name, signature = PurePath(os.fsdecode(path)), np.zeros((), _SIGNATURE_TYPE)
    signature["samples_hash"] = int.from_bytes(blake3(samples.tobytes()).digest(8), "little")
    signature["stem_hash"], signature["suffix_hash"] = map(_hash_name, (name.stem, name.suffix))
    if len(samples) >= _MIN_SAMPLE_COUNT and samples.any():
        padded = np.pad(samples.astype(np.float32), _FRAME_LENGTH)
        frames = np.lib.stride_tricks.sliding_window_view(padded, _FRAME_LENGTH)[::_FRAME_STEP]
        spectra = np.fft.rfft(frames * np.hanning(_FRAME_LENGTH).astype(np.float32))
        all_powers = np.abs(spectra[:, _FIRST_BIN:]) ** 2
        powers = all_powers[:, :_BIN_COUNT]
        residual = np.sort(powers.sum(axis=0))[:-_PEAK_BIN_COUNT].sum()
        signature["is_tone"] = residual < _MIN_RESIDUAL_SHARE * all_powers.sum()
        energies, times = powers.sum(axis=1, dtype=np.float64), np.arange(len(powers))
        offsets = times - np.average(times, weights=energies)
        spread = np.sqrt(np.average(offsets**2, weights=energies))
        distances = np.abs(offsets / spread - _CELL_CENTERS[:, None]) / np.diff(_CELL_CENTERS)[0]
        levels = (np.maximum(1 - distances, 0) @ powers).ravel() ** 0.25
        signature["spectra"] = np.rint(255 * levels / levels.max())
        signature["log_spread"] = np.log(spread)
    return signature.tobytes()


class RecordingComparison:
    """A `ComparableDataset`. Of several copies, the first signature is the original."""

    def __init__(self, signatures: Sequence[bytes], indices: Indices | None = None) -> None:
        """`indices` has the index of each recording in the dataset."""
        self._signatures = np.frombuffer(b"".join(signatures), _SIGNATURE_TYPE)
        self._indices = np.arange(len(signatures)) if indices is None else indices
        self._order = np.argsort(self._signatures["log_spread"])
        self._sorted = self._signatures[self._order]
        self._directions = _normalize_spectra(self._sorted)
        self._deviations = _compute_deviations(self._directions)

    def read_signatures(self) -> NDArray[np.void]:
        return self._signatures[np.argsort(self._indices)].view(f"V{_SIGNATURE_TYPE.itemsize}")

    def find_copies(
        self, signatures: NDArray[np.void] | bytes, max_distance: float = _STRICT_DISTANCE
    ) -> Indices:
        others = np.frombuffer(signatures, _SIGNATURE_TYPE)
        is_copy = np.isin(self._signatures["samples_hash"], others["samples_hash"])
        is_copy |= self._find_first_matches(others, max_distance) < len(others)
        return np.sort(self._indices[is_copy])

    def find_duplicates(self) -> Indices:
        positions = self._find_first_matches(self._signatures, _STRICT_DISTANCE)
        return np.sort(self._indices[positions < np.arange(len(positions))])

    def _find_first_matches(self, others: NDArray[np.void], max_distance: float) -> Indices:
        """Return for each recording its first match in `others`, or else `len(others)`."""
        matches, order = np.full(len(self._sorted), len(others)), np.argsort(others["log_spread"])
        for start in range(0, len(order), _CHUNK_SIZE):
            chunk = others[positions := order[start : start + _CHUNK_SIZE]][:, None]
            bounds = (
                chunk["log_spread"][[0, -1], 0] + np.array([-1, 1]) * _MAX_LOG_SPREAD_DIFFERENCE
            )
            window = slice(*self._sorted["log_spread"].searchsorted(bounds))
            own = self._sorted[window]
            is_conversion = own["stem_hash"] == chunk["stem_hash"]
            is_conversion &= own["suffix_hash"] != chunk["suffix_hash"]
            directions = _normalize_spectra(chunk[:, 0])
            distances = 1 - directions @ self._directions[window].T
            is_match = distances <= np.where(is_conversion, LOOSE_DISTANCE, max_distance)
            is_match &= abs(own["log_spread"] - chunk["log_spread"]) <= _MAX_LOG_SPREAD_DIFFERENCE
            is_match &= is_conversion | ~(own["is_tone"] & chunk["is_tone"])
            deviations, own_deviations = _compute_deviations(directions), self._deviations[window]
            is_steady = ~deviations.any(axis=1, keepdims=True) | ~own_deviations.any(axis=1)
            cosines = deviations @ own_deviations.T
            is_match &= is_conversion | is_steady | (cosines >= _MIN_DEVIATION_COSINE)
            rows, columns = np.nonzero(is_match)
            np.minimum.at(matches, self._order[window][columns], positions[rows])
        return matches


def _normalize_spectra(signatures: NDArray[np.void]) -> NDArray[np.float32]:
    spectra: NDArray[np.float32] = signatures["spectra"].astype(np.float32)
    spectra /= np.maximum(np.linalg.norm(spectra, axis=1, keepdims=True), 1)
    return spectra


def _compute_deviations(directions: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return for each recording a unit vector, or zeros if it is a steady sound.

    Each cell loses its projection on the mean, and so its loudness, which is lower at both ends.
    """
    cells = directions.reshape(-1, len(_CELL_CENTERS), _BIN_COUNT)
    means = cells.sum(axis=1, keepdims=True)
    means /= np.maximum(np.linalg.norm(means, axis=2, keepdims=True), 1)
    deviations: NDArray[np.float32] = (cells - cells @ means.mT * means).reshape(directions.shape)
    norms = np.linalg.norm(deviations, axis=1, keepdims=True)
    deviations /= np.where(norms < _MIN_DEVIATION_NORM, np.inf, norms)
    return deviations


def _hash_name(name: str) -> int:
    content = unicodedata.normalize("NFC", name).casefold().encode(errors="replace")
    return int.from_bytes(blake3(content).digest(4), "little")
