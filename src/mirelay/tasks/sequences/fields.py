"""Decides whether a reader may ignore a field of a record (journal/fail-closed-readers.md)."""

import functools
import json
import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any

from mirelay.tasks.sequences.examples import UnusableError

# The name of a harmless field ends with one of these words.
_METADATA_WORD = re.compile(
    r"ids?|u?uid|guid|key|idx|index|no|num|number|row|line|hash|sha\d*|md5|checksum"
    r"|source|origin|dataset|corpus|subset|split|dump|version|ur[il]|link|licen[cs]e"
    r"|time|timestamp|ts|date|datetime|created|updated|modified|published|year|timezone"
    r"|language|lang|locale|country|region|category|topic|subject|domain|task|tag|title|difficulty"
    r"|author|annotator|model|generator|provider|len|length|size|tokens|usage|latency"
    r"|temperature|seed|turns?|added|intent"
)
_METADATA_NAME = re.compile(
    r"file_?(path|name|size)|source_file|(dataset|source|model|task|author)_(name|type)|created_(by|utc)"
    r"|language_score|top_p|(latency|timestamp)_ms|unnamed_0|index_level_0|(page|repo)_url"
    r"|lang(uage)?_code|annotation_type|(token|word|char|character|message|turn|sentence|view)_count"
    r"|(created|updated|modified|published|added|collected|recorded|generated|exported)_at"
    r"|(started|ended|sent)_at|bit_depth|original_path"
)
_LIST_WORDS = frozenset(("tags", "keywords", "topics", "categories", "sources", "languages"))
_CONTAINER_WORDS = frozenset(("metadata", "meta"))
# These name a missing input or a verdict, also inside `metadata`.
_CRITICAL_WORD = re.compile(
    r"(image|img|photo|screenshot|figure|video|audio|media|attachment|table|db|context|passage|tool"
    r"|function|choice|correct|incorrect|chosen|rejected|reward|rating|feedback|(down)?vote)s?"
    r"|documents|files|retrieved|chart|scan|snippet|retracted|system|truncated|score|valid|deleted|flagged|offset"
)
# A harmless name's other words match this or `_METADATA_WORD`. `xray_id` can name an input.
_MODIFIER_WORD = re.compile(
    r"prompt|question|answer|instruction|query|response|completion|input|output|text|sentence|word"
    r"|conv(ersation)?|dialog(ue)?|chat|thread|message|msg|tree|session|request|trace|run|batch"
    r"|example|sample|record|item|entry|problem|doc(ument)?|article|post|book|chapter|ticket|group"
    r"|user|customer|client|agent|worker|project|app|data|publication|creation|create|update|last"
    r"|raw|orig(inal)?|full|total|max|n|sub|main|primary|custom|unique|external|global|detected"
    r"|qa|pair|src"
)
# In a recording's `metadata`, these can also refer to a part of it, or to another one.
_REFERENCE_WORD = re.compile(
    rf"{_CRITICAL_WORD.pattern}|(pdf|file|option|parent|previous|reply|target|label|best|mask|loss"
    r"|train|channel|track|cut|stream|part|start|begin|end|stop|from|to)s?"
)
_CRITICAL_VALUE = re.compile(
    r"\.(?:jpe?g|png|gif|webp|bmp|tiff?|heic|svg)(?:\?|$)|^data:"
    r"|^\W?\d+[.:][\d.:]+s? ?(?:[,\u2013-]|-->|to) ?\d+[.:][\d.:]+s?\W?$"
    r"|^(?:negative.?example|rejected|invalid(?:ated)?|incorrect|deleted|thumbs.?down|do.?not.?train)$",
    re.IGNORECASE,
)
_MEDIA_NAME = re.compile(r"\.(?:wav|mp3|flac|m4a|ogg|mp4|mov|webm)$", re.IGNORECASE)
_WORD = re.compile(r"[A-Z]+(?![a-z])\d*|[^\W_][^\W_A-Z]*")
_PROSE = re.compile(r"\S+(?:\s+\S+){2,}[.?!]$|\S+(?:\s+\S+){5}|[\u3002\uff01\uff1f]")
_LONG_PROSE = re.compile(r"\s*(?:\S+\s+){15}\S|.{30,}[\u3002\uff01\uff1f]")
_ENDINGS = ("stop", "end_turn")
_EMPTY_TEXTS = ("", "[]", "{}", "null")
_TRUE = re.compile(r"true|\+?1([.,]0*)?")
_FALSE = re.compile(r"false|[+-]?(0+[.,]?0*|\.0+)(e[+-]?\d+)?")
# The fields of other trainers, with the value under which a reply is trained.
_TRAINED_VALUES = {
    **dict.fromkeys(
        ("weight", "train", "training", "loss", "loss_scale", "label", "kto_tag"), True
    ),
    **dict.fromkeys(("masked", "mask"), False),
}


