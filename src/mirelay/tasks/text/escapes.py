"""Decodes the escape sequences that hide a credential or a number from a pattern."""

import html
import re
import unicodedata
import urllib.parse

# Markdown's backslash before punctuation, the soft hyphen, and zero-width and direction marks.
_INVISIBLE = re.compile(r"\\(?=[^\w\s]|_)|[\u00ad\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufeff\0]")
_ESCAPED_WHITESPACE = re.compile(r"\\[nrt]")
_ENTITY = re.compile(r"&#?\w{1,8};")  # `html.unescape` alone also decodes `&para` in a URL.


def decode_escapes(text: str) -> str:
    """Decode the escapes of URLs, HTML, Markdown and JSON, and normalize to NFKC."""
    text = _ENTITY.sub(lambda match: html.unescape(match[0]), urllib.parse.unquote(text))
    text = _INVISIBLE.sub("", _ESCAPED_WHITESPACE.sub("\n", text))
    return unicodedata.normalize("NFKC", text)
