"""Remembers which signature checks passed. A leader needs each result up to four times.

The checks are pure, so a result may also come from another process of the same replica.
"""

import functools
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVarTuple

import msgspec
from blake3 import blake3

MAX_DIGEST_COUNT = 32_768  # Five checks for each request that can await the ledger, and a margin.

_Arguments = TypeVarTuple("_Arguments")
_passed_digests: OrderedDict[bytes, None] = OrderedDict()
_lock = threading.Lock()
_recorded_digests: ContextVar[list[bytes] | None] = ContextVar("recorded_digests", default=None)


def cache_success(check: Callable[[*_Arguments], bool]) -> Callable[[*_Arguments], bool]:
    name = f"{check.__module__}.{check.__qualname__}"

    @functools.wraps(check)
    def run_check(*arguments: *_Arguments) -> bool:
        digest = blake3(msgspec.msgpack.encode((name, arguments))).digest()
        if digest not in _passed_digests:
            if not check(*arguments):
                return False
            add_passed_checks([digest])
        if (recorded := _recorded_digests.get()) is not None:
            recorded.append(digest)
        return True

    return run_check


def add_passed_checks(digests: Iterable[bytes]) -> None:
    with _lock:
        for digest in digests:
            _passed_digests[digest] = None
            if len(_passed_digests) > MAX_DIGEST_COUNT:
                _passed_digests.popitem(last=False)


@contextmanager
def record_passed_checks() -> Iterator[list[bytes]]:
    """Yield a list that receives the digest of each check that passes within the block."""
    digests: list[bytes] = []
    token = _recorded_digests.set(digests)
    try:
        yield digests
    finally:
        _recorded_digests.reset(token)
