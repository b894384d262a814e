"""Parses tables that list recordings with their transcripts."""

import csv
import io
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from mirelay.tasks.sequences.examples import (
    UnusableError,
    get_first_value,
    has_json_records,
    iterate_json_records,
    normalize_record,
    read_text,
)

_PATH_KEYS = ("file_name", "file name", "filename", "path", "audio_filepath", "audio", "file")
_TEXT_KEYS = ("transcription", "transcript", "sentence", "text")
_MAX_PREAMBLE_LINE_COUNT = 16  # Spreadsheets put titles or `sep=;` above the header.
_EXCESS_KEY = "\0"  # Of the cells that have no column.


def iterate_table_rows(path: Path) -> Iterator[tuple[int, Any]]:
    """Yield each row's line number, and its argument for `parse_row`."""
    if has_json_records(path, text := read_text(path)):
        yield from iterate_json_records(text)
        return
    try:
        for line_number, row in _iterate_delimited_rows(text):
            if any(cell.strip() for cell in row.values()):
                yield line_number, row
    except csv.Error as error:
        raise UnusableError(f"the rest of the table is not valid CSV: {error}") from error


def parse_row(row: Any) -> tuple[str, str]:
    """Return the recording's path and the transcript."""
    fields = normalize_record(row)
    if fields.get(_EXCESS_KEY):
        raise UnusableError("has more cells than the header; quote a transcript with delimiters")
    name, text = get_first_value(fields, *_PATH_KEYS), get_first_value(fields, *_TEXT_KEYS)
    if not (isinstance(name, str) and isinstance(text, str)):
        raise UnusableError("lacks file_name or transcription")
    return name.strip(), text


def _iterate_delimited_rows(text: str) -> Iterator[tuple[int, dict[str, str]]]:
    for index, line in enumerate(text.split("\n")[:_MAX_PREAMBLE_LINE_COUNT]):
        for delimiter in ",;\t|":
            header = [cell.strip(' "').strip().lower() for cell in line.split(delimiter)]
            if set(header) & set(_PATH_KEYS) and set(header) & set(_TEXT_KEYS):
                body = "\n" * (index + 1) + f"{text}\n".split("\n", index + 1)[-1]
                return _iterate_csv_rows(body, delimiter, header)
    if "|" in text.lstrip().partition("\n")[0]:
        return _iterate_ljspeech_rows(text)
    raise UnusableError("has neither a recording's name, nor columns file_name and transcription")


def _iterate_csv_rows(
    text: str, delimiter: str, header: list[str]
) -> Iterator[tuple[int, dict[str, str]]]:
    is_quoted = delimiter in ",;" or _has_valid_quoting(text, delimiter)
    rows = csv.reader(
        io.StringIO(text),
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if is_quoted else csv.QUOTE_NONE,
        skipinitialspace=True,
        strict=True,
    )
    for cells in rows:
        excess = {_EXCESS_KEY: "".join(cells[len(header) :]).strip()}
        yield rows.line_num, dict(zip(header, cells, strict=False)) | excess


def _has_valid_quoting(text: str, delimiter: str) -> bool:
    """Spreadsheets quote cells. Common Voice has unbalanced quotation marks, which merge rows."""
    rows = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        return not any(delimiter in cell and "\n" in cell for cells in rows for cell in cells)
    except csv.Error:
        return False


def _iterate_ljspeech_rows(text: str) -> Iterator[tuple[int, dict[str, str]]]:
    """A middle column has the speaker, or the transcript before its numbers were spelled out."""
    for line_number, line in enumerate(text.split("\n"), 1):
        name, _, remainder = line.partition("|")
        yield line_number, {"file_name": name, "text": remainder.rpartition("|")[2]}
