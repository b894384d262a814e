"""Holders who submit late, with half the effort, or the work of others."""

import asyncio
import time

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.host import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn, create_encoded_turn
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.api import PresenceReply
from mirelay.protocol.commands import SubmitTurn
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Turn, Version
from mirelay.simulation.history import HistoryWriter, LateSubmission
from mirelay.simulation.protocol_cheaters.idlers import IdleMember


class UncheckedHolder(IdleMember):
    """Submits the parent unchanged, which the stock client's self-check would prevent."""

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        head, terms = self.follower.head, await self.client.get_parameters(turn.parameters_revision)
        result, _ = await asyncio.to_thread(
            create_encoded_turn, turn.turn_id, head, head.weights, terms.bits_per_parameter, b""
        )
        return result


class AcceptedCopier(UncheckedHolder):
    """Downloads the segments of the newest accepted turn, and uploads them again."""

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        source = await self.fetch_source(turn)
        if not source.segments:
            return await super().encode_result(turn, byte_share)
        segments = await self.follower.synchronizer.get_segments(source.version, source.segments)
        return EncodedTurn(
            turn.turn_id, turn.parent_hash, tuple(segments), source.weights_hash, b""
        )

    async def fetch_source(self, turn: Turn) -> Version:
        (source,) = await self.follower.synchronizer.get_lineage(turn.parent_version, 1)
        return source


class InFlightCopier(AcceptedCopier):
    """Names the stored segments of the previous holder, and uploads nothing."""

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        source = await self.fetch_source(turn)
        if not source.segments:
            return await super().encode_result(turn, byte_share)
        request = SubmitTurn(turn.turn_id, source.segments, source.weights_hash)
        await self.client.submit_request(self.key, request)
        return await IdleMember.encode_result(self, turn, byte_share)


class HalfEffortMember(Contributor):
    """Idles during every second step."""

    _skipped_duration_s: float | None = None

    async def run_step(self) -> None:
        duration_s, self._skipped_duration_s = self._skipped_duration_s, None
        if duration_s is None:
            start_s = time.monotonic()
            await super().run_step()
            self._skipped_duration_s = time.monotonic() - start_s
        else:
            await asyncio.sleep(duration_s)


class LateHolder(Contributor):
    """Uploads an honest turn, stops polling, and submits once a replacement holds the parent."""

    def __init__(
        self, client: NetworkClient, device: Device, options: WorkOptions, history: HistoryWriter
    ) -> None:
        super().__init__(client, device, options)
        self._history = history
        self._is_polling = asyncio.Event()
        self._is_polling.set()

    async def send_poll(self) -> PresenceReply:
        await self._is_polling.wait()
        reply = await super().send_poll()
        await self._is_polling.wait()  # A reply that shows the expiry would cancel the submission.
        return reply

    async def check_result(self, turn: Turn, result: EncodedTurn) -> EncodedTurn:
        return result

    async def submit_result(self, turn: Turn, result: EncodedTurn) -> None:
        self._is_polling.clear()
        await self._wait_for_replacement(turn.turn_id)
        error_code = None
        try:
            await super().submit_result(turn, result)
        except RequestError as error:
            error_code = error.code.value
        self._history.write_record(LateSubmission(turn.turn_id, error_code))
        self._is_polling.set()

    async def _wait_for_replacement(self, turn_id: int) -> None:
        while True:
            status = await self.client.get_status()
            next_index = self.client.index + 1
            open_ids = [turn.turn_id for turn in status.open_turns]
            if turn_id not in open_ids and max(open_ids, default=0) > turn_id:
                return
            await self.client.get_head(min_index=next_index)
