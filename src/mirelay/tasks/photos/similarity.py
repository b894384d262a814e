"""Finds resized and re-encoded copies by their thumbnails (journal/photo-copies.md)."""

from collections.abc import Sequence

import numpy as np
from PIL import Image

from mirelay.tasks.photos.decoding import Pixels

_GRID_SIDE = 8
SIGNATURE_BYTES = 3 * _GRID_SIDE**2
_MAX_RMS_DIFFERENCE = 3.0
_MAX_CELL_DIFFERENCE = 12
_MAX_CONTRAST_SHARE = 0.12  # Distinct photos with little contrast differ little.


def compute_signature(pixels: Pixels) -> bytes:
    """Return the mean color of each cell of a grid."""
    return Image.fromarray(pixels).resize((_GRID_SIDE, _GRID_SIDE), Image.Resampling.BOX).tobytes()


def find_originals(signatures: Sequence[bytes]) -> list[int]:
    """Return for each signature the index of the first original that it matches, or its own.

    A copy is never an original, so a slowly changing sequence does not collapse into one photo.
    """
    cells = np.frombuffer(b"".join(signatures), np.uint8).reshape(-1, _GRID_SIDE**2, 3)
    # The means of two signatures differ by at most their RMS difference, and so do, in RMS, the
    # means of their horizontal bands. Both bounds exclude candidates cheaply.
    bands = cells.reshape(-1, 4, SIGNATURE_BYTES // 4).mean(axis=2, dtype=np.float32)
    means = bands.mean(axis=1)
    order = np.argsort(means)
    sorted_bands = np.ascontiguousarray(bands[order].T)
    starts = np.searchsorted(means[order], means - _MAX_RMS_DIFFERENCE).tolist()
    stops = np.searchsorted(means[order], means + _MAX_RMS_DIFFERENCE, "right").tolist()
    originals = np.arange(len(cells))
    for index, (start, stop) in enumerate(zip(starts, stops, strict=True)):
        if originals[index] != index:
            continue
        band_errors = np.square(sorted_bands[:, start:stop] - bands[index, :, None]).mean(axis=0)
        candidates = order[start:stop][band_errors <= _MAX_RMS_DIFFERENCE**2]
        candidates = candidates[(candidates > index) & (originals[candidates] == candidates)]
        if len(candidates):
            limit = min(_MAX_RMS_DIFFERENCE, _MAX_CONTRAST_SHARE * cells[index].std(axis=0).mean())
            errors = np.abs(cells[candidates].astype(np.int32) - cells[index])
            is_copy = np.square(errors).mean(axis=(1, 2)) <= limit**2
            is_copy &= errors.max(axis=(1, 2)) <= _MAX_CELL_DIFFERENCE
            originals[candidates[is_copy]] = index
    return list(map(int, originals))
