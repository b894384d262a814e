"""A conversion, a branch or an edited copy stays used or excluded (F1912, F1915, F1916)."""

import json
import wave

import numpy as np
import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.cli.indexing import index_with_progress
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.review.session import Decision
from mirelay.contributor.state import StateDirectory
from mirelay.tasks.sequences.readers import create_reader
from mirelay.tasks.text.files import scan_text_files
from mirelay.tasks.text.formats import TextFormat
from tests.support.contributor.edited_copies import chat as chat
from tests.support.contributor.edited_copies import list_usable_texts
from tests.support.contributor.review import create_specification, list_keys, start_session
from tests.support.contributor.used_text import EDITS, TEXT, Contribution, create_text
from tests.support.known_bugs import expect_failure
from tests.support.tasks.recording_segments import convert_recording
from tests.support.tasks.speech import task  # noqa: F401
from tests.tasks.sequence_models import create_conversation, write_records, write_tone


@pytest.fixture
def speech(task, tmp_path, monkeypatch):  # noqa: F811
    contribution = Contribution("speech", task, tmp_path, monkeypatch)
    write_tone(contribution.data / "a.wav").with_suffix(".txt").write_text("Ja")
    return contribution


@pytest.mark.parametrize("keeps_original", [False, True])
def test_conversion_of_a_used_recording_is_used(speech, keeps_original):
    speech.use_examples()
    convert_recording(speech.data / "a.wav", "mp3")
    if not keeps_original:
        (speech.data / "a.wav").unlink()
    write_tone(speech.data / "other/a.wav", 880).with_suffix(".txt").write_text("Nein")
    assert speech.count_unused() == 1


def write_speech(path, seed):
    """Syllables with random pitches and loudness."""
    generator, times = np.random.default_rng(seed), np.arange(2400) / 16_000
    syllables = [
        np.hanning(len(times))
        * sum(generator.uniform(0, 2000) * np.sin(2 * np.pi * n * pitch * times) for n in range(12))
        for pitch in generator.uniform(100, 200, 5)
    ]
    path.parent.mkdir(exist_ok=True)
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, 16_000, 0, "NONE", ""))
        file.writeframes(np.concatenate(syllables).astype("<i2").tobytes())
    path.with_suffix(".txt").write_text("Ja")
    return path


@pytest.mark.parametrize("name", ["a.wav.bak", "recording"])
def test_excluded_recording_with_another_suffix_covers_its_copy(speech, tmp_path, name):
    """F2197"""
    (speech.data / name).write_bytes(write_speech(speech.data / "b.wav", 0).read_bytes())
    (state := StateDirectory(tmp_path / "exclusions")).path.mkdir()
    specification = create_specification("speech", speech.task._options)
    confirm_selection(state, specification, speech.data, exclude=[name])
    reader = create_reader("speech", json.loads(specification.options_json))
    with refresh_selection(state, specification, speech.data).activate():
        reader.read_path(speech.data)
    assert [item.path for item in reader.examples.values()] == [b"a.wav"]


@pytest.mark.parametrize("suffix", ["mp3", "aac", "wav"])
@pytest.mark.parametrize("state", ["used", "excluded", "unused"])
async def test_renamed_conversion_is_the_same_recording(speech, tmp_path, state, suffix):
    original = write_speech(speech.data / "a.wav", 0)
    source = write_speech(tmp_path / "source.wav", 0)
    copy = convert_recording(source, "aac" if suffix == "aac" else "mp3")
    if suffix == "wav":  # The same format, with other samples.
        copy = copy.rename(tmp_path / "other.wav")
    if state == "used":
        speech.use_examples()
    session = await start_session(tmp_path, create_specification("speech", speech.task._options))
    if state == "excluded":
        session.apply_decision(Decision(excluded_keys={list_keys(session)["a.wav"]}))
    if state != "unused":
        original.unlink()
    copy.rename(speech.data / f"b.{suffix}").with_suffix(".txt").write_text("Ja!")
    assert state != "used" or speech.count_unused() == 0
    # Another speaker's recording has the original's name, length and transcript.
    convert_recording(other := write_speech(speech.data / "bob/a.wav", 1), "mp3")
    other.unlink()
    if state == "used":
        assert speech.count_unused() == 1
    else:
        await session.load_items()
        assert set(list_keys(session)) == {"bob/a.mp3", *["a.wav"] * (state == "unused")}


