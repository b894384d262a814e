"""Refuses a transcript that may have more than its recording's spoken words."""

import re
import unicodedata
from pathlib import Path

from mirelay.tasks.sequences.examples import UnusableError

_PUNCTUATION = "„\u201a「」『』《》〈〉°+\xb4`"  # Unicode lists these as brackets or symbols.
_MARKUP_CATEGORIES = ("Ps", "Pe", "Pc", "Sm", "Sk", "So", "Cc")
_NUMBER = r"\d+(?:[.,]\d+)?m?s?"
_ANNOTATIONS = {
    "a timestamp, number, score or several columns": re.compile(
        rf"\b0?0:\d\d|\d:\d\d[:.,]\d|\d\.\d+m?s?[\s,;\u2013-]+\d+\.\d|\S *\t\s*\S"
        rf"|^\W*(?:\d+:\d\d|0[.,]\d|0\s*[,;\u2013-]\s*\d|{_NUMBER}\s+{_NUMBER}\s+[^\W\d]|\d+,\d+,[^\d\s]"
        r"|\d+m?s\s*-)|^\W*0 ?s(?:ec)?\b|\A[A-Z\d]*\d{4}[A-Z][A-Z\d]* |\" ?: ?\""
        r"|\dm\d+s|\d[;.]\d\d[;.]\d\d\b|\A\d+\. |[.?!] (?:\w+ )?0\.\d+\s*\Z",
        re.MULTILINE,
    ),
    # One word, or up to three that have no lowercase initial.
    "a speaker's name or another label": re.compile(
        r"^\W*\w[\w.'-]*(?: [^\Wa-z\u0430-\u044f][\w.'-]*){0,2} ?(?::(?![\d/])|\uff1a)"
        r"|(?i:\bspeaker \d)|\b[A-Z]\w*: |^[QA]\. |^[A-Z]{2,} - |\bSIL\b"
        r"|(?i:transcribed|subtitles|captions) by"
        r"|Detected language|^S\d+ |^[A-Z]\w+ \u2014 |(?:\b[a-z]+[1-5] ){3}",
        re.MULTILINE,
    ),
    "markup or a placeholder": re.compile(
        r"[*#\\]|\+\+|\Ab['\"]|/\w+/|\xe2\u20ac|\A'.*', '"
        r"|[a-z\u0430-\u044f](?<!\band)(?<!\bkm)[+/][a-z\u0430-\u044f]"
        r"|(?<!\w)[%@][^\W\d]|&\w+;|://|\A\W*(?:n/a|nan|null|todo|silence)?\W*\Z"
        r"|\b(?:inaudible|unintelligible|crosstalk|xxx)\b",
        re.IGNORECASE,
    ),
}
_WRAPPED_LINE = re.compile(r"(?<=[^.?!\s])\s*\n\s*(?=[a-z\xdf-\xff\u0430-\u044f])|,\s*\n\s*")
_SENTENCE_END = re.compile(r"[.?!\u2026\u0964\u061f\u3002\uff01\uff1f]\W*$")
# Fast speech has about 25 letters a second.
_MAX_LETTERS_PER_S, _MAX_EXCESS_LETTER_COUNT = 30, 20


def require_spoken_words(text: str, recording: Path, recording_s: float) -> None:
    """`text` has its original lines. Removing an annotation would be a guess about the rest."""
    for description, pattern in _ANNOTATIONS.items():
        if pattern.search(text):
            raise UnusableError(f"its transcript has {description}; keep only the spoken words")
    for character in sorted(set("".join(text.split())).difference(_PUNCTUATION)):
        if unicodedata.category(character) in _MARKUP_CATEGORIES:
            raise UnusableError(f"its transcript has {character!r}; keep only the spoken words")
    lines = [line for line in _WRAPPED_LINE.sub(" ", text).split("\n") if line.strip()]
    if len(lines) > 1 and not (
        all(map(_SENTENCE_END.search, lines)) and len(set(map(_get_script_name, lines))) == 1
    ):
        raise UnusableError("its transcript has a title or note line; keep only the spoken words")
    first_word, delimiter, rest = [*re.split(r"([,;](?=\S)|[,;]?\s)", text.strip()), "", ""][:3]
    if first_word == recording.name or (
        rest and first_word == recording.stem and re.search(r"\d|[,;]$", first_word + delimiter)
    ):
        raise UnusableError("its transcript starts with its file name; keep only the spoken words")
    if sum(map(str.isalpha, text)) > _MAX_LETTERS_PER_S * recording_s + _MAX_EXCESS_LETTER_COUNT:
        raise UnusableError("its transcript is too long to be spoken in its duration")


def _get_script_name(line: str) -> str:
    """Japanese mixes three scripts, which all follow U+3000."""
    letter = next(filter(str.isalpha, line), "a")
    return "CJK" if letter > "\u3000" else unicodedata.name(letter, "").partition(" ")[0]
