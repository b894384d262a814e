"""Converts colors between sRGB and the wide-gamut spaces of cameras."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.photos.decoding import Pixels

_WHITE_POINT = (0.3127, 0.3290)  # D65, in all three spaces.
_LEVELS = np.linspace(0, 1, 256)
_SRGB_CURVE = np.where(_LEVELS <= 0.04045, _LEVELS / 12.92, ((_LEVELS + 0.055) / 1.055) ** 2.4)
_INVERSE_CURVE_SIZE = 1 << 16


class _ColorSpace(NamedTuple):
    primaries: tuple[tuple[float, float], ...]  # The chromaticities of red, green and blue.
    curve: NDArray[np.float64]  # The linear intensity of each 8-bit value.

    def compute_xyz_matrix(self) -> NDArray[np.float64]:
        points = np.array([(x / y, 1, (1 - x - y) / y) for x, y in (*self.primaries, _WHITE_POINT)])
        matrix: NDArray[np.float64] = points[:3].T * np.linalg.solve(points[:3].T, points[3])
        return matrix


_SRGB = _ColorSpace(((0.64, 0.33), (0.30, 0.60), (0.15, 0.06)), _SRGB_CURVE)
_DISPLAY_P3 = _ColorSpace(((0.68, 0.32), (0.265, 0.69), (0.15, 0.06)), _SRGB_CURVE)
_ADOBE_RGB = _ColorSpace(((0.64, 0.33), (0.21, 0.71), (0.15, 0.06)), _LEVELS**2.2)


def list_conversions(colors: Pixels) -> list[Pixels]:
    """Return `colors` as converted from and to each wide-gamut space. The last axis is RGB."""
    return [
        _convert_colors(colors, *pair)
        for space in (_DISPLAY_P3, _ADOBE_RGB)
        for pair in ((space, _SRGB), (_SRGB, space))
    ]


def _convert_colors(colors: Pixels, source: _ColorSpace, target: _ColorSpace) -> Pixels:
    matrix = np.linalg.solve(target.compute_xyz_matrix(), source.compute_xyz_matrix())
    intensities = source.curve.astype(np.float32)[colors] @ matrix.T.astype(np.float32)
    levels = np.interp(np.linspace(0, 1, _INVERSE_CURVE_SIZE), target.curve, np.arange(256))
    indices = (intensities.clip(0, 1) * (_INVERSE_CURVE_SIZE - 1)).round().astype(np.uint16)
    converted: Pixels = levels.round().astype(np.uint8)[indices]
    return converted
