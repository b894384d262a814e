"""Long recordings of one speaker match only their own copies (F2062)."""

import wave

import numpy as np
import pytest

from mirelay.tasks.sequences.recordings import (
    LOOSE_DISTANCE,
    RecordingComparison,
    compute_recording_signature,
)
from mirelay.tasks.speech.audio import SAMPLE_RATE, decode_audio
from tests.support.tasks.recording_segments import convert_recording


def create_speech(seed, duration_s):
    """A random sequence of one speaker's 10 syllables."""
    speaker, times = np.random.default_rng(0), np.arange(SAMPLE_RATE // 10) / SAMPLE_RATE
    syllables = [
        np.hanning(len(times))
        * sum(speaker.uniform(0, 2000) * np.sin(2 * np.pi * n * pitch * times) for n in range(12))
        for pitch in speaker.uniform(100, 200, 10)
    ]
    return np.random.default_rng(seed).choice(syllables, 10 * duration_s).ravel().astype("<i2")


def compare_recordings(duration_s):
    return RecordingComparison(
        [
            compute_recording_signature(create_speech(seed, duration_s), b"%d.wav" % seed)
            for seed in range(12)
        ]
    )


def compute_conversion_signature(samples, directory, suffix):
    with wave.open(str(path := directory / "copy.wav"), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(samples.tobytes())
    copy_path = convert_recording(path, suffix)
    return compute_recording_signature(decode_audio(copy_path), bytes(copy_path))


@pytest.mark.parametrize("duration_s", [15, 28])
@pytest.mark.parametrize("suffix", ["mp3", "aac"])
def test_exclusion_matches_only_the_original_of_a_renamed_conversion(tmp_path, duration_s, suffix):
    signature = compute_conversion_signature(create_speech(5, duration_s), tmp_path, suffix)
    assert compare_recordings(duration_s).find_copies(signature, LOOSE_DISTANCE).tolist() == [5]


def test_long_recordings_of_one_speaker_are_no_duplicates():
    assert compare_recordings(28).find_duplicates().tolist() == []


def test_sustained_vowel_matches_its_renamed_conversion(tmp_path):
    times = np.arange(5 * SAMPLE_RATE) / SAMPLE_RATE
    harmonics = sum(1000 * np.sin(2 * np.pi * n * 123 * times) for n in range(1, 15))
    samples = (np.hanning(len(times)) * harmonics).astype("<i2")
    comparison = RecordingComparison([compute_recording_signature(samples, b"vowel.wav")])
    signature = compute_conversion_signature(samples, tmp_path, "mp3")
    assert comparison.find_copies(signature).tolist() == [0]
