"""The part of `NetworkStatus` that an outdated client needs. It ignores all other fields."""

import msgspec


class _Parameters(msgspec.Struct):
    min_client_version: int


class _Turn(msgspec.Struct):
    account_id: str
    state: str


class LenientStatus(msgspec.Struct):
    parameters: _Parameters
    open_turns: tuple[_Turn, ...]
