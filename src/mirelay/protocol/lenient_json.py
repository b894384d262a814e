"""Decodes replies and stored entries, in which another release may have put more fields.

The same types occur in signed messages and in configuration files, so they stay strict themselves.
"""

import functools
from collections.abc import Callable
from types import UnionType
from typing import Generic

import msgspec
from msgspec import inspect

from mirelay.protocol.types import T

_get_type_info: Callable[[object], inspect.Type] = functools.cache(inspect.type_info)


class LenientDecoder(Generic[T]):
    def __init__(self, value_type: type[T] | UnionType) -> None:
        self._decoder: msgspec.json.Decoder[T] = msgspec.json.Decoder(value_type)

    def decode(self, data: bytes | str) -> T:
        try:
            return self._decoder.decode(data)
        except msgspec.ValidationError:
            value = msgspec.json.decode(data)
        _remove_unknown_fields(value, _get_type_info(self._decoder.type))
        return self._decoder.decode(msgspec.json.encode(value))


def _remove_unknown_fields(value: object, value_type: inspect.Type) -> None:
    match value_type, value:
        case inspect.UnionType(types=types), _:
            for member_type in types:
                _remove_unknown_fields(value, member_type)
        case inspect.CollectionType(item_type=item_type), list(items):
            for item in items:
                _remove_unknown_fields(item, item_type)
        case inspect.DictType(value_type=item_type), dict(members):
            for item in members.values():
                _remove_unknown_fields(item, item_type)
        case inspect.StructType() as struct, dict(members):
            if members.get(struct.tag_field, struct.tag) != struct.tag:
                return
            field_types = {field.encode_name: field.type for field in struct.fields}
            for name in members.keys() - {struct.tag_field}:
                if name in field_types:
                    _remove_unknown_fields(members[name], field_types[name])
                else:
                    del members[name]
