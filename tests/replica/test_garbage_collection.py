import asyncio
import gc
from types import SimpleNamespace

import pytest

from mirelay.replica import garbage_collection


async def test_interval_grows_with_the_duration_of_a_collection(monkeypatch):
    times_s, delays_s = iter([0, 0.001, 1, 1.6]), []
    collection_count = gc.get_stats()[-1]["collections"]

    async def record_delay(delay_s):
        delays_s.append(delay_s)
        if len(delays_s) == 2:
            raise asyncio.CancelledError

    monkeypatch.setattr(garbage_collection, "time", SimpleNamespace(thread_time=times_s.__next__))
    scripted_asyncio = SimpleNamespace(sleep=record_delay, to_thread=asyncio.to_thread)
    monkeypatch.setattr(garbage_collection, "asyncio", scripted_asyncio)
    with pytest.raises(asyncio.CancelledError):
        await garbage_collection.collect_garbage_periodically()
    assert delays_s == pytest.approx([15, 200])
    assert gc.get_stats()[-1]["collections"] >= collection_count + 2
