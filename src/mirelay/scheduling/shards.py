"""The slices of one gate, which validators divide among themselves.

Every participant runs the same gate with the same seed, so they all need the same slices in the
same order. Each can compute any slice itself, so losing this state only costs time.
"""

from mirelay.protocol.api import ShardExchange, ShardReply

# Above this size the pool keeps no further results, and each participant computes alone.
_MAX_POOL_BYTES = 64 * 1024 * 1024


class ShardPool:
    def __init__(self, seed: str) -> None:
        self.seed = seed
        self._results: dict[str, bytes] = {}
        self._claimed_keys: set[str] = set()
        self._size_bytes = 0

    def record_results(self, exchange: ShardExchange) -> None:
        for key, result in exchange.results.items():
            if key not in self._results and self._size_bytes + len(result) <= _MAX_POOL_BYTES:
                self._results[key] = result
                self._size_bytes += len(result)

    def is_waiting_for_others(self, needed_keys: tuple[str, ...]) -> bool:
        """Return whether results are missing, and other validators have claimed all of them."""
        missing_keys = set(needed_keys) - self._results.keys()
        return bool(missing_keys) and missing_keys <= self._claimed_keys

    def create_reply(self, needed_keys: tuple[str, ...]) -> ShardReply:
        """Return the known results, and claim one slice that nobody has started."""
        results = {key: self._results[key] for key in needed_keys if key in self._results}
        for key in needed_keys:
            if key not in results and key not in self._claimed_keys:
                self._claimed_keys.add(key)
                return ShardReply(results, key)
        return ShardReply(results)
