"""The recent gradients of the secret loss, which gates and audits share."""

import asyncio
from collections import deque
from typing import NamedTuple

from mirelay.validation.secret_gradient import (
    SecretGradient,
    compute_gradient_interval,
    compute_secret_gradient,
    count_anchor_versions,
)
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker

_MAX_GRADIENT_COUNT = 2  # Audits lag behind the gate.
_MAX_INTERVAL_COUNT = 3  # The age at which a gradient is no longer used.


class _Entry(NamedTuple):
    secret_data_hash: str | None
    version: int  # The last one in its anchor.
    gradient: SecretGradient


class GradientCache:
    """Each method receives the worker of its caller, whose secret dataset the result is from."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._entries = deque[_Entry](maxlen=_MAX_GRADIENT_COUNT)
        self._lock = asyncio.Lock()
        self._audit_interval_count = 1

    async def find_gradient(
        self, worker: Worker, version: int, interval_count: int = _MAX_INTERVAL_COUNT
    ) -> SecretGradient | None:
        """Return the newest gradient for a child of `version`, without waiting for one."""
        count = interval_count * compute_gradient_interval(worker.secret_data, version)
        for record in reversed(await self._reader.list_lineage(version, count)):
            for entry in self._entries:
                if entry[:2] == (worker.secret_data_hash, record.version):
                    return entry.gradient
        return None

    async def prepare_gates(self, worker: Worker, version: int, is_gating: bool) -> None:
        """Refresh the gates' gradient. Any validator may get the first gate."""
        # Frequent refreshes can fall behind, and audits must not add further ones then.
        self._audit_interval_count = 2 if is_gating else 1
        hashes = {entry.secret_data_hash for entry in self._entries}
        if is_gating or worker.secret_data_hash not in hashes:
            await self.refresh_gradient(worker, version)

    async def get_audit_gradient(self, worker: Worker, version: int) -> SecretGradient:
        gradient = await self.find_gradient(worker, version, self._audit_interval_count)
        return gradient or await self.refresh_gradient(worker, version)

    async def refresh_gradient(self, worker: Worker, version: int) -> SecretGradient:
        """Compute a gradient at `version`, unless one is less than an interval old."""
        async with self._lock:
            if gradient := await self.find_gradient(worker, version, 1):
                return gradient
            lineage = await self._reader.list_lineage(version, count_anchor_versions(version))
            anchor = await self._reader.average_versions(lineage)

            def compute_entry() -> _Entry:
                gradient = compute_secret_gradient(
                    worker.runner,
                    anchor,
                    worker.secret_data,
                    worker.create_generator("gradient", lineage[-1].weights_hash),
                    version,
                )
                return _Entry(worker.secret_data_hash, lineage[-1].version, gradient)

            self._entries.append(entry := await worker.run_function(compute_entry))
            return entry.gradient
