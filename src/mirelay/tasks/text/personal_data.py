"""Recognizes contact and payment details, without using the network (journal/personal-data.md)."""

import re
import unicodedata
from itertools import pairwise

import datafog_core

from mirelay.tasks.text.formats import TextFormat, get_format_scope, is_format_at_least
from mirelay.tasks.text.number_patterns import has_spelled_personal_data

PERSONAL_DATA = "an email address, or a phone, card or account number"
PARAGRAPH_SKIP_REASON = f"only the paragraphs that may contain {PERSONAL_DATA}"

_MAX_PARAGRAPH_LENGTH = 2000
_LINE = re.compile(r".{0,200}\n|.{1,200} |.{1,200}")  # A longer line counts as several.
_PERSONAL_TYPES = ("EMAIL", "PHONE", "CREDIT_CARD", "SSN")
_DICTATED_DIGIT = r"\b(?:oh|zero|one|two|three|four|five|six|seven|eight|nine)\b"
_DICTATED_NUMBER = re.compile(rf"{_DICTATED_DIGIT}(?:[ ,-]{{1,3}}{_DICTATED_DIGIT}){{7}}")

# The library recognizes a phone number only with a country code, or in the North American format.
# Nearly any 8 digits are a valid number in some country, so only their grouping can be tested.
_DIGIT_GROUPS = re.compile(r"(?<![\da-z])\d+(?:(?:[ ./-]|[ -]?\(|\)[ -]?)\d{2,})*")
_MIN_DIGIT_COUNT = 8
_YEAR, _DAY = r"(?:1\d|20)\d\d", r"[0-3]?\d"
_OTHER_NUMBER = re.compile(
    rf"(?<!\d[ ./-])(?<!\d)(?:{_YEAR}([./-]){_DAY}\1{_DAY}|{_DAY}([./-]){_DAY}\2{_YEAR}"
    rf"|{_YEAR}[-/]{_YEAR}|\d+\.\d+|\d{{1,3}}(?:\.\d{{1,3}}){{3}})(?![./-]?\d)"
)


def has_personal_data(text: str) -> bool:
    """Return whether `text` may contain `PERSONAL_DATA`."""
    checks_spellings = is_format_at_least(TextFormat.PROSE)
    is_found = _has_format5_data(text) or (checks_spellings and has_spelled_personal_data(text))
    get_format_scope().has_skipped_text |= is_found
    return is_found


def _has_format5_data(text: str) -> bool:
    text = unicodedata.normalize("NFKC", text).lower().replace("\n", " ")
    if any(item.entity_type in _PERSONAL_TYPES for item in datafog_core.scan(text)):
        return True
    text = re.sub("[\u2010-\u2013]", "-", text)
    return bool(_DICTATED_NUMBER.search(text)) or any(
        sum(map(str.isdigit, match[0])) >= _MIN_DIGIT_COUNT
        for match in _DIGIT_GROUPS.finditer(_OTHER_NUMBER.sub(";", text))
    )


def remove_personal_data(text: str) -> str:
    """Remove each paragraph that has any. A line break can separate the digits of one number."""
    return "".join(map(_filter_paragraph, re.split(r"(?<=\n\n)", text)))


def _filter_paragraph(paragraph: str) -> str:
    """A file without empty lines loses only each such line, with its two neighbors."""
    if not has_personal_data(paragraph):
        return paragraph
    if len(paragraph) <= _MAX_PARAGRAPH_LENGTH or not is_format_at_least(TextFormat.PROSE):
        return ""
    lines = _LINE.findall(paragraph)
    is_found = [False, *(has_personal_data("".join(item)) for item in pairwise(lines)), False]
    kept = "".join(line for index, line in enumerate(lines) if not any(is_found[index : index + 2]))
    return "" if has_personal_data(kept) else kept