@expect_failure("F1915: a signature describes a whole recording")
def test_part_of_a_used_recording_is_used(speech):
    path = write_speech(speech.data / "a.wav", 0)
    speech.use_examples()
    with wave.open(str(path)) as source, wave.open(str(path.with_stem("b")), "wb") as part:
        part.setparams(source.getparams())
        part.writeframes(source.readframes(source.getnframes() // 2))
    (speech.data / "b.txt").write_text("Ja")
    assert speech.count_unused() == 0


def test_tones_of_almost_the_same_pitch_are_different_recordings(speech):
    for frequency in (440.3, 440.6, 3000, 3000.3):
        write_tone(path := speech.data / f"{frequency}.wav", frequency)
        path.with_suffix(".txt").write_text("Ja")
    assert speech.count_unused() == 5


def test_recording_and_its_conversion_count_once(speech):
    convert_recording(speech.data / "a.wav", "mp3")
    assert speech.count_unused() == 1


def test_conversion_that_the_release_used_covers_its_original(speech):
    convert_recording(speech.data / "a.wav", "mp3")
    (speech.data / "a.wav").unlink()
    speech.use_examples_as_release(TextFormat.CREDENTIALS)
    write_tone(speech.data / "a.wav")
    assert speech.count_unused() == 0


def test_same_name_and_transcript_in_the_same_format_is_new(speech):
    speech.use_examples()
    write_tone(speech.data / "a.wav", 880)
    assert speech.count_unused() == 1


@pytest.mark.parametrize("has_conversion", [False, True])
async def test_excluded_recording_survives_a_move_and_a_correction(speech, has_conversion):
    specification = create_specification("speech", speech.task._options)
    write_tone(speech.data / "b.wav", 880).with_suffix(".txt").write_text("Nein")
    if has_conversion:
        convert_recording(speech.data / "a.wav", "mp3")
    session = await start_session(speech.data.parent, specification)
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.wav"]}))
    (speech.data / "a.txt").write_text("Ja.")
    (speech.data / "done").mkdir()
    for path in speech.data.glob("a.*"):
        path.rename(speech.data / "done" / path.name)
    await session.load_items()
    assert list(list_keys(session)) == ["b.wav"]


async def test_exclusion_covers_branches_but_no_equal_greeting(chat, tmp_path):
    start = ["Hi", "Hello", "My neighbor is ill, what can I do?"]
    records = [(*start, "Cook"), (*start, "Visit"), ("Hi", "Hello", "Any news?", "No")]
    write_records(tmp_path / "a.jsonl", *(create_conversation(*item) for item in records))
    session = await start_session(tmp_path, chat, "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:1"]}))
    await session.load_items()
    assert list(list_keys(session)) == ["a.jsonl:3"]


@pytest.mark.parametrize("name", ["next-byte", "chat"])
async def test_exclusion_covers_edited_copies_of_a_file(chat, tmp_path, name):
    (root := tmp_path / "data").mkdir()
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    header = create_text(1, 2)
    (root / "diary.txt").write_text(header + TEXT)
    (root / "other.txt").write_text(create_text(2) + header)
    (root / "longer.txt").write_text(create_text(3, 200) + TEXT)
    for index, edit in enumerate(EDITS.values()):
        (root / f"copy{index}.txt").write_text(edit(TEXT))
    specification = chat if name == "chat" else create_specification(name, {})
    confirm_selection(state, specification, root, exclude=["diary.txt"])
    if name == "chat":
        assert list(list_keys(await start_session(tmp_path, chat))) == ["other.txt"]
    else:
        with refresh_selection(state, specification, root).activate():
            assert [file.path for file in scan_text_files(root).files] == [b"other.txt"]


def test_exclusion_covers_an_earlier_and_shorter_copy(tmp_path):
    """F1937."""
    texts = {"backup": TEXT[: len(TEXT) * 3 // 10], "other": create_text(2)}
    assert list_usable_texts(tmp_path, TEXT, **texts) == [b"other.txt"]


@pytest.mark.parametrize(
    "word_count",
    [105, pytest.param(400, marks=expect_failure("F2052: 750 letters are a quotation"))],
)
def test_exclusion_of_a_short_note_spares_files_with_its_footer(tmp_path, word_count):
    footer = create_text(1, 1, word_count)
    texts = {f"letter{index}": create_text(2 + index) + footer for index in range(20)}
    note = f"See you soon. {footer}"
    paths = list_usable_texts(tmp_path, note, copy=note, **texts)
    assert set(paths) == {f"{name}.txt".encode() for name in texts}


@pytest.mark.parametrize("paragraph_count", [1, 60, 2000])
def test_exclusion_covers_short_excerpts(tmp_path, paragraph_count):
    """F1915: each has 96 letters."""
    text = create_text(0, paragraph_count)
    starts = range(0, len(text) - 112, len(text) // 20)
    texts = {f"excerpt{start}": text[start : start + 112] for start in starts}
    assert list_usable_texts(tmp_path, text, other=create_text(2), **texts) == [b"other.txt"]


@pytest.mark.parametrize("kind", ["growing backups", "edited copies", "long quotations"])
def test_many_copies_of_an_excluded_file_are_no_boilerplate(tmp_path, kind):
    text = create_text(0, 30 if kind == "long quotations" else 3)
    additions = {
        "growing backups": lambda index: create_text(1, 10 * index),
        "edited copies": lambda index: create_text(index, 1),
        "long quotations": create_text,
    }
    texts = {f"copy{index}": f"{text}\n{additions[kind](index)}" for index in range(1, 13)}
    assert list_usable_texts(tmp_path, text, **texts) == []


async def test_review_lists_no_duplicate_that_turns_leave_out(chat, tmp_path):
    start = ("My neighbor is ill.", "Cook")
    records = create_conversation(*start), create_conversation(*start, "And?", "Visit")
    write_records(tmp_path / "a.jsonl", *records)
    assert list(list_keys(await start_session(tmp_path, chat, "a.jsonl"))) == ["a.jsonl:2"]


@pytest.mark.parametrize("name", ["next-byte", "chat"])
def test_commands_list_the_duplicates_that_turns_leave_out(chat, tmp_path, capsys, name):
    """F1941"""
    for path, text in (("a.txt", TEXT), ("b.txt", f"New.\n{TEXT}"), ("c.txt", create_text(1))):
        (tmp_path / path).write_text(text)
    options = json.loads(chat.options_json) if name == "chat" else {}
    index_with_progress(name, options, tmp_path, is_contributed=True)
    assert capsys.readouterr().err.endswith("repeated elsewhere in DATA):\n  b.txt\n")
