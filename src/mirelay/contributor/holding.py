"""One turn in any role: train, complete the stream, check the result, and submit or commit."""

import asyncio
import logging
from collections.abc import Callable

from mirelay.client.concurrency import run_concurrently, run_until_first_exit
from mirelay.client.streams import StreamUpload
from mirelay.client.transfers import describe_blob
from mirelay.contributor.encoding import TurnEncoder
from mirelay.contributor.following import Candidate, Follower, decode_turn
from mirelay.contributor.presence import PresenceLoop
from mirelay.contributor.requests import TurnRequests
from mirelay.contributor.requirements import MIN_TURN_SHARE, RESERVED_SLACK_SHARE
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn, load_encoded_turn, save_encoded_turn
from mirelay.contributor.training import Training
from mirelay.contributor.work import Milestone, Parent
from mirelay.contributor.worker import Worker
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Turn, TurnRole, TurnState
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import SegmentError

# The turn is no longer in training, so there is nothing left to submit or to withdraw.
_TURN_ENDED_CODES = (ErrorCode.TURN_CLOSED, ErrorCode.STATE_CONFLICT, ErrorCode.DEADLINE_PASSED)

_logger = logging.getLogger(__name__)


class _WithdrawalError(Exception):
    def __init__(self, cause: WithdrawalCause, explanation: str) -> None:
        super().__init__(explanation)
        self.cause = cause


