"""Parses tables that list recordings with their transcripts."""

import csv
import difflib
import io
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.sequences.examples import (
    UnusableError,
    get_first_value,
    has_json_records,
    iterate_json_records,
    normalize_record,
    read_text,
)
from mirelay.tasks.sequences.fields import find_mask, is_empty, require_known_fields
from mirelay.tasks.text.formats import TextFormat, is_format_at_least

_PATH_KEYS = ("file_name", "file name", "filename", "path", "audio_filepath", "audio", "file")
_STRICT_PATH_KEYS = ("audio_file", "audio_path", "wav_filename", "wav_path", "wav")
_TEXT_KEYS = ("transcription", "transcript", "sentence", "text")
_START_KEYS = ("offset", "start", "start_time", "begin", "begin_time")
_END_KEYS = ("end", "end_time", "stop")
_DURATION_KEY = re.compile(r"(?:audio_)?duration(?:_(?:ms|s|secs?|seconds))?")
_VOTE_KEYS = ("up_votes", "down_votes")
_SPELLING_KEYS = (
    "normalized_text",
    "text_normalized",
    "text_original",
    "raw_text",
    "raw_transcription",
)
_LENGTH_KEYS = ("length", "audio_length", "num_samples", "n_samples", "num_frames", "n_frames")
_UNITS_PER_S = (1, 100, 1000, 8000, 16_000, 22_050, 24_000, 32_000, 44_100, 48_000)
_LANGUAGE_CODE = re.compile(r"([a-z]{2})(?:[_-]\w+)?")
_LANGUAGE_KEY = re.compile(r"(?:(?:audio|text|source)_?)?(?:lang(?:uage)?|locale)(?:_?code)?")
_TRANSLATION_TASK = re.compile(r"translat|^(?:a?st|s2tt?)(?![a-z])")
_METADATA_WORDS = (
    *("audio", "speaker", "name", "gender", "sex", "age", "accent", "accents", "dialect"),
    *("segment", "emotion", "device", "rate", "samplerate", "sr", "samples", "frames", "channels"),
    *("variant", "filesize", "format", "bytes", "environment", "snr", "class"),
    *("utterance", "utt", "spk", "recording", "clip", "sampling", "native", "microphone", "mic"),
    *("meeting", "wav", "transcript", "transcription", "bit", "frame"),
)
_TIME = re.compile(r"(?:\d+:){0,2}\d*\.?\d+")
_MAX_PREAMBLE_LINE_COUNT = 16  # Spreadsheets put titles or `sep=;` above the header.
_MIN_KEPT_LETTER_SHARE = 0.8
_MAX_UNLISTED_S = 0.25  # A table rounds its times, and codecs add padding.
_EXCESS_KEY = "\0"  # Of the cells that have no column.


class Segment(NamedTuple):
    """The part of a recording that a row transcribes."""

    start_s: float = 0.0
    duration_s: float = math.inf

    def covers_recording(self, recording_s: float) -> bool:
        """With a duration, `start_s` may refer to a longer recording from which this was cut."""
        if self.duration_s == math.inf:
            return not _MAX_UNLISTED_S < self.start_s < recording_s
        tolerance_s = 1.0 if self.duration_s.is_integer() else _MAX_UNLISTED_S
        return recording_s - self.duration_s <= tolerance_s


def iterate_table_rows(path: Path) -> Iterator[tuple[int, Any]]:
    """Yield each row's line number, and its argument for `parse_row`."""
    if has_json_records(path, text := read_text(path)):
        yield from iterate_json_records(text)
        return
    if path.name.lower().endswith(".trans.txt") and is_format_at_least(TextFormat.STRICT):
        for line_number, line in enumerate(text.split("\n"), 1):  # LibriSpeech.
            if line.strip():
                yield (
                    line_number,
                    dict(zip(("file_name", "text"), line.split(None, 1), strict=False)),
                )
        return
    try:
        for line_number, row in _iterate_delimited_rows(text):
            if any(cell.strip() for cell in row.values()):
                yield line_number, row
    except csv.Error as error:
        raise UnusableError(f"the rest of the table is not valid CSV: {error}") from error


