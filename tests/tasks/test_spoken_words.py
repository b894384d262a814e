"""Only audible, complete recordings are trained, and only with their spoken words."""

import os

import av
import numpy as np
import pytest

from mirelay.tasks.data.selection import DataSelection, Review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.sequences.examples import UnusableError
from mirelay.tasks.speech.audio import decode_audio
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.support.known_bugs import expect_failure
from tests.support.tasks.speech import import_speech, task  # noqa: F401
from tests.tasks.sequence_models import read_examples, write_records, write_tone

RATE = 48_000
NOISE = np.random.default_rng(0).normal(0, 0.02, 3 * RATE)
STEADY_TONE = 0.4 * np.sin(np.arange(3 * RATE) / 20) + NOISE
TONE = STEADY_TONE * np.where(np.arange(3 * RATE) < RATE / 2, 1, 0.5)
FADING_TONE = TONE * np.linspace(2, -2, len(TONE)).clip(0)


def write_recording(path, channels, codec="pcm_f32le", options=None, shift=lambda time_s: time_s):
    channels = np.atleast_2d(channels).astype(np.float32)
    layout = "mono" if len(channels) == 1 else "stereo"
    with av.open(path, "w", options=options or {}) as container:
        stream = container.add_stream(codec, RATE, layout=layout)
        frame = av.AudioFrame.from_ndarray(channels, format="fltp", layout=layout)
        frame.sample_rate, frame.pts = RATE, 0
        for packet in (*stream.encode(frame), *stream.encode(None)):
            packet.pts = packet.dts = round(shift(packet.pts * packet.time_base) / packet.time_base)
            container.mux(packet)
    return path


def require_skipped(task, directory, reason):  # noqa: F811
    texts, reasons = read_examples(task, directory)
    assert texts == []
    assert reason in reasons["clip1.wav"]
    with use_text_format(TextFormat.PROSE):
        assert len(task.load_dataset(directory)) == 1


@pytest.mark.parametrize(
    "text",
    [
        *("0.000000\t1.000000\tJa", "[00:00.000 --> 00:01.000] Ja", "0:00\nJa", "0 16000 Ja"),
        *("0,900,Ja", "0.0s - 0.9s Ja", "Ja 0.1 0.9", "12:34 Ja", "Speaker 1: Ja", "ANN: Ja"),
        *("Ann: Ja", "Ja [laughs]", "Ja (Applaus)", "<unk> Ja", "*hust* Ja", "♪ Ja", ">> Ja"),
        *(
            "Ann Example\nJa",
            "Q. Ja",
            "ANN - Ja",
            "00m01s Ja",
            "++NOISE++ Ja",
            "b'Ja'",
            "Ja Bo: so",
        ),
        *("Ja.\nConfidence 0.9", "Ja.\n是。", "S1 Ja", "BAC009S0002W0122 Ja", "0 sec Ja"),
        *("1. Ja", "Ja. Score 0.93", "Ja SIL", "Ja/Jo", "J+a", "'Ja', 'so'", "clip1,Ja"),
        "Ja. Subtitles by Bo",
        *('{"text": "Ja"}', "clip1 Ja", "clip1|Ja", "Ja %hesitation", "N/A", "...", "J\ufffd"),
    ],
)
def test_annotated_transcript_is_listed(task, tmp_path, text):  # noqa: F811
    write_tone(tmp_path / "clip1.wav", seconds=1).with_suffix(".txt").write_text(text)
    require_skipped(task, tmp_path, "only the spoken words")


