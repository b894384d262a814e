"""Finds the texts that a chat template tests for or rewrites in a message, without running it."""

import functools
import re
from collections.abc import Iterable

_FORMAT6_TAG = re.compile(
    r"""(?:split|with)\(\s*["'](</[\w|]+>)["']|["'](</[\w|]+>)["']\s+(?:not\s+)?in\b"""
)
_CODE = re.compile(r"\{[{%](.*?)[%}]\}", re.DOTALL)
_LITERAL = re.compile(r"""(["'])((?:(?!\1)[^\\]|\\.)*+)\1""", re.DOTALL)
_CONTEXT_LENGTH = 80
_CONTENT = r"""(?:content|prompt|system_message|system|text)(?:["']\])?"""
_FILTERS = r"(?:\s*[|.]\s*\w+(?:\([^()]*\))?)*"
_METHOD = (
    r"\s*[|.]\s*(?:r?split|r?partition|r?find|replace|count|\w+with|remove\w+)\(\s*(?:\([^()]*)?"
)
_CONTENT_ARGUMENT = re.compile(rf"{_CONTENT}\)?{_FILTERS}{_METHOD}$")
_CONTENT_SEARCH = re.compile(rf"\s*(?:not\s+)?in\s+\S*{_CONTENT}(?![\w.\[])")
# Before and after a marker, with any operand. An assigned one can be used through its variable.
_MARKER_PREFIX = re.compile(rf"(?:{_METHOD}|=\s*|\bin\s*[(\[].*)$")
_MARKER_SUFFIX = re.compile(r"\s*(?:not\s+)?in\b")
_MARKER = re.compile(r"\s*(?:<[^<>]+>|\[[^\[\]]+\]|/\w+)\s*")
_PART_KEYS = ("text", "type", "image", "image_url", "video", "audio")  # A list's item has them.


def find_template_marker(template: str, contents: Iterable[str], is_strict: bool) -> str | None:
    convert_case = str.lower if is_strict else str  # A template can apply `lower` first.
    text = convert_case("\0".join(contents))
    return next((x for x in _list_markers(template, is_strict) if convert_case(x) in text), None)


@functools.lru_cache(maxsize=2)
def _list_markers(template: str, is_strict: bool) -> list[str]:
    """Return texts such as `</think>` and `/no_think`. Format 6 found only closing tags."""
    markers = set(map("".join, _FORMAT6_TAG.findall(template)))
    for code in _CODE.findall(template) if is_strict else ():
        for match in _LITERAL.finditer(code):
            text = match[2].replace("\\n", "\n").replace("\\r", "\r").replace("\\t", "\t")
            before = code[max(match.start() - _CONTEXT_LENGTH, 0) : match.start()]
            after = code[match.end() : match.end() + _CONTEXT_LENGTH]
            is_tested = _MARKER_PREFIX.search(before) or _MARKER_SUFFIX.match(after)
            if (is_tested and _MARKER.fullmatch(text)) or (
                text not in ("", *_PART_KEYS)
                and (_CONTENT_ARGUMENT.search(before) or _CONTENT_SEARCH.match(after))
            ):
                markers.add(text)
    return sorted(markers)
