"""A row for a part of a recording is not used, and a padded recording is (F1844)."""

import pytest

from mirelay.tasks.sequences.examples import UnusableError
from mirelay.tasks.speech.audio import decode_audio
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.support.tasks.recording_segments import convert_recording
from tests.support.tasks.speech import task  # noqa: F401
from tests.tasks.sequence_models import read_examples, write_records, write_tone


@pytest.mark.parametrize(
    ("fields", "is_used"),
    [
        ({"offset": 0.3, "duration": 0.5}, False),
        ({"duration": 0.5}, False),
        ({"offset": 0.5}, False),
        ({"start_time": "00:00,2", "end_time": "00:00,6"}, False),
        ({"offset": 0, "duration": 0.9}, True),
        ({"duration": 1000}, True),
        ({"start": 120.5, "end": 121.5}, True),
        ({"offset": "", "duration": -1}, True),
    ],
)
def test_row_must_cover_its_recording(task, tmp_path, fields, is_used):  # noqa: F811
    write_tone(tmp_path / "a.wav", seconds=1)
    write_records(tmp_path / "rows.jsonl", {"audio_filepath": "a.wav", "text": "Ja"} | fields)
    texts, reasons = read_examples(task, tmp_path)
    assert (len(texts), "only a part" in reasons.get("a.wav", "")) == (is_used, not is_used)
    with use_text_format(TextFormat.CREDENTIALS):
        assert len(task.load_dataset(tmp_path)) == 1


@pytest.mark.parametrize(("duration", "is_used"), [("0:02", True), (2, True), (1, False)])
def test_duration_may_be_truncated_to_seconds(task, tmp_path, duration, is_used):  # noqa: F811
    """F1933."""
    write_tone(tmp_path / "a.wav", seconds=2.6)
    write_records(tmp_path / "rows.jsonl", {"path": "a.wav", "text": "Ja", "duration": duration})
    assert len(read_examples(task, tmp_path)[0]) == is_used


@pytest.mark.parametrize("padding", [bytes(7), bytes(1024), b"\xff" * 500], ids=len)
def test_only_short_padding_at_the_end_is_ignored(tmp_path, padding):
    path = convert_recording(write_tone(tmp_path / "a.wav", seconds=2), "mp3")
    expected = decode_audio(path).tolist()
    path.write_bytes((content := path.read_bytes()) + padding)
    assert decode_audio(path).tolist() == expected
    with use_text_format(TextFormat.CREDENTIALS), pytest.raises(UnusableError):
        decode_audio(path)
    middle = len(content) // 2
    for damaged in (content + bytes(100_000), content[:middle].ljust(len(content), b"\0")):
        path.write_bytes(damaged)
        with pytest.raises(UnusableError, match=r"damaged|end is missing"):
            decode_audio(path)
