"""What a device does until its turn: obtain the head, and start on its child provisionally.

journal/provisional-start.md has the reasons for when a training is kept and discarded.
"""

import logging

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.following import (
    Follower,
    find_first_pending_stream,
    find_provisional_stream,
)
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.worker import Worker
from mirelay.protocol.api import PresenceReply, QueueState, Stream
from mirelay.protocol.network import Parameters

_logger = logging.getLogger(__name__)


class Successor:
    def __init__(
        self, client: NetworkClient, presence: PresenceLoop, follower: Follower, worker: Worker
    ) -> None:
        self._client = client
        self._presence = presence
        self._follower = follower
        self._worker = worker
        self._parameters: Parameters | None = None  # Read once per call, before they are urgent.

    async def handle_reply(self, reply: PresenceReply) -> None:
        """React to a reply without a turn."""
        if self._worker.training and not self._is_parent_viable(reply):
            _logger.info("Discarding the provisional training, whose parent has lost its priority.")
            self._worker.discard_training()
        if reply.state not in (QueueState.CALLED, QueueState.PROVISIONAL):
            self._parameters = None
            return
        try:
            await self._prepare_turn(reply)
        except NetworkUnavailableError as error:
            _logger.warning("Cannot obtain version %d: %s", reply.head_version, error)

    async def _prepare_turn(self, reply: PresenceReply) -> None:
        worker, follower = self._worker, self._follower
        await worker.load_trainer()
        await worker.check_unused_examples()
        self._parameters = self._parameters or await self._client.get_parameters()
        if worker.training is None:
            await worker.wait_until_idle()
        await follower.obtain_version(reply.head_version, reply.head_hash)
        stream = find_provisional_stream(reply)
        if stream is not None and worker.training is None:
            await self._start_provisionally(stream, self._parameters)
        if stream is not None and worker.training is not None:
            self._presence.announce_weights(stream.weights_hash)
        else:
            self._presence.announce_weights(reply.head_hash)

    async def _start_provisionally(self, stream: Stream, parameters: Parameters) -> None:
        if (candidate := await self._follower.apply_stream(stream)) is None:
            return
        await self._worker.start_training(candidate.parent, parameters.turn_duration_ms / 1000)
        if not await self._follower.verify_candidate(stream, candidate):
            self._worker.discard_training()

    def _is_parent_viable(self, reply: PresenceReply) -> bool:
        """Return whether the parent of the training is the head, or may still be the next one."""
        parent_hash, follower = self._worker.parent_hash, self._follower
        if (stream := find_provisional_stream(reply)) is not None:
            return stream.weights_hash == parent_hash
        if reply.head_hash == parent_hash:
            return True
        if follower.head is None or follower.head.weights_hash != reply.head_hash:
            return False
        # A new leader has yet to select its successors.
        stream = find_first_pending_stream(reply)
        return stream is None or (
            follower.candidate is not None
            and stream.turn_id == follower.candidate.turn_id
            and stream.weights_hash in (None, parent_hash)
        )