def parse_row(row: Any) -> tuple[str, str, Segment]:
    """Return the recording's path, the transcript, and the part that it covers."""
    fields = normalize_record(row)
    if fields.get(_EXCESS_KEY):
        raise UnusableError("has more cells than the header; quote a transcript with delimiters")
    name, text = get_first_value(fields, *_get_path_keys()), get_first_value(fields, *_TEXT_KEYS)
    if isinstance(name, dict) and is_format_at_least(TextFormat.STRICT):
        name = name.get("path")  # As Hugging Face's `to_json` writes it.
    if not (isinstance(name, str) and isinstance(text, str)):
        raise UnusableError("lacks file_name or transcription")
    start_s, end_s, duration_s = (
        _parse_time(get_first_value(fields, *keys))
        for keys in (_START_KEYS, _END_KEYS, ["duration"])
    )
    duration_s = duration_s or (end_s - start_s if end_s > start_s else math.inf)
    return name.strip(), text, Segment(start_s, duration_s)


def require_whole_recording(row: Any, recording_s: float, language: str | None) -> None:
    """Refuse a row of `parse_row` unless it is certain to transcribe exactly `recording_s`."""
    fields = {key: value for key, value in normalize_record(row).items() if not is_empty(value)}
    duration_keys = list(filter(_DURATION_KEY.fullmatch, fields))
    known_keys = (*_get_path_keys(), *_TEXT_KEYS, *_SPELLING_KEYS, *_VOTE_KEYS, *duration_keys)
    require_known_fields(row, (*known_keys, *_START_KEYS, *_END_KEYS), _METADATA_WORDS)
    if isinstance(audio := fields.get("audio"), dict):
        require_known_fields(audio, ("path", "bytes", "array"), _METADATA_WORDS)
    if name := find_mask(fields):
        raise UnusableError(f"its field {name!r} exempts it from training")
    texts = [re.sub(r"\W", "", str(fields[key]).lower()) for key in _TEXT_KEYS if key in fields]
    if len(set(texts)) > 1 or _TRANSLATION_TASK.search(str(fields.get("task")).lower()):
        raise UnusableError("its row has a translation, or several different transcripts")
    names = (language, *(value for key, value in fields.items() if _LANGUAGE_KEY.fullmatch(key)))
    if len({_get_language_code(str(name).strip().lower()) for name in names if name} - {None}) > 1:
        raise UnusableError(f"its row's language is not the network's, which is {language!r}")
    up_votes, down_votes = (_parse_time(fields.get(key)) for key in _VOTE_KEYS)
    if down_votes >= max(up_votes, 1):
        raise UnusableError("its transcript has at least as many down_votes as up_votes")
    starts, ends, durations = (
        [
            _parse_listed_time(fields[key])
            for key in keys
            if fields.get(key, "-1") not in ("-1", "-1.0")
        ]
        for keys in (_START_KEYS, _END_KEYS, duration_keys)
    )
    start_s = max(starts, default=0.0)

    def is_whole(length: float, tolerance_s: float) -> bool:
        """No table names its unit. A clip from a longer recording must be in seconds."""
        return abs(recording_s - length) <= tolerance_s or (
            not start_s and abs(recording_s - length / 1000) <= _MAX_UNLISTED_S
        )

    checks = [is_whole(end - start_s, _MAX_UNLISTED_S) for end in ends if end or start_s] + [
        is_whole(item, 1.0 if item.is_integer() and not start_s else _MAX_UNLISTED_S)
        for item in filter(None, durations)
    ]
    has_other_length = any(
        all(abs(recording_s - length / rate) > _MAX_UNLISTED_S for rate in _UNITS_PER_S)
        for length in filter(None, (_parse_time(fields.get(key)) for key in _LENGTH_KEYS))
    )
    if has_other_length or not all(checks or [start_s <= _MAX_UNLISTED_S]):
        raise UnusableError(
            "its row's times cover only a part of it, or more; save each segment as a file"
        )


def _get_language_code(name: str) -> str | None:
    if match := _LANGUAGE_CODE.fullmatch(name):
        return match[1]
    whisper = import_extra("transformers").models.whisper
    codes: dict[str, str] = whisper.tokenization_whisper.TO_LANGUAGE_CODE
    return codes.get(name)


