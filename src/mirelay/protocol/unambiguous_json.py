"""Refuses JSON that two conforming parsers may read differently (RFC 7493, section 2).

msgspec already refuses invalid UTF-8, lone surrogates, NaN, unknown keys and a float in an integer
field. It has no hook for duplicate keys, and keeps the last value.
"""

import json

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import MAX_INTEGER


def _require_unique_keys(pairs: list[tuple[str, object]]) -> None:
    keys = set()
    for key, _ in pairs:
        if key in keys:
            raise ValueError(f"an object has the duplicate key {key[:100]!r}")
        keys.add(key)


def _require_exact_integer(text: str) -> None:
    if abs(int(text)) > MAX_INTEGER:
        raise ValueError(f"the magnitude of the integer {text[:100]} exceeds {MAX_INTEGER}")


_DECODER = json.JSONDecoder(
    object_pairs_hook=_require_unique_keys, parse_int=_require_exact_integer
)
_KEY_DECODER = json.JSONDecoder(object_pairs_hook=_require_unique_keys)


def require_unambiguous_json(data: bytes | str, *, allows_large_integers: bool = False) -> None:
    """Raise `malformed_request` for a duplicate key, or an integer that a double would round."""
    decoder = _KEY_DECODER if allows_large_integers else _DECODER
    try:
        decoder.decode(data if isinstance(data, str) else data.decode())
    except (ValueError, RecursionError) as error:
        raise RequestError(ErrorCode.MALFORMED_REQUEST, f"Invalid message: {error}") from error