def is_empty(value: Any) -> bool:
    return value.strip() in _EMPTY_TEXTS if isinstance(value, str) else value in (None, [], {})


def find_mask(fields: Mapping[str, Any]) -> str | None:
    """Return the name of a field that exempts its message or record from training."""
    mask_name = None
    for name, is_trained in _TRAINED_VALUES.items():
        if not is_empty(fields.get(name)):
            text = str(fields[name]).strip().lower()
            if not (_TRUE.fullmatch(text) or _FALSE.fullmatch(text)):
                raise UnusableError(f"its field {name!r} is neither true nor false, nor 1 nor 0")
            if bool(_TRUE.fullmatch(text)) != is_trained:
                mask_name = name
    return mask_name


def require_known_fields(
    record: Mapping[str, Any], known_names: Collection[str], other_words: Collection[str] = ()
) -> None:
    """Require that each field is empty, metadata, for `find_mask`, or one of `known_names`.

    `record` has its original keys. `other_words` extend `_METADATA_WORD`.
    """
    seen_names = set()
    for key, value in record.items():
        if is_empty(value):
            continue
        if (name := key.strip().lower()) in seen_names:
            raise UnusableError(f"has the field {name[:40]!r} twice")
        seen_names.add(name)
        if not (
            name in known_names or name in _TRAINED_VALUES or _is_metadata(key, value, other_words)
        ):
            raise UnusableError(
                f"has the field {name[:40]!r}, which may change its meaning; if it does not, "
                "remove it, or rename it to end with '_metadata'"
            )


@functools.lru_cache(maxsize=1024)
def split_field_name(key: str) -> tuple[str, ...]:
    return tuple(word.lower() for word in _WORD.findall(key))


def _is_metadata(key: str, value: Any, other_words: Collection[str]) -> bool:
    *modifiers, word = words = split_field_name(key) or ("index",)  # As pandas writes it.
    if word in _CONTAINER_WORDS:
        word_pattern = _REFERENCE_WORD if other_words else _CRITICAL_WORD
        return not _has_critical_field(value, word_pattern, allows_prose=bool(modifiers))
    is_named = bool(_METADATA_NAME.fullmatch("_".join(words)))
    if not is_named and not all(
        item in other_words or _MODIFIER_WORD.fullmatch(item) or _METADATA_WORD.fullmatch(item)
        for item in modifiers
    ):
        return False
    if word in ("url", "uri", "link") and not all(map(_METADATA_WORD.fullmatch, modifiers)):
        return is_named
    if isinstance(value, Mapping):
        return word == "usage" or (
            word in ("source", "author", "model")
            and all(
                name == "name" or (isinstance(item, str) and _is_metadata(name, item, other_words))
                for name, item in value.items()
            )
        )
    if word == "task" and " " in str(value).strip():  # It can be the instruction.
        return False
    is_listed = is_named or bool(_METADATA_WORD.fullmatch(word)) or word in other_words
    # A field such as `source` can also hold the text to translate or summarize.
    return (word in _LIST_WORDS or (is_listed and not isinstance(value, list))) and all(
        isinstance(item, str)
        and (word in ("title", "topic") or not _PROSE.search(item[:200]))
        and not _CRITICAL_VALUE.search(item)
        and ("audio" in other_words or not _MEDIA_NAME.search(item))
        for item in (value if isinstance(value, list) else [value])
    )


def _has_critical_field(metadata: Any, word_pattern: re.Pattern[str], allows_prose: bool) -> bool:
    """Prose can be an input under any name, unless the user has renamed it to be metadata."""
    pending = [metadata]
    while pending:
        if isinstance(value := pending.pop(), str) and value.startswith("{"):
            with suppress(ValueError, RecursionError):
                value = json.loads(value)
        if isinstance(value, list):
            pending += value
        elif isinstance(value, Mapping):
            fields = {key: item for key, item in value.items() if not is_empty(item)}
            words = (word for key in fields for word in split_field_name(key))
            is_cut = any(
                fields.get(f"{x}_reason", "stop") not in _ENDINGS for x in ("finish", "stop")
            )
            if is_cut or any(map(word_pattern.fullmatch, words)) or find_mask(fields):
                return True
            pending += (
                item for key, item in fields.items() if key not in (*_TRAINED_VALUES, "title")
            )
        elif isinstance(value, bool) and value is not metadata:  # Such as `tests_passed`.
            return True
        if isinstance(value, str) and not allows_prose and _LONG_PROSE.match(value):
            return True
    return False
