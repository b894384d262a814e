"""The recent gradients of the secret loss, which gates and audits share."""

import asyncio
import math
from dataclasses import dataclass

from mirelay.validation.secret_gradient import (
    SecretGradient,
    compute_gradient_interval,
    compute_secret_gradient,
    count_gradient_examples,
)
from mirelay.validator.versions import VersionReader
from mirelay.validator.worker import Worker

# Ages, in intervals. A validator without audits refreshes later, and an overloaded one later still.
_GATE_INTERVAL_COUNT, _OVERLOAD_INTERVAL_COUNT = 2, 4
_MAX_INTERVAL_COUNT = 6  # A gate uses no older gradient.
_LINEAGE_PAGE_SIZE = 64
_MAX_FIRST_EXAMPLE_COUNT = 4096  # Audits wait for the first gradient. A complete one follows.


@dataclass
class _Entry:
    secret_data_hash: str | None
    version: int  # The last one in its anchor.
    gradient: SecretGradient
    descendant_version: int  # Has `version` in its lineage, which spares a gate that walk.
    is_complete: bool  # Whether it has all examples, and an average as its anchor.


class GradientCache:
    """Each method receives the worker of its caller, whose secret dataset the result is from."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._entries = list[_Entry]()  # The newest two, and the one of the audits, which lag.
        self._lock = asyncio.Lock()
        self._audited_version = -1  # The parent of the latest audited turn.
        self._audit_entry: _Entry | None = None

    async def find_gradient(self, worker: Worker, version: int) -> SecretGradient | None:
        """Return the newest gradient for the gate of a child of `version`, without waiting."""
        entry = await self._find_entry(worker, version, _MAX_INTERVAL_COUNT)
        return entry.gradient if entry else None

    async def get_audit_gradient(self, worker: Worker, version: int) -> SecretGradient:
        """The chain waits for audits, so a gradient of any age is better than a refresh."""
        self._audited_version = version
        if (entry := await self._find_entry(worker, version)) is None:
            async with self._lock:
                entry = await self._find_entry(worker, version)
                entry = entry or await self._compute_entry(worker, version)
        self._audit_entry = entry
        return entry.gradient

    async def refresh_gradient(
        self, worker: Worker, version: int, *, is_overloaded: bool = False
    ) -> None:
        """Compute a gradient at `version`, unless a recent one exists."""
        async with self._lock:
            last_version = max((entry.version for entry in self._entries), default=0)
            interval_count = 1 if self._audited_version >= last_version else _GATE_INTERVAL_COUNT
            if is_overloaded:
                interval_count = _OVERLOAD_INTERVAL_COUNT
            entry = await self._find_entry(worker, version, interval_count)
            if not (entry and entry.is_complete):
                await self._compute_entry(worker, version)

    async def _find_entry(
        self, worker: Worker, version: int, interval_count: float = math.inf
    ) -> _Entry | None:
        for entry in sorted(self._entries, key=lambda item: item.version)[::-1]:
            max_count = interval_count * compute_gradient_interval(entry.version)
            if (
                entry.secret_data_hash == worker.secret_data_hash
                and entry.version <= version < entry.version + max_count
                and (
                    await self._is_ancestor(*sorted((entry.descendant_version, version)))
                    or await self._is_ancestor(entry.version, version)
                )
            ):
                entry.descendant_version = max(entry.descendant_version, version)
                return entry
        return None

    async def _compute_entry(self, worker: Worker, version: int) -> _Entry:
        previous = await self._find_entry(worker, version)
        average_version = await self._reader.select_average_version(version)
        anchor_version = version if average_version is None else average_version
        (record,) = await self._reader.list_lineage(anchor_version, 1)
        if previous and (
            average_version is None or (previous.is_complete and previous.version >= record.version)
        ):
            return previous
        if average_version is None:
            _, anchor = await self._reader.get_weights(version, record.weights_hash)
        else:
            anchor = (await self._reader.get_average(average_version)).weights.copy()

        def compute_entry() -> _Entry:
            full_count = count_gradient_examples(worker.secret_data, version)
            count = full_count if previous else min(full_count, _MAX_FIRST_EXAMPLE_COUNT)
            generator = worker.create_generator("gradient", record.weights_hash)
            gradient = compute_secret_gradient(
                worker.runner, anchor, worker.secret_data, generator, version, example_count=count
            )
            is_complete = count == full_count and average_version is not None
            return _Entry(
                worker.secret_data_hash, record.version, gradient, record.version, is_complete
            )

        entry = await worker.run_function(compute_entry)
        lagging = [item for item in self._entries[:-1] if item is self._audit_entry]
        self._entries = [*lagging, *self._entries[-1:], entry]
        return entry

    async def _is_ancestor(self, ancestor: int, version: int) -> bool:
        """After a revert, the walk ends at the restore, however old `ancestor` is."""
        while version > ancestor:
            count = min(version - ancestor + 1, _LINEAGE_PAGE_SIZE)
            lineage = await self._reader.list_lineage(version, count)
            if lineage[0].version <= ancestor or len(lineage) < count:
                return any(record.version == ancestor for record in lineage)
            version = lineage[0].version
        return version == ancestor