@pytest.mark.parametrize(
    "text",
    ["Um 10:30, ja?", "He said: no.", "1,000 or 2.5%", "„Ja“ — 「はい」", "R&D, $5, 20°", "1 2 3"],
)
def test_punctuation_and_numbers_are_spoken(task, tmp_path, text):  # noqa: F811
    write_tone(tmp_path / "a.wav", seconds=1).with_suffix(".txt").write_text(f"\t{text}\t\n")
    assert [item for _, item in read_examples(task, tmp_path)[0]] == [f" {text}<|endoftext|>"]


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"start": 300, "end": 1200}, "only a part"),
        ({"start": 1, "end": 3}, "only a part"),
        ({"offset": 300}, "only a part"),
        ({"duration": 1200}, "only a part"),
        ({"duration": 6.5}, "or more"),
        ({"end": "1.2s"}, "neither a number"),
        ({"start_ms": 300}, "'start_ms'"),
        ({"startTime": 1}, "'starttime'"),
        ({"timestamp": [0.3, 1.2]}, "'timestamp'"),
        ({"channel": 1}, "'channel'"),
        ({"up_votes": 1, "down_votes": 1}, "down_votes"),
        ({"num_samples": 16_000}, "only a part"),
        ({"sentence": "Nein"}, "different transcripts"),
        ({"task": "translate"}, "translation"),
        ({"task": "speech_translation"}, "translation"),
        ({"timestamp": "00:00:01.000 --> 00:00:02.000"}, "'timestamp'"),
        ({"audio_language": "de", "text_language": "en"}, "language"),
        ({"weight": 0}, "exempts"),
    ],
)
def test_doubtful_row_is_listed(task, tmp_path, fields, reason):  # noqa: F811
    write_tone(tmp_path / "clip1.wav", seconds=3)
    write_records(tmp_path / "rows.jsonl", {"path": "clip1.wav", "text": "Ja"} | fields)
    require_skipped(task, tmp_path, reason)


@pytest.mark.parametrize("locales", [("de-AT", "fr"), ("German", "French")])
def test_row_must_have_the_language_of_the_network(tmp_path, locales):
    speech = import_speech(tmp_path, language="de")[0].task
    for name in ("de-AT", "fr"):
        write_tone(tmp_path / f"data/{name}.wav")
    (tmp_path / "data/a.csv").write_text(
        "path,text,locale\nde-AT,Ja,{}\nfr,Oui,{}".format(*locales)
    )
    assert list(read_examples(speech, tmp_path / "data")[1]) == ["fr.wav"]


def test_transcript_must_fit_the_duration(task, tmp_path):  # noqa: F811
    write_tone(tmp_path / "clip1.wav").with_suffix(".txt").write_text("x" * 40)
    require_skipped(task, tmp_path, "too long")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("19-198.trans.txt", "a Ja gut\n"),
        ("train.csv", "audio_file|text|speaker_name\na.wav|Ja gut|Ann\n"),
        ("train.csv", "wav_filename,wav_filesize,transcript,duration_ms\na.wav,9,Ja gut,250\n"),
        ("a.jsonl", '{"audio": {"path": "a.wav", "sampling_rate": 1}, "sentence": "Ja gut"}'),
        (
            "validated.tsv",
            "client_id\tpath\tsentence_id\tsentence\tsentence_domain\tup_votes\tdown_votes\tage\t"
            "gender\taccents\tlocale\tsegment\n1\ta.wav\t2\tJa gut\tnews\t2\t1\tteens\tm\tx\tde\ty",
        ),
    ],
)
def test_common_layout_is_used(task, tmp_path, name, text):  # noqa: F811
    write_tone(tmp_path / "a.wav")
    (tmp_path / name).write_text(text)
    texts, reasons = read_examples(task, tmp_path)
    assert ([item for _, item in texts], reasons) == ([" Ja gut<|endoftext|>"], {})


