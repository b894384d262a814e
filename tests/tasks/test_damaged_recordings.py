"""No recording is trained with another text than what it says (F1835)."""

import os

import av
import pytest

from mirelay.tasks.sequences.examples import UnusableError
from mirelay.tasks.speech.audio import decode_audio
from tests.support.tasks.speech import task  # noqa: F401
from tests.tasks.sequence_models import read_examples, write_tone

CODECS = {"wav": "pcm_s16le", "aiff": "pcm_s16be", "mp3": "mp3", "opus": "libopus"}
CODECS |= {"webm": "libopus", "flac": "flac", "m4a": "aac"}


@pytest.mark.parametrize("suffix", CODECS)
def test_truncated_recording_is_refused(tmp_path, suffix):
    source_path, path = write_tone(tmp_path / "tone.wav", 440, 48_000, 5), tmp_path / f"a.{suffix}"
    with av.open(source_path) as source, av.open(path, "w") as output:
        stream = output.add_stream(CODECS[suffix], 48_000)
        for frame in [*source.decode(audio=0), None]:
            output.mux(stream.encode(frame))
    assert len(decode_audio(path)) == pytest.approx(5 * 16_000, rel=0.02)
    os.truncate(path, path.stat().st_size // 2)
    with pytest.raises(UnusableError, match=r"end is missing|damaged"):
        decode_audio(path)


@pytest.mark.parametrize("size", [0x7FFFF024, 0xFFFFFFFF])
def test_streamed_wav_is_decoded(tmp_path, size):
    content = bytearray((path := write_tone(tmp_path / "a.wav")).read_bytes())
    content[4:8] = content[40:44] = size.to_bytes(4, "little")
    path.write_bytes(content)
    assert len(decode_audio(path)) == 4000


@pytest.mark.parametrize("is_repeated", [False, True])
def test_further_cell_replaces_no_transcript(task, tmp_path, is_repeated):  # noqa: F811
    rows = [f"{name}|{name}" if is_repeated else name for name in ("Eins", "Zwei", "Drei", "Vier")]
    rows += ["Montag|noisy", "Freitag| Es regnet", "Am 3. Mai|Am dritten Mai"]
    for index in range(len(rows)):
        write_tone(tmp_path / f"{index}.wav", 300 + 50 * index)
    (tmp_path / "metadata.csv").write_text("".join(f"{i}|{row}\n" for i, row in enumerate(rows)))
    texts, reasons = read_examples(task, tmp_path)
    targets = {target.removesuffix("<|endoftext|>").strip() for _, target in texts}
    assert targets == {"Eins", "Zwei", "Drei", "Vier", *["Am dritten Mai"] * is_repeated}
    assert all("more cells" in reasons[f"metadata.csv:{number}"] for number in (5, 6))