def _get_path_keys() -> tuple[str, ...]:
    return _PATH_KEYS + (_STRICT_PATH_KEYS if is_format_at_least(TextFormat.STRICT) else ())


def _parse_listed_time(value: Any) -> float:
    if not _TIME.fullmatch(str(value).strip().replace(",", ".")):
        raise UnusableError("its row has a time that is neither a number nor HH:MM:SS")
    return _parse_time(value)


def _parse_time(value: Any) -> float:
    """Return the seconds of `1.5` or `00:01,5`, and 0 for any other value."""
    if not _TIME.fullmatch(text := str(value).strip().replace(",", ".")):
        return 0.0
    return sum(float(part) * 60.0**index for index, part in enumerate(text.split(":")[::-1]))


def _iterate_delimited_rows(text: str) -> Iterator[tuple[int, dict[str, str]]]:
    for index, line in enumerate(text.split("\n")[:_MAX_PREAMBLE_LINE_COUNT]):
        for delimiter in ",;\t|":
            header = [cell.strip(' "').strip().lower() for cell in line.split(delimiter)]
            if set(header) & set(_get_path_keys()) and set(header) & set(_TEXT_KEYS):
                body = "\n" * (index + 1) + f"{text}\n".split("\n", index + 1)[-1]
                return _iterate_csv_rows(body, delimiter, header)
    if "|" in text.lstrip().partition("\n")[0]:
        return _iterate_ljspeech_rows(text)
    raise UnusableError("has neither a recording's name, nor columns file_name and transcription")


def _iterate_csv_rows(
    text: str, delimiter: str, header: list[str]
) -> Iterator[tuple[int, dict[str, str]]]:
    for line_number, cells in _iterate_cells(text, delimiter):
        excess = {_EXCESS_KEY: "".join(cells[len(header) :]).strip()}
        yield line_number, dict(zip(header, cells, strict=False)) | excess


def _iterate_cells(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    is_quoted = delimiter in ",;" or _has_valid_quoting(text, delimiter)
    rows = csv.reader(
        io.StringIO(text),
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if is_quoted else csv.QUOTE_NONE,
        skipinitialspace=True,
        strict=True,
    )
    for cells in rows:
        yield rows.line_num, cells


def _has_valid_quoting(text: str, delimiter: str) -> bool:
    """Spreadsheets quote cells. Common Voice has unbalanced quotation marks, which merge rows."""
    rows = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        return not any(delimiter in cell and "\n" in cell for cells in rows for cell in cells)
    except csv.Error:
        return False


def _iterate_ljspeech_rows(text: str) -> Iterator[tuple[int, dict[str, str]]]:
    """A third column repeats the transcript with its numbers spelled out, so mostly equals it."""
    rows = dict(_iterate_cells("\n".join(line.rstrip("| \t") for line in text.split("\n")), "|"))
    is_repeated = [cells[1].strip() == cells[-1].strip() for cells in rows.values() if cells[1:]]
    if 2 * sum(is_repeated) < len(is_repeated):
        raise UnusableError(
            "has several text columns; add a header with file_name and transcription"
        )
    repeated_count = sum(len(cells) == 3 and _has_repeated_text(cells) for cells in rows.values())
    has_third_column = 2 * repeated_count >= len(is_repeated)
    for line_number, cells in rows.items():
        row = {"file_name": "".join(cells[:1]), "text": "".join(cells[1:][-1:])}
        is_spelled_out = has_third_column and len(cells) == 3 and _is_spelled_out(*cells[1:])
        if not (is_spelled_out or _has_repeated_text(cells)) and is_format_at_least(
            TextFormat.PROSE
        ):
            row[_EXCESS_KEY] = "".join(cells[2:])
        yield line_number, row


def _has_repeated_text(cells: list[str]) -> bool:
    return len({cell.strip() for cell in cells[1:]}) <= 1


def _is_spelled_out(text: str, spelled_text: str) -> bool:
    """Return whether `spelled_text` keeps most letters of `text`, unlike a note."""
    letters, spelled = ("".join(filter(str.isalpha, item.lower())) for item in (text, spelled_text))
    blocks = difflib.SequenceMatcher(None, letters, spelled, autojunk=False).get_matching_blocks()
    return sum(block.size for block in blocks) >= _MIN_KEPT_LETTER_SHARE * len(letters)