@pytest.mark.parametrize(
    ("channels", "reason"),
    [
        ([TONE, -0.99 * TONE], "cancel"),
        ([TONE, np.where(np.arange(len(TONE)) < RATE, -TONE, TONE)], "cancel"),
        (TONE / 1000, "silent"),
        (STEADY_TONE[:RATE] / 100, "steady noise"),
        (STEADY_TONE, "a tone"),
        (10 * NOISE, "steady noise"),
        (0.1 * np.sin(np.arange(RATE) * 2 * np.pi * 50 / RATE), "hum"),
        (np.full(RATE, 0.3), "silent"),
        (np.arange(RATE) == RATE - 999, "silent"),
        (TONE * 32768, "full scale"),
        (np.where(np.arange(len(TONE)) < RATE, np.nan, TONE), "invalid"),
        (TONE * (np.arange(len(TONE)) < RATE), "zeros replace"),
        (TONE * (np.arange(len(TONE)) // RATE != 1), "zeros replace"),
    ],
)
def test_inaudible_conversion_is_refused(tmp_path, channels, reason):
    path = write_recording(tmp_path / "a.wav", channels)
    with pytest.raises(UnusableError, match=reason):
        decode_audio(path)
    with use_text_format(TextFormat.PROSE):
        assert len(decode_audio(path)) >= 16_000


@pytest.mark.parametrize(
    "channels",
    [
        *([TONE, 0 * TONE], FADING_TONE, FADING_TONE / 100),
        TONE * (np.arange(len(TONE)) < 2.7 * RATE),
        np.concatenate([np.zeros(RATE), TONE[: 2 * RATE]]),
        np.concatenate([FADING_TONE[RATE:], TONE[:RATE]]),
    ],
)
def test_quiet_or_padded_recording_is_decoded(tmp_path, channels):
    assert len(decode_audio(write_recording(tmp_path / "a.wav", channels))) == 48_000


@pytest.mark.parametrize(
    ("name", "codec", "options"),
    [
        ("a.webm", "libopus", {"live": "1"}),
        ("a.wav", "pcm_s16le", {"rf64": "always"}),
        ("a.mp3", "mp3", {"write_xing": "0"}),
        ("a.aac", "aac", {}),
        ("a.m4a", "aac", {"movflags": "faststart"}),
        ("a.m4a", "aac", {"movflags": "empty_moov", "frag_duration": "1000000"}),
        ("a.flac", "flac", {}),
    ],
)
def test_truncated_stream_is_refused(tmp_path, name, codec, options):
    path = write_recording(tmp_path / name, TONE, codec, options)
    assert len(decode_audio(path)) == pytest.approx(48_000, rel=0.03)
    for share in (0.83, 0.61, 0.47):
        os.truncate(path, int(path.stat().st_size * share))
        with pytest.raises(UnusableError, match=r"end is missing|damaged"):
            decode_audio(path)


@pytest.mark.parametrize(
    ("name", "codec", "marker"), [("a.ogg", "libopus", b"OggS"), ("a.flac", "flac", b"\xff\xf8")]
)
def test_recording_that_ends_between_two_pages_is_refused(tmp_path, name, codec, marker):
    content = (path := write_recording(tmp_path / name, TONE, codec)).read_bytes()
    path.write_bytes(content[: content.index(marker, len(content) // 2)])
    with pytest.raises(UnusableError, match="end is missing"):
        decode_audio(path)


def test_audio_after_an_outdated_size_is_not_dropped(tmp_path):
    content = (path := write_tone(tmp_path / "a.wav", seconds=1)).read_bytes()
    path.write_bytes(content + content[44:])
    with pytest.raises(UnusableError, match="end is missing"):
        decode_audio(path)
    path.write_bytes(content + b"id3 " + (8000).to_bytes(4, "little") + bytes(8000))
    assert len(decode_audio(path)) == 16_000


@pytest.mark.parametrize("shift", [lambda time_s: time_s + 0.9, lambda x: x + 0.6 * (x > 1.5)])
def test_webm_may_start_late_or_pause(tmp_path, shift):
    path = write_recording(tmp_path / "a.webm", TONE, "libopus", shift=shift)
    assert len(decode_audio(path)) == pytest.approx(48_000, rel=0.01)


def test_padding_of_a_codec_may_exceed_the_limit(tmp_path):
    assert len(decode_audio(write_recording(tmp_path / "a.aac", TONE, "aac"), 3)) == 48_000


def test_truncated_recording_still_excludes_its_copy(task, tmp_path):  # noqa: F811
    path = write_recording(tmp_path / "a.webm", TONE, "libopus", {"live": "1"})
    os.truncate(path, path.stat().st_size - 20)
    exclusion = task.create_reader().read_contents(path)
    path.unlink()
    write_recording(tmp_path / "a.wav", TONE).with_suffix(".txt").write_text("Ja")
    with DataSelection(review=Review((exclusion,))).activate():
        assert read_examples(task, tmp_path) == ([], {"a.wav": SkipReason.REVIEWED})


@expect_failure("F2250: a short run of zeros looks like the pause of a synthesizer")
def test_recording_with_a_short_run_of_zeros_is_listed(task, tmp_path):  # noqa: F811
    path = write_recording(tmp_path / "a.wav", TONE * (2 * np.arange(len(TONE)) // RATE != 2))
    path.with_suffix(".txt").write_text("Ja")
    assert read_examples(task, tmp_path)[0] == []
