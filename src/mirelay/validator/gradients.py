"""The recent gradients of the secret loss, which gates and audits share."""

import asyncio
import math
from dataclasses import dataclass

from mirelay.validation.secret_gradient import (
    SecretGradient,
    compute_gradient_interval,
    compute_secret_gradient,
)
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker

# Ages, in intervals. A validator without audits refreshes later, and an overloaded one later still.
_GATE_INTERVAL_COUNT, _OVERLOAD_INTERVAL_COUNT = 2, 4
_MAX_INTERVAL_COUNT = 6  # A gate uses no older gradient.


@dataclass
class _Entry:
    secret_data_hash: str | None
    version: int  # The last one in its anchor.
    gradient: SecretGradient
    descendant_version: int  # Has `version` in its lineage, which spares a gate that walk.


class GradientCache:
    """Each method receives the worker of its caller, whose secret dataset the result is from."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._entries = list[_Entry]()  # The newest two, and the one of the audits, which lag.
        self._lock = asyncio.Lock()
        self._audited_version = -1  # The parent of the latest audited turn.
        self._audit_gradient: SecretGradient | None = None

    async def find_gradient(
        self, worker: Worker, version: int, interval_count: float = _MAX_INTERVAL_COUNT
    ) -> SecretGradient | None:
        """Return the newest gradient for a child of `version`, without waiting for one."""
        for entry in sorted(self._entries, key=lambda item: item.version)[::-1]:
            if entry.secret_data_hash != worker.secret_data_hash:
                continue
            max_count = interval_count * compute_gradient_interval(entry.version)
            if entry.version <= version < entry.version + max_count and (
                await self._is_ancestor(*sorted((entry.descendant_version, version)))
                or await self._is_ancestor(entry.version, version)
            ):
                entry.descendant_version = max(entry.descendant_version, version)
                return entry.gradient
        return None

    async def get_audit_gradient(self, worker: Worker, version: int) -> SecretGradient:
        """The chain waits for audits, so a gradient of any age is better than a refresh."""
        self._audited_version = version
        gradient = await self.find_gradient(worker, version, math.inf)
        self._audit_gradient = gradient or await self.refresh_gradient(worker, version)
        return self._audit_gradient

    async def refresh_gradient(
        self, worker: Worker, version: int, *, is_overloaded: bool = False
    ) -> SecretGradient:
        """Compute a gradient at `version`, unless a recent one exists."""
        async with self._lock:
            last_version = max((entry.version for entry in self._entries), default=0)
            interval_count = 1 if self._audited_version >= last_version else _GATE_INTERVAL_COUNT
            if is_overloaded:
                interval_count = _OVERLOAD_INTERVAL_COUNT
            if gradient := await self.find_gradient(worker, version, interval_count):
                return gradient
            (record,) = await self._reader.list_lineage(version, 1)
            anchor = (await self._reader.get_average(version)).weights.copy()

            def compute_entry() -> _Entry:
                gradient = compute_secret_gradient(
                    worker.runner,
                    anchor,
                    worker.secret_data,
                    worker.create_generator("gradient", record.weights_hash),
                    version,
                )
                return _Entry(worker.secret_data_hash, record.version, gradient, record.version)

            entry = await worker.run_function(compute_entry)
            lagging = [item for item in self._entries[:-1] if item.gradient is self._audit_gradient]
            self._entries = [*lagging, *self._entries[-1:], entry]
            return entry.gradient

    async def _is_ancestor(self, ancestor: int, version: int) -> bool:
        lineage = await self._reader.list_lineage(version, max(version - ancestor + 1, 1))
        return any(record.version == ancestor for record in lineage) or ancestor == version