class TurnHolder:
    """Lives for one turn. The ledger changes the turn's role, and this class only reacts."""

    def __init__(
        self,
        turn: Turn,
        requests: TurnRequests,
        device: Device,
        presence: PresenceLoop,
        follower: Follower,
        worker: Worker,
    ) -> None:
        self._turn = turn  # The newest state that a poll has shown.
        self._requests = requests
        self._client = requests.client
        self._device = device
        self._presence = presence
        self._follower = follower
        self._worker = worker
        self._on_milestone = worker.options.on_milestone
        self._submission_path = device.directory.submission_path
        self._checked_result: EncodedTurn | None = None

    @property
    def turn_id(self) -> int:
        return self._turn.turn_id

    @property
    def has_undelivered_result(self) -> bool:
        """Whether the training has ended, or ends with this step, and the turn is still open."""
        training = self._worker.training
        return self._turn.state is TurnState.TRAINING and (
            self._turn.is_superseded
            or (training is not None and training.has_ended)
            or self._submission_path.exists()
        )

    async def hold_turn(self) -> Turn:
        """Return the turn after its verdict."""
        uplink = self._client.link.uplink
        uplink.reset_rate(self._device.find_uplink_rate())
        self._requests.upload = StreamUpload(self._client, self._requests.key, self._turn.turn_id)
        if self._turn.state is TurnState.TRAINING:
            try:
                await run_until_first_exit(self._finish_turn(), self._wait_for_verdict())
            finally:
                self._worker.discard_training()
                self._requests.upload.discard_segments()
        await self._wait_for_verdict()
        self._submission_path.unlink(missing_ok=True)
        turn = await self._client.get_turn(self._turn.turn_id)
        if turn.version is None:
            self._follower.candidate = None
        if uplink.is_measured and uplink.bytes_per_s is not None:
            self._device.save_uplink_rate(uplink.bytes_per_s)
        return turn

    async def leave_turn(self, turn: Turn) -> None:
        """End `turn` at the lowest cost that needs no computation, upload or other contributor."""
        encoded = self._checked_result
        if encoded is not None and encoded.turn_id == turn.turn_id and turn.can_submit:
            self._record_examples(turn, encoded)
            if await self._requests.submit_segments(
                encoded, tuple(map(describe_blob, encoded.segments))
            ):
                return
        if turn.role is TurnRole.SPOT_CHECK:  # A withdrawal would cost as much as the expiry.
            _logger.warning(
                "Turn %d awaits its spot check. Run `mirelay contribute` again within %d s, "
                "or lose half of the deposit.",
                turn.turn_id,
                (turn.deadline_ms - self._presence.estimate_time_ms()) / 1000,
            )
            return
        _logger.warning("Withdrawing from turn %d. `mirelay status` shows any fee.", turn.turn_id)
        await self._requests.withdraw_turn(turn.turn_id, WithdrawalCause.STOPPED)

    async def _finish_turn(self) -> None:
        requests, turn_id = self._requests, self._turn.turn_id
        try:
            try:
                await run_until_first_exit(self._deliver_result(), self._upload_stream())
            except _WithdrawalError as error:
                _logger.warning("Withdrawing from turn %d. %s", turn_id, error)
                await requests.withdraw_turn(turn_id, error.cause)
        except RequestError as error:
            if error.code not in _TURN_ENDED_CODES:
                raise
            _logger.warning("%s", error)

    async def _upload_stream(self) -> None:
        """Repeat the upload at a disruption, since a new leader lacks the earlier segments."""

        async def restart_at_disruption() -> None:
            await self._wait_for_turn(lambda turn: turn.is_disrupted)
            self._requests.upload.restart_upload()

        await run_concurrently([self._requests.upload.run(), restart_at_disruption()])

    async def _deliver_result(self) -> None:
        encoded = await self._load_saved_result()
        if self._turn.committed_hash is None:
            try:
                encoded = await self._create_result(encoded)
            except SegmentError as error:
                explanation = f"The trained weights cannot be encoded: {error}."
                raise _WithdrawalError(WithdrawalCause.SELF_CHECK, explanation) from error
            self._checked_result = encoded
            if not (await self._wait_for_turn(lambda turn: True)).can_submit:
                await self._requests.commit_result(encoded)
        await self._wait_for_turn(lambda turn: turn.can_submit)
        if encoded is None or self._turn.committed_hash not in (None, encoded.weights_hash):
            explanation = f"The committed result is not in {self._submission_path}."
            raise _WithdrawalError(WithdrawalCause.STOPPED, explanation)
        self._checked_result = encoded
        self._record_examples(self._turn, encoded)
        try:
            await self._requests.submit_turn(encoded)
        finally:  # A poll can show the verdict, and cancel this call, before the receipt does.
            self._on_milestone(Milestone.SUBMITTED, encoded.weights_hash)

    def _record_examples(self, turn: Turn, encoded: EncodedTurn) -> None:
        """Call it before the submission, which can be accepted while this process is stopped."""
        if turn.role is TurnRole.HOLDER:
            self._worker.used_examples.add_submission(
                turn.parent_version + 1, encoded.weights_hash, encoded.example_ids
            )

    async def _load_saved_result(self) -> EncodedTurn | None:
        if not self._submission_path.exists():
            return None
        return await asyncio.to_thread(load_encoded_turn, self._submission_path, self._turn.turn_id)

    async def _create_result(self, saved: EncodedTurn | None) -> EncodedTurn:
        """Return a result that has passed the self-check."""
        turn, requests = self._turn, self._requests
        if self._worker.parent_hash != turn.parent_hash:
            self._worker.discard_training()
        parent = await self._follower.obtain_version(turn.parent_version, turn.parent_hash)
        self._follower.candidate = None
        self._on_milestone(Milestone.ASSIGNED, turn.parent_hash)
        terms = await self._client.get_parameters(turn.parameters_revision)
        encoder = TurnEncoder(
            parent, turn.turn_id, terms, requests.upload, self._client.link.uplink
        )
        if saved is None:
            encoded, child = await self._train_result(parent, terms, encoder)
        else:
            resident_copy = await self._follower.take_resident_copy()
            child = await asyncio.to_thread(
                decode_turn, parent, turn.turn_id, saved.segments, resident_copy
            )
            encoded = saved
        await self._publish_result(encoded)
        if self._worker.options.is_self_check_enabled:
            encoded = await self._check_result(parent, encoded, child, encoder)
        self._on_milestone(Milestone.CHECKED, encoded.weights_hash)
        result = self._follower.extend_head(parent, encoded.weights_hash, child)
        self._follower.candidate = Candidate(turn.turn_id, result, encoded.segments)
        return encoded

    async def _train_result(
        self, parent: Parent, terms: Parameters, encoder: TurnEncoder
    ) -> tuple[EncodedTurn, Weights]:
        worker, turn_id = self._worker, self._turn.turn_id
        if (training := worker.training) is None:
            await worker.load_trainer()
            time_limit_s = await self._compute_time_limit_s(terms)
            training = await worker.start_training(parent, time_limit_s, turn_id)
        else:
            training.turn_id.set_result(turn_id)
        encoder.start_stream(await self._follower.take_resident_copy())
        training.encoder = encoder
        stopping = asyncio.create_task(self._stop_when_superseded(training))
        try:
            trained, example_ids = await training.take_result()
        finally:
            stopping.cancel()
        if training.step_count and training.progress < MIN_TURN_SHARE:
            explanation = f"It was superseded after {training.progress:.0%} of its training."
            raise _WithdrawalError(WithdrawalCause.OUT_OF_TIME, explanation)
        encoded, child = await worker.run_computation(
            lambda: encoder.finish_stream(trained, example_ids)
        )
        self._on_milestone(Milestone.ENCODED, encoded.weights_hash)
        return encoded, child

    async def _stop_when_superseded(self, training: Training) -> None:
        await self._wait_for_turn(_is_superseded)
        training.stop_event.set()

    async def _publish_result(self, encoded: EncodedTurn) -> None:
        """Complete the stream, which stays encrypted until its submission, and save the result."""

        async def complete_stream() -> None:
            await self._requests.upload_segments(encoded)
            self._on_milestone(Milestone.UPLOADED, encoded.weights_hash)

        saving = asyncio.create_task(asyncio.to_thread(self._save_result, encoded))
        try:
            # Nobody needs the stream of a superseded turn, and its commitment is due soon.
            await run_until_first_exit(complete_stream(), self._wait_for_turn(_is_superseded))
        finally:
            await saving

    def _save_result(self, encoded: EncodedTurn) -> None:
        try:
            save_encoded_turn(self._submission_path, encoded)
        except OSError as error:
            _logger.warning("A restart would have to train this turn again: %s", error)

    async def _check_result(
        self, parent: Parent, encoded: EncodedTurn, child: Weights, encoder: TurnEncoder
    ) -> EncodedTurn:
        checked = encoded

        def apply_codec(halved: Weights) -> Weights:
            nonlocal checked
            checked, decoded = encoder.finish_stream(halved, encoded.example_ids)
            return decoded

        trainer = await self._worker.load_trainer()
        result = await self._worker.run_computation(
            lambda: trainer.check_child(parent.weights, child, apply_codec)
        )
        if not result.should_submit:
            raise _WithdrawalError(WithdrawalCause.SELF_CHECK, result.message)
        if checked is not encoded:
            await self._publish_result(checked)
        return checked

    async def _compute_time_limit_s(self, terms: Parameters) -> float:
        """Return the training time that the deadline allows."""
        presence = self._presence
        end_ms = self._turn.deadline_ms - RESERVED_SLACK_SHARE * terms.slack_ms
        if end_ms - presence.estimate_time_ms() < terms.turn_duration_ms:
            # The estimate is too high after an outage, so only a new reply may shorten the turn.
            presence.request_poll()
            await presence.wait_for_reply(presence.reply)
        time_limit_ms = min(end_ms - presence.estimate_time_ms(), terms.turn_duration_ms)
        if time_limit_ms < MIN_TURN_SHARE * terms.turn_duration_ms:
            raise _WithdrawalError(WithdrawalCause.OUT_OF_TIME, "Too little time is left.")
        return time_limit_ms / 1000

    async def _wait_for_turn(self, condition: Callable[[Turn], bool]) -> Turn:
        reply = None
        while True:
            reply = await self._presence.wait_for_reply(reply)
            if reply.turn is not None and reply.turn.turn_id == self._turn.turn_id:
                self._turn = reply.turn
                if condition(reply.turn):
                    return reply.turn

    async def _wait_for_verdict(self) -> None:
        """A reply names a turn until it is accepted or closed."""
        reply = await self._presence.wait_for_reply(None)
        while reply.turn is not None and reply.turn.turn_id == self._turn.turn_id:
            self._turn = reply.turn
            reply = await self._presence.wait_for_reply(reply)


def _is_superseded(turn: Turn) -> bool:
    return turn.role is TurnRole.SUPERSEDED
