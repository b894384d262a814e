"""The limits on rate and concurrency. docs/limits.md lists them."""

import time
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager

from mirelay.protocol.errors import ErrorCode, RequestError

# Beyond this, the least recently charged key gets a full bucket.
MAX_KEY_COUNT = 65_536
# An address has a second key for connections that claim to be turn traffic, which is unverified.
TURN_KEY_SUFFIX = " (turn traffic)"


class RateLimit:
    """One token bucket for each key."""

    def __init__(
        self, unit: str, burst: float, rate_per_s: float, code: ErrorCode = ErrorCode.RATE_LIMITED
    ) -> None:
        self._unit = unit
        self._code = code
        self._burst = burst
        self._rate_per_s = rate_per_s
        self._full_times: OrderedDict[str, float] = OrderedDict()  # When each bucket is full again.

    def check_quota(self, key: str) -> None:
        """Raise `code` if the bucket of `key` is empty."""
        now = time.monotonic()
        delay_s = self._full_times.get(key, now) - now - self._burst / self._rate_per_s
        if delay_s >= 0:
            raise RequestError(
                self._code,
                f"{key} exceeded the limit of {self._burst:g} {self._unit} plus "
                f"{60 * self._rate_per_s:g} a minute. Retry in {delay_s:.1f} s.",
            )

    def charge_quota(self, key: str, cost: float) -> None:
        """Take tokens, even into debt, since a cost may be known only after the work."""
        now = time.monotonic()
        self._full_times[key] = max(self._full_times.pop(key, now), now) + cost / self._rate_per_s
        while len(self._full_times) > MAX_KEY_COUNT or next(iter(self._full_times.values())) < now:
            self._full_times.popitem(last=False)  # A full bucket equals an absent one.


class ConcurrencyLimit:
    """Bounds the operations in progress, for each key and in total."""

    def __init__(self, unit: str, per_key: int, total: int, per_account: int | None = None) -> None:
        """`per_account` limits a connection with priority, if `per_key` is for an address."""
        self._max_account_count = per_account or per_key
        self._unit = unit
        self._max_key_count = per_key
        self._max_total_count = total
        self._counts: dict[str, int] = {}
        self._total_count = self._priority_count = 0
        self._shares_total = per_account is None

    def count_operations(self, key: str | None = None) -> int:
        return self._total_count if key is None else self._counts.get(key, 0)

    @contextmanager
    def acquire(self, key: str, *, has_priority: bool = False) -> Iterator[None]:
        """Raise `rate_limited` at the key's limit, and `overloaded` at the total.

        A client's retries can reach its key's limit on an idle replica, and `overloaded` would
        suspend its hedging and failover.

        `has_priority` waives the total, but not the key's limit.
        """
        count = self._counts.get(key, 0)
        # Half, so that both keys of one address stay below the total.
        max_count = self._max_key_count / (2 if key.endswith(TURN_KEY_SUFFIX) else 1)
        if count >= (self._max_account_count if key.startswith("Account ") else max_count):
            raise RequestError(
                ErrorCode.RATE_LIMITED, f"{key} has {count} {self._unit} in progress."
            )
        # An address can have accounts, so their operations must not displace other addresses.
        total_count = self._total_count - (0 if self._shares_total else self._priority_count)
        if total_count >= self._max_total_count and not has_priority:
            raise RequestError(
                ErrorCode.OVERLOADED,
                f"This replica has {self._total_count} {self._unit} in progress.",
            )
        self._counts[key] = count + 1
        self._total_count += 1
        self._priority_count += has_priority
        try:
            yield
        finally:
            self._total_count -= 1
            self._priority_count -= has_priority
            if remaining_count := self._counts.pop(key) - 1:
                self._counts[key] = remaining_count


class Quotas:
    """One address may be a NAT for thousands of clients, so it may use half of each total."""

    def __init__(self) -> None:
        self.invalid_requests = RateLimit("invalid requests", burst=256, rate_per_s=16)
        self.ledger_writes = RateLimit("KiB of ledger writes", burst=64, rate_per_s=1 / 60)
        self.rebuild_time = RateLimit("seconds of rebuilds", burst=60, rate_per_s=0.25)
        self.probe_bytes = RateLimit("MiB of upload probes", burst=32, rate_per_s=0.1)
        self.total_probe_bytes = RateLimit(
            "MiB of upload probes", burst=128, rate_per_s=4, code=ErrorCode.OVERLOADED
        )
        self.probes = ConcurrencyLimit("upload probes", per_key=4, total=16)
        self.rebuilds = ConcurrencyLimit("rebuilds", per_key=32, total=64, per_account=4)
        self.long_polls = ConcurrencyLimit("long polls", per_key=512, total=1024, per_account=16)
        self.downloads = ConcurrencyLimit("downloads", per_key=128, total=256, per_account=16)
        self.presence_polls = ConcurrencyLimit("presence polls", per_key=4, total=256)
        self.channels = ConcurrencyLimit("channels", per_key=4, total=512)
        self.upload_chunks = ConcurrencyLimit("upload chunks", per_key=8, total=64)
        self.large_requests = ConcurrencyLimit("large requests", per_key=4, total=32)
        self.redemptions = ConcurrencyLimit("redemptions", per_key=1, total=4096)
        self.join_requests = ConcurrencyLimit("registrations and tickets", per_key=4, total=256)
        self.forwarded_reads = ConcurrencyLimit("forwarded reads", per_key=8, total=32)
        self.forwarded_requests = ConcurrencyLimit("forwarded requests", per_key=8, total=64)
