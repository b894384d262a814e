import asyncio
import contextlib
import types

import pytest

from mirelay.protocol.errors import RequestError
from mirelay.replica.serving import quotas
from mirelay.replica.serving.connections import get_source
from mirelay.replica.serving.fair_queue import FairQueue
from mirelay.replica.serving.quotas import ConcurrencyLimit, RateLimit


@pytest.fixture
def clock(monkeypatch):
    clock = types.SimpleNamespace(time_s=0.0, monotonic=lambda: clock.time_s)
    monkeypatch.setattr(quotas, "time", clock)
    return clock


def count_admissions(limit, key):
    for count in range(100):
        try:
            limit.check_quota(key)
        except RequestError:
            return count
        limit.charge_quota(key, 1)
    raise AssertionError("The limit never refused.")


def test_rate_limit_allows_a_burst_and_refills_up_to_it(clock):
    limit = RateLimit("requests", burst=4, rate_per_s=2)
    assert [count_admissions(limit, key) for key in "aab"] == [4, 0, 4]
    clock.time_s += 1
    assert count_admissions(limit, "a") == 2
    clock.time_s += 1000
    assert count_admissions(limit, "a") == 4


def test_debt_is_repaid_before_the_next_admission(clock):
    limit = RateLimit("seconds", burst=4, rate_per_s=2)
    limit.charge_quota("a", 10)
    with pytest.raises(RequestError, match=r"a exceeded .* 4 seconds .* 3\.0 s\. \[rate_limited\]"):
        limit.check_quota("a")
    clock.time_s += 3.5
    assert count_admissions(limit, "a") == 1


def test_rate_limit_forgets_the_oldest_key(clock, monkeypatch):
    monkeypatch.setattr(quotas, "MAX_KEY_COUNT", 2)
    limit = RateLimit("requests", burst=1, rate_per_s=1)
    assert [count_admissions(limit, key) for key in "abcca"] == [1, 1, 1, 0, 1]


def test_rate_limit_keeps_no_full_bucket(clock):
    limit = RateLimit("requests", burst=1, rate_per_s=1)
    for index in range(100):
        clock.time_s += 0.6
        limit.charge_quota(f"key-{index}", 1)
    assert list(limit._full_times) == ["key-98", "key-99"]


def test_priority_waives_only_the_total_of_a_concurrency_limit():
    limit = ConcurrencyLimit("polls", per_key=1, total=2)
    for _ in range(2):
        with limit.acquire("a"), limit.acquire("b"), limit.acquire("c", has_priority=True):
            with pytest.raises(RequestError, match=r"has 3 .*overloaded"), limit.acquire("d"):
                pass
            with (
                pytest.raises(RequestError, match=r"c has 1 polls .*rate_limited"),
                limit.acquire("c", has_priority=True),
            ):
                pass


async def test_fair_queue_alternates_between_keys_and_yields_after_each_batch():
    queue, keys = FairQueue(16, 1.0), []
    for key in ["flood"] * 100 + ["holder"]:
        queue.enqueue(key, lambda key=key: keys.append(key))
    while (count := len(keys)) < 101:
        await asyncio.sleep(0)
        assert len(keys) - count <= 16
    assert keys.index("holder") == 1


def test_addresses_of_one_ipv6_subscriber_are_one_source():
    hosts = ["2001:db8::1", "2001:db8::2%eth0", "2001:db8:0:1::1", "192.0.2.1", "192.0.2.2"]
    assert len(set(map(get_source, hosts))) == 4


@pytest.mark.parametrize(
    "limit_name",
    [name for name, limit in vars(quotas.Quotas()).items() if isinstance(limit, ConcurrencyLimit)],
)
def test_no_limit_reports_a_single_key_as_overload(limit_name):
    limit = getattr(quotas.Quotas(), limit_name)
    with contextlib.ExitStack() as stack, pytest.raises(RequestError, match="rate_limited"):
        while True:
            stack.enter_context(limit.acquire("key"))


@pytest.mark.parametrize("name", ["downloads", "long_polls", "rebuilds"])
def test_one_address_with_many_accounts_leaves_room_for_another(name):
    limit = getattr(quotas.Quotas(), name)
    keys = ["Address a", "Address a (turn traffic)", *(f"Account {index}" for index in range(20))]
    with contextlib.ExitStack() as stack:
        for key in keys:
            with pytest.raises(RequestError, match="rate_limited"):
                while True:
                    stack.enter_context(limit.acquire(key, has_priority="Account" in key))
        assert limit.count_operations("Account 0") <= 16
        stack.enter_context(limit.acquire("Address b"))
