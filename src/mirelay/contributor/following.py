"""Keeps the head, and the child that may succeed it, in memory. This needs no torch."""

import asyncio
import logging
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.network_client import NetworkClient
from mirelay.client.streams import StreamDownloads, decrypt_segments
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.spilling import release_pages, spill_weights, trim_heap
from mirelay.contributor.work import Milestone, MilestoneObserver, Parent
from mirelay.protocol.api import PresenceReply, Stream
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError, apply_segments, create_child

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Candidate:
    """The result of a turn on the follower's head."""

    turn_id: int
    parent: Parent  # The result, as the parent of the next turn.
    segments: Sequence[bytes]


class Follower:
    """`run` downloads in the background. The other coroutines must not overlap each other."""

    def __init__(
        self,
        client: NetworkClient,
        presence: PresenceLoop,
        directory: Path,
        recent_version_count: int = 1,
        on_milestone: MilestoneObserver = lambda milestone, weights_hash: None,
        max_disk_bytes: int | None = None,
    ) -> None:
        self.head: Parent | None = None
        self.candidate: Candidate | None = None  # Its hash is verified.
        self._downlink = client.link.downlink
        self._presence = presence
        self._version_count = recent_version_count
        self._on_milestone = on_milestone
        self._synchronizer = WeightsSynchronizer(
            client, directory, cache_size=recent_version_count, max_disk_bytes=max_disk_bytes
        )
        self._downloads = StreamDownloads(client)
        self._unstored: asyncio.Queue[tuple[int, Sequence[bytes]]] = asyncio.Queue()
        self._invalid_stream: Stream | None = None
        self._directory = directory
        self._resident_copy: asyncio.Task[Weights | None] | None = None

    async def run(self) -> None:
        await run_until_first_exit(
            self._downloads.run(), self._follow_replies(), self._store_segments()
        )

    def estimate_ready_ms(self) -> int:
        """Return the download time of the head and of the first stream on it, 0 if unknown."""
        bytes_per_s = self._downlink.bytes_per_s
        return 0 if bytes_per_s is None else round(1000 * self.count_missing_bytes() / bytes_per_s)

    def count_missing_bytes(self) -> int:
        if (reply := self._presence.reply) is None:
            return 0
        missing_bytes = self._synchronizer.missing_bytes
        if stream := find_first_pending_stream(reply):
            missing_bytes += self._downloads.count_missing_bytes(stream)
        if not missing_bytes and (stream := self._find_stream_to(reply.head_hash)):
            missing_bytes = self._downloads.count_missing_bytes(stream)
        return missing_bytes

    async def obtain_version(self, version: int, weights_hash: str) -> Parent:
        """Make a version the head: from the candidate, its stream or the replicas' files."""
        if self.candidate is None or self.candidate.parent.weights_hash != weights_hash:
            if self.head is not None and self.head.weights_hash == weights_hash:
                return self.head
            self.candidate = None
            stream = self._find_stream_to(weights_hash)
            if stream is not None and (candidate := await self.apply_stream(stream)):
                await self.verify_candidate(stream, candidate)
        if self.candidate is None:
            self.head = await self._download_version(version, weights_hash)
        else:
            self.head = self.candidate.parent
            self._synchronizer.add_weights(weights_hash, self.head.weights)
            self._unstored.put_nowait((version, self.candidate.segments))
            self.candidate = None
        self._update_downloads()
        spilling = asyncio.to_thread(spill_weights, self.head.weights, self._directory)
        self._resident_copy = asyncio.create_task(spilling)
        return self.head

    async def take_resident_copy(self) -> Weights | None:
        """Return the in-memory copy of a spilled head, which only one caller gets."""
        resident_copy, self._resident_copy = self._resident_copy, None
        return None if resident_copy is None else await resident_copy

    async def apply_stream(self, stream: Stream) -> Candidate | None:
        """Return the unverified result of a stream on the head, or None if it has none."""
        head, key, weights_hash = self.head, stream.key, stream.weights_hash
        if head is None or key is None or weights_hash is None or stream == self._invalid_stream:
            return None
        self._on_milestone(Milestone.ANNOUNCED, weights_hash)
        self.candidate = None
        self._update_downloads()
        if (ciphertexts := await self._downloads.wait_for_ciphertexts(stream)) is None:
            return None
        self._on_milestone(Milestone.DOWNLOADED, weights_hash)
        resident_copy = await self.take_resident_copy()

        def create_candidate() -> Candidate:
            segments = decrypt_segments(stream, key, ciphertexts)
            child = decode_turn(head, stream.turn_id, segments, resident_copy)
            return Candidate(stream.turn_id, self.extend_head(head, weights_hash, child), segments)

        try:
            candidate = await asyncio.to_thread(create_candidate)
        except SegmentError as error:
            self._reject_stream(stream, str(error))
            return None
        self._on_milestone(Milestone.APPLIED, weights_hash)
        return candidate

    async def verify_candidate(self, stream: Stream, candidate: Candidate) -> bool:
        """Keep the result of `apply_stream` as `candidate` if it has the declared hash."""
        actual_hash = await asyncio.to_thread(candidate.parent.weights.compute_hash)
        if actual_hash != stream.weights_hash:
            self._reject_stream(stream, f"it decodes to {actual_hash}, not {stream.weights_hash}")
            return False
        self.candidate = candidate
        await asyncio.to_thread(trim_heap, candidate.parent.weights)
        return True

    def extend_head(self, head: Parent, weights_hash: str, child: Weights) -> Parent:
        return Parent(weights_hash, (*head.recent_versions, child)[-self._version_count :])

    def _reject_stream(self, stream: Stream, cause: str) -> None:
        _logger.warning("Ignoring the invalid stream of turn %d: %s.", stream.turn_id, cause)
        self._invalid_stream = stream

    def _find_stream_to(self, weights_hash: str) -> Stream | None:
        return next(
            (s for s in self._list_streams() if s.weights_hash == weights_hash and s.key), None
        )

    def _list_streams(self) -> list[Stream]:
        """Only streams on the follower's head, so that none delays the download of a version."""
        reply, head = self._presence.reply, self.head
        if reply is None or head is None:
            return []
        return [stream for stream in reply.streams if stream.parent_hash == head.weights_hash]

    def _update_downloads(self) -> None:
        self._downloads.set_streams(self._list_streams())

    async def _download_version(self, version: int, weights_hash: str) -> Parent:
        self._on_milestone(Milestone.ANNOUNCED, weights_hash)
        self.head = self._resident_copy = None  # The synchronizer's cache keeps the head as a base.
        synchronizer = self._synchronizer
        lineage = await synchronizer.get_lineage(version, self._version_count)
        versions = [await synchronizer.get_weights(item.version) for item in reversed(lineage)]
        self._on_milestone(Milestone.APPLIED, weights_hash)
        return Parent(weights_hash, versions)

    async def _follow_replies(self) -> None:
        reply = None
        while True:
            reply = await self._presence.wait_for_reply(reply)
            self._update_downloads()

    async def _store_segments(self) -> None:
        """A restart within a turn must rebuild its parent from the disk."""
        while True:
            try:
                await self._synchronizer.store_segments(*await self._unstored.get())
            except OSError as error:
                _logger.warning("A restart would have to download this version: %s", error)


def decode_turn(
    parent: Parent, turn_id: int, segments: Sequence[bytes], resident_copy: Weights | None = None
) -> Weights:
    """Overwriting `resident_copy` of the parent saves the page faults of a new array."""
    parent_hash = parent.weights_hash
    if resident_copy is not None:
        apply_segments(resident_copy, segments, parent_hash=parent_hash, turn_id=turn_id)
        return resident_copy
    try:
        return create_child(parent.weights, segments, parent_hash=parent_hash, turn_id=turn_id)
    finally:
        release_pages(parent.weights)


def find_first_pending_stream(reply: PresenceReply) -> Stream | None:
    return next((item for item in reply.streams if item.parent_hash == reply.head_hash), None)


def find_provisional_stream(reply: PresenceReply) -> Stream | None:
    stream_id = reply.provisional_stream_id
    return next((item for item in reply.streams if item.stream_id == stream_id), None)
