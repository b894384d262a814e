"""The recent gradients of the secret loss, which gates and audits share."""

import asyncio
from collections import deque
from dataclasses import dataclass

from mirelay.validation.secret_gradient import (
    SecretGradient,
    compute_gradient_interval,
    compute_secret_gradient,
)
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker

_MAX_GRADIENT_COUNT = 2  # Audits lag behind the gate.
_MAX_INTERVAL_COUNT = 3  # The age at which a gradient is no longer used.
_GATE_INTERVAL_COUNT = 2  # The age at which a validator without audits refreshes it.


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
        self._entries = deque[_Entry](maxlen=_MAX_GRADIENT_COUNT)
        self._lock = asyncio.Lock()
        self._audited_version = -1  # The parent of the latest audited turn.

    async def find_gradient(
        self, worker: Worker, version: int, interval_count: int = _MAX_INTERVAL_COUNT
    ) -> SecretGradient | None:
        """Return the newest gradient for a child of `version`, without waiting for one."""
        for entry in sorted(self._entries, key=lambda item: item.version)[::-1]:
            if entry.secret_data_hash != worker.secret_data_hash:
                continue
            max_count = interval_count * compute_gradient_interval(entry.version)
            if entry.version <= version < entry.version + max_count:
                for ancestor in entry.descendant_version, entry.version:
                    if await self._is_ancestor(ancestor, version):
                        entry.descendant_version = max(entry.descendant_version, version)
                        return entry.gradient
        return None

    async def get_audit_gradient(self, worker: Worker, version: int) -> SecretGradient:
        self._audited_version = version
        gradient = await self.find_gradient(worker, version)
        return gradient or await self.refresh_gradient(worker, version)

    async def refresh_gradient(self, worker: Worker, version: int) -> SecretGradient:
        """Compute a gradient at `version`, unless a recent one exists."""
        async with self._lock:
            last_version = max((entry.version for entry in self._entries), default=0)
            interval_count = 1 if self._audited_version >= last_version else _GATE_INTERVAL_COUNT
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

            self._entries.append(entry := await worker.run_function(compute_entry))
            return entry.gradient

    async def _is_ancestor(self, ancestor: int, version: int) -> bool:
        lineage = await self._reader.list_lineage(version, max(version - ancestor + 1, 1))
        return any(record.version == ancestor for record in lineage) or ancestor == version
