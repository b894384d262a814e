"""Reads the text of an excluded file in any format and encoding, since its copies can be usable."""

import codecs
import json
import re
from pathlib import Path

from mirelay.tasks.text.edited_copies import (
    HEAD_BYTES,
    compute_fingerprints,
    find_wide_encoding,
    mark_code_pages,
)
from mirelay.tasks.text.files import MAX_TEXT_BYTES

MAX_OTHER_FORMAT_BYTES = 16 << 20
_CONTROL_CHARACTER = re.compile(rb"[\0-\x06\x0e-\x19]")
_JSON_START = re.compile(rb'\s*(\[\s*)?\{\s*"')
_JSON_ESCAPES = re.compile(rb"(?:\\u[\da-fA-F]{4}|\\[\\bfnrt])++")


def has_inner_suffix(name: str, suffixes: tuple[str, ...]) -> bool:
    """Return whether `name` has one of `suffixes` anywhere, as `a.txt.bak` and `a.txt~` do."""
    return not set(re.findall(r"\.[a-z\d]+", name.lower())).isdisjoint(suffixes)


def read_excluded_text(path: Path, suffixes: tuple[str, ...]) -> bytes:
    """Return the text in UTF-8 or in its code page. It is empty for a binary format."""
    max_bytes = MAX_TEXT_BYTES if has_inner_suffix(path.name, suffixes) else MAX_OTHER_FORMAT_BYTES
    with path.open("rb") as file:
        encoding = find_wide_encoding(head := file.read(HEAD_BYTES))
        if path.suffix.lower() not in suffixes and _CONTROL_CHARACTER.search(
            head.decode(encoding, "ignore").encode() if encoding else head
        ):
            return b""
        content = head + file.read(max_bytes - len(head))
    if encoding:
        content = content.decode(encoding, "ignore").encode()
    return content.removeprefix(codecs.BOM_UTF8)


def compute_file_fingerprints(content: bytes, is_json: bool = False) -> bytes:
    """`content` is from `read_excluded_text`. JSON need not be valid."""
    texts = {content}
    if is_json or _JSON_START.match(content):
        texts.add(_JSON_ESCAPES.sub(_decode_escapes, content))
    return b"".join(compute_fingerprints([text]) for text in texts) + mark_code_pages(content)


def _decode_escapes(match: re.Match[bytes]) -> bytes:
    return str(json.loads(b'"' + match[0] + b'"')).encode(errors="ignore")
