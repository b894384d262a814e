"""Replays each version once, for the head's weights and for the tests for copies."""

import asyncio
from collections import OrderedDict
from itertools import pairwise
from typing import NamedTuple

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger.balanced_history import select_balanced_turns
from mirelay.protocol.records import Turn, Version
from mirelay.validation import copies, undone
from mirelay.validation.calibration import Calibration
from mirelay.validation.findings import Finding
from mirelay.validator.findings import decode_refused_cosine
from mirelay.validator.history import MIN_ANCESTOR_COUNT, Ancestry, HistoryReader
from mirelay.validator.versions import VersionReader
from mirelay.weights.model_weights import FloatArray, Weights

_SPARE_VERSION_COUNT = 64  # Audits lag behind the head, and a revert moves it back.


class _SampledAncestry(NamedTuple):
    ancestry: Ancestry
    samples: dict[str, FloatArray]  # By weights hash.

    def select_samples(self, last_version: int) -> dict[str, FloatArray]:
        lineage = [item for item in self.ancestry.lineage if item.version <= last_version]
        hashes = [item.weights_hash for item in lineage[-copies.VERSION_COUNT :]]
        return {item: self.samples[item] for item in hashes}

    def compute_ancestor_deltas(self) -> list[FloatArray]:
        lineage = self.ancestry.lineage[-undone.ANCESTOR_COUNT :]
        return [self._compute_delta(*pair) for pair in pairwise(lineage)]

    def compute_undone_deltas(self) -> dict[int, FloatArray]:
        return {
            turn_id: self._compute_delta(parent, child)
            for turn_id, parent, child in self.ancestry.undone
        }

    def _compute_delta(self, parent: Version, child: Version) -> FloatArray:
        return self.samples[child.weights_hash] - self.samples[parent.weights_hash]


