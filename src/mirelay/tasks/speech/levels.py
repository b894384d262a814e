"""Checks that the mean of a recording's channels is audible and undistorted."""

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.sequences.examples import UnusableError

_WINDOW_LENGTH = 320  # 20 ms.
_MIN_LEVEL, _MIN_AUDIBLE_COUNT = 0.001, 4  # -60 dBFS. A click is shorter.
_CLIPPED_LEVEL, _MAX_CLIPPED_SHARE = 1.2, 0.01  # Lossy codecs overshoot a little.
# Spaced microphones cancel single vowels, so cancellation is measured over half a second.
_CANCELLATION_WINDOW_COUNT, _MIN_KEPT_POWER, _MAX_CANCELLED_SHARE = 25, 0.25, 0.1
# Synthesizers and noise gates end abruptly too, but at a lower level or before a short silence.
_MIN_ZERO_FILL_LENGTH, _FINAL_LENGTH, _MAX_FINAL_POWER = 12_000, 48, 0.005
# A steady sound below -40 dBFS is the noise floor, and one below about 130 Hz is mains hum.
_MAX_STEADY_RATIO, _MAX_NOISE_LEVEL, _MAX_HUM_SLOPE = 2, 0.01, 0.05
_MAX_SYLLABLE_LENGTH = 16_000  # The power of longer speech is never steady.


def measure_channel_power(channels: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return for each sample the power that the mean of uncorrelated `channels` would have."""
    centered = channels - channels.mean(axis=1, keepdims=True)
    return np.asarray(np.square(centered).sum(axis=0) / len(channels) ** 2)


def require_audible_samples(samples: NDArray[np.float32], powers: NDArray[np.float32]) -> None:
    """`powers` is from `measure_channel_power`."""
    if (
        not np.isfinite(samples).all()
        or np.mean(abs(samples) > _CLIPPED_LEVEL) > _MAX_CLIPPED_SHARE
    ):
        raise UnusableError("its samples are invalid or exceed full scale; normalize it")
    actual = _split_windows(samples).var(axis=1)
    starts = np.arange(0, len(actual), _CANCELLATION_WINDOW_COUNT)
    expected = np.add.reduceat(_split_windows(powers).mean(axis=1), starts)
    is_cancelled = np.add.reduceat(actual, starts) < _MIN_KEPT_POWER * expected
    if expected[is_cancelled].sum() > _MAX_CANCELLED_SHARE * expected.sum():
        raise UnusableError("its channels cancel each other; save one of them as mono")
    if np.count_nonzero(actual > _MIN_LEVEL**2) < _MIN_AUDIBLE_COUNT:
        raise UnusableError("has no audio, or is almost silent")
    if actual.max() < _MAX_STEADY_RATIO * np.median(actual) and (
        len(samples) > _MAX_SYLLABLE_LENGTH
        or actual.max() < _MAX_NOISE_LEVEL**2
        or np.diff(samples).std() < _MAX_HUM_SLOPE * samples.std()
    ):
        raise UnusableError("has only steady noise, hum or a tone")


def has_zero_filled_part(samples: NDArray[np.float32]) -> bool:
    """Speech fades before a silence. An interrupted copy to a preallocated file does not."""
    runs = np.flatnonzero(np.diff(samples == 0, prepend=False, append=False)).reshape(-1, 2)
    starts = runs[runs[:, 1] - runs[:, 0] >= _MIN_ZERO_FILL_LENGTH, 0]
    max_power = _MAX_FINAL_POWER * _split_windows(samples).var(1).max()
    return any(samples[:start][-_FINAL_LENGTH:].var() > max_power for start in starts if start)


def _split_windows(values: NDArray[np.float32]) -> NDArray[np.float32]:
    return np.pad(values, (0, -len(values) % _WINDOW_LENGTH), "edge").reshape(-1, _WINDOW_LENGTH)
