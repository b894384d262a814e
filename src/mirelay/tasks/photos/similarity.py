"""Finds resized and re-encoded copies by their thumbnails (journal/photo-copies.md)."""

from collections.abc import Sequence

import numpy as np
from PIL import Image

from mirelay.tasks.photos.color_spaces import list_conversions
from mirelay.tasks.photos.decoding import Pixels

_GRID_SIDE = 8
_BAND_COUNT = 8
_CHUNK_SIZE = 8192  # Bounds the memory of the conversions.
SIGNATURE_BYTES = 3 * _GRID_SIDE**2
_MAX_RMS_DIFFERENCE = 3.0
_MAX_CELL_DIFFERENCE = 12
_MAX_CONTRAST_SHARE = 0.12  # Distinct photos with little contrast differ little.
# JPEG's rounding does not shrink with the contrast. A ledger commits to the operator's selection of
# photos, so this applies only to a contributor's.
_MIN_CONTRIBUTED_RMS_LIMIT = 1.0
# Strong compression shifts the colors and the mean of a dark photo, but keeps its pattern of luma.
_LUMA_WEIGHTS = np.array([0.299, 0.587, 0.114])
_MAX_LUMA_CONTRAST_SHARE = 0.3


def compute_signature(pixels: Pixels) -> bytes:
    """Return the mean color of each cell of a grid."""
    return Image.fromarray(pixels).resize((_GRID_SIDE, _GRID_SIDE), Image.Resampling.BOX).tobytes()


def find_originals(
    signatures: Sequence[bytes],
    tries_conversions: bool = True,
    *,
    is_contributed: bool = False,
    reference_count: int | None = None,
) -> list[int]:
    """Return for each signature the index of the first original that it matches, or its own.

    A copy is never an original, so a slowly changing sequence does not collapse into one photo.
    With `reference_count`, exactly that many leading signatures are originals.
    """
    cells = np.frombuffer(b"".join(signatures), np.uint8).reshape(-1, _GRID_SIDE**2, 3)
    # Thumbnails and stored signatures have no color profile, so each likely conversion is tried.
    chunks = np.array_split(cells, 1 + len(cells) // _CHUNK_SIZE)
    variants = np.concatenate([np.stack([item, *list_conversions(item)], 1) for item in chunks])
    variants = variants if tries_conversions else variants[:, :1]
    # The means of two signatures differ by at most their RMS difference, and so do, in RMS, the
    # means of their horizontal bands. Both bounds exclude candidates cheaply.
    bands = variants.reshape(*variants.shape[:2], _BAND_COUNT, SIGNATURE_BYTES // _BAND_COUNT).mean(
        axis=3, dtype=np.float32
    )
    means = bands.mean(axis=2)
    order = np.argsort(means[:, 0])
    sorted_bands, sorted_means = np.ascontiguousarray(bands[order, 0].T), means[order, 0]
    starts = np.searchsorted(sorted_means, means.min(axis=1) - _MAX_RMS_DIFFERENCE).tolist()
    stops = np.searchsorted(sorted_means, means.max(axis=1) + _MAX_RMS_DIFFERENCE, "right").tolist()
    lows, highs = bands.min(axis=1)[..., None], bands.max(axis=1)[..., None]
    originals = np.arange(len(cells))
    for index, (start, stop) in enumerate(list(zip(starts, stops, strict=True))[:reference_count]):
        if originals[index] != index:
            continue
        window = sorted_bands[:, start:stop]
        band_errors = np.square(window - np.maximum(np.minimum(window, highs[index]), lows[index]))
        candidates = order[start:stop][
            band_errors.sum(axis=0) <= _BAND_COUNT * _MAX_RMS_DIFFERENCE**2
        ]
        candidates = candidates[candidates >= (reference_count or index + 1)]
        candidates = candidates[originals[candidates] == candidates]
        if len(candidates):
            limit = min(_MAX_RMS_DIFFERENCE, _MAX_CONTRAST_SHARE * cells[index].std(axis=0).mean())
            limit = max(limit, _MIN_CONTRIBUTED_RMS_LIMIT) if is_contributed else limit
            errors = cells[candidates, None].astype(np.int32) - variants[index]
            is_copy = (square_errors := np.square(errors).mean(axis=(2, 3))) <= limit**2
            if is_contributed and (is_close := square_errors <= _MAX_RMS_DIFFERENCE**2).any():
                luma_limit = min(
                    _MAX_LUMA_CONTRAST_SHARE * (cells[index] @ _LUMA_WEIGHTS).std(),
                    _MIN_CONTRIBUTED_RMS_LIMIT,
                )
                is_copy |= is_close & ((errors @ _LUMA_WEIGHTS).std(axis=2) < round(luma_limit, 6))
            is_copy &= np.abs(errors).max(axis=(2, 3)) <= _MAX_CELL_DIFFERENCE
            originals[candidates[is_copy.any(axis=1)]] = index
    return list(map(int, originals))