class ChainFollower:
    """Compares a turn with the ancestry of its parent, and first replays what that lacks.

    It keeps only caches, so no start, revert or obsolete job changes a later result.
    """

    def __init__(
        self,
        history: HistoryReader,
        head_reader: VersionReader,
        history_reader: VersionReader,
        empty_detector: copies.CopyDetector,
    ) -> None:
        self._history = history
        self._head_reader, self._history_reader = head_reader, history_reader
        self._empty_detector = empty_detector
        self._version = self._max_sampled_version = -1
        self._samples: OrderedDict[str, FloatArray] = OrderedDict()  # The last used comes last.
        self._cosines: dict[tuple[int, int], copies.Cosines] = {}  # By version and its count.
        self._lock = asyncio.Lock()

    async def advance_to(self, version: int) -> None:
        """Load what the gate of a child of `version` needs, and discard older data."""
        if version <= self._version:
            return
        ancestry = await self._history.fetch_ancestry(version)
        available, samples = await self._load_samples(ancestry)
        for item in available.undone:
            await self._history.get_judged_turn(item.turn_id)
        if version > self._version:
            self._version = version
            self._history.discard_records_before(ancestry.lineage[0].version - _SPARE_VERSION_COUNT)
            for key in [key for key in self._samples if key not in samples][:-_SPARE_VERSION_COUNT]:
                del self._samples[key]
            oldest = ancestry.lineage[0].version
            self._cosines = {key: item for key, item in self._cosines.items() if key[0] >= oldest}

    async def create_detector(self, turn: Turn) -> copies.CopyDetector:
        """Return a detector for one gate, with the limit that the ledger's verdicts imply."""
        sampled = await self._load_samples(await self._history.fetch_ancestry(turn.parent_version))
        detector = self._empty_detector.with_samples(sampled.select_samples(turn.parent_version))
        lineage = sampled.ancestry.lineage
        submissions = await self._history.list_submissions(turn, lineage)
        # The first version has no earlier delta.
        submissions = [
            item
            for item in submissions
            if item.refusal or item.parent_hash != lineage[0].weights_hash
        ]
        for item in submissions[-copies.MAX_HISTORY_LENGTH :]:
            if item.refusal is not None:
                detector.record_refusal(*decode_refused_cosine(item.refusal.finding))
            else:
                detector.record_acceptance(
                    await self._get_cosine(sampled, item, copies.VERSION_COUNT)
                )
        detector.balanced_cosines = await self._list_balanced_cosines(sampled, submissions)
        return detector

    async def count_inconclusive_siblings(self, turn: Turn) -> int:
        return await self._history.count_inconclusive_siblings(turn)

    async def find_undone_copy(
        self, turn: Turn, calibration: Calibration, child: Weights
    ) -> Finding | None:
        """Return a finding if `child` repeats undone turns of other accounts.

        Their own authors train on the same examples again, with nearly the same result.
        """
        ancestry = await self._history.fetch_ancestry(turn.parent_version)
        if not ancestry.undone:
            return None
        sampled = await self._load_samples(ancestry)
        permitted, forbidden = sampled.compute_ancestor_deltas(), list[FloatArray]()
        for turn_id, item in sampled.compute_undone_deltas().items():
            author_id = (await self._history.get_judged_turn(turn_id)).account_id
            (permitted if author_id == turn.account_id else forbidden).append(item)
        delta = self._empty_detector.sample_weights(child) - sampled.samples[turn.parent_hash]
        return await asyncio.to_thread(
            undone.find_undone_copy, calibration, delta, forbidden, permitted
        )

    async def repeats_undone_turns(
        self, turn: Turn, calibration: Calibration, version: Version, reader: VersionReader
    ) -> bool:
        """Return whether `version`, that of `turn`, repeats undone turns of any account."""
        ancestry = await self._history.fetch_ancestry(turn.parent_version)
        if not ancestry.undone:
            return False
        sampled, detector = await self._load_samples(ancestry), await self.create_detector(turn)
        if not sampled.ancestry.undone:
            return False
        _, child = await reader.get_weights(version.version, version.weights_hash)
        delta = detector.sample_weights(child) - sampled.samples[turn.parent_hash]
        return await asyncio.to_thread(
            lambda: undone.repeats_undone_deltas(
                delta,
                list(sampled.compute_undone_deltas().values()),
                sampled.compute_ancestor_deltas(),
                detector.compute_pay_limit(calibration, delta),
            )
        )

    async def repeats_ancestors(
        self, turn: Turn, calibration: Calibration, version: Version
    ) -> bool:
        """Return whether `version`, that of `turn`, passed the gate only under a raised limit."""
        detector = await self.create_detector(turn)
        sample = await self._get_sample(version)
        return await asyncio.to_thread(detector.exceeds_pay_limit, calibration, sample)

    async def _list_balanced_cosines(
        self, sampled: _SampledAncestry, submissions: list[Turn]
    ) -> list[copies.Cosines]:
        cosines = {
            item.turn_id: await self._get_cosine(sampled, item, MIN_ANCESTOR_COUNT)
            for item in submissions
        }
        # Without these floors, many accounts with few turns could lower the audit's limits.
        floor = _find_lower_tercile([item.maximum for item in cosines.values()])
        positive_floor = _find_lower_tercile(
            [item.positive for item in cosines.values() if item.positive is not None]
        )
        balanced = select_balanced_turns(reversed(submissions), copies.MAX_HISTORY_LENGTH)
        return [
            copies.Cosines(
                max(maximum, floor), None if positive is None else max(positive, positive_floor)
            )
            for maximum, positive in (cosines[item.turn_id] for item in balanced)
        ]

    async def _get_cosine(
        self, sampled: _SampledAncestry, turn: Turn, version_count: int
    ) -> copies.Cosines:
        if turn.refusal is not None:
            return copies.create_refusal_cosines(*decode_refused_cosine(turn.refusal.finding))
        version = turn.parent_version + 1
        if (cosine := self._cosines.get(key := (version, min(version_count, version + 1)))) is None:
            detector = self._empty_detector.with_samples(sampled.select_samples(version))
            cosine = await asyncio.to_thread(detector.compute_last_cosine, version_count)
            self._cosines[key] = cosine
        return cosine

    async def _load_samples(self, ancestry: Ancestry) -> _SampledAncestry:
        samples = {}
        for record in ancestry.list_versions():
            if (sample := await self._find_sample(record)) is not None:
                samples[record.weights_hash] = sample
        lineage = self._history.lost_versions.truncate_lineage(ancestry.lineage, ancestry.version)
        samples[lineage[0].weights_hash] = await self._get_sample(lineage[0])  # Of a restore.
        available = [
            item
            for item in ancestry.undone
            if item.parent.weights_hash in samples and item.child.weights_hash in samples
        ]
        return _SampledAncestry(ancestry._replace(lineage=lineage, undone=available), samples)

    async def _find_sample(self, record: Version) -> FloatArray | None:
        """Return None if the archive has lost it."""
        lost_versions = self._history.lost_versions
        if not lost_versions.propagate_loss(record):
            try:
                return await self._get_sample(record)
            except NetworkUnavailableError:
                if not await lost_versions.detect_loss(record):
                    raise
        return None

    async def _get_sample(self, record: Version) -> FloatArray:
        if (key := record.weights_hash) not in self._samples:
            async with self._lock:
                if key not in self._samples:
                    is_new = record.version > self._max_sampled_version
                    reader = self._head_reader if is_new else self._history_reader
                    _, weights = await reader.get_weights(record.version, key)
                    self._samples[key] = self._empty_detector.sample_weights(weights)
                    self._max_sampled_version = max(record.version, self._max_sampled_version)
        self._samples.move_to_end(key)
        return self._samples[key]


def _find_lower_tercile(values: list[float]) -> float:
    return sorted(values)[len(values) // 3] if values else 0.0
