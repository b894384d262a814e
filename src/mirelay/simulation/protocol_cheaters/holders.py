"""Holders who waste the chain's time, submit late, or submit the work of others."""

import asyncio
import dataclasses

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import download_blob
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.api import PresenceReply
from mirelay.protocol.commands import SubmitTurn, WithdrawalCause
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import TurnRole
from mirelay.simulation.history import HistoryWriter, LateSubmission

_DEADLINE_MARGIN_MS = 1000


class IdleHolder(Contributor):
    """Sends heartbeats until the hard deadline closes the turn."""

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        await asyncio.Event().wait()


class StallingHolder(Contributor):
    """Withdraws just before the hard deadline, and blames the self-check."""

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        turn = await self.client.get_turn(encoded.turn_id)
        remaining_ms = turn.deadline_ms - self.presence.estimate_time_ms()
        await asyncio.sleep((remaining_ms - _DEADLINE_MARGIN_MS) / 1000)
        await self.withdraw_turn(encoded.turn_id, WithdrawalCause.SELF_CHECK)


class WithdrawingHolder(Contributor):
    """Withdraws at the end of a regular turn, exactly as after a failed self-check."""

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        await self.withdraw_turn(encoded.turn_id, WithdrawalCause.SELF_CHECK)


class InFlightCopier(Contributor):
    """Names the newest segments that another holder uploaded, which she cannot download.

    As a standby, she finds those of a turn that still awaits its verdict.
    """

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        for turn_id in range(encoded.turn_id - 1, 0, -1):
            turn = await self.client.get_turn(turn_id)
            # The leader deletes the segments of a turn that was closed without acceptance.
            if turn.submission and (turn.settlement is None or turn.version is not None):
                weights_hash = await _get_claimed_hash(self, encoded, turn.submission.weights_hash)
                request = SubmitTurn(encoded.turn_id, turn.submission.segments, weights_hash)
                await self.client.submit_request(self.key, request)
                return
        await super().submit_turn(encoded)


class AcceptedCopier(Contributor):
    """Downloads the segments of the newest accepted turn, and uploads them as her own."""

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        parent_version = (await self.client.get_turn(encoded.turn_id)).parent_version
        (parent,) = await self.client.get_versions(parent_version, 1)
        (source,) = await self.client.get_versions(parent.source_version, 1)
        segments = []
        for reference in source.segments:
            path = self.device.directory.submission_path.with_name(reference.hash)
            await download_blob(self.client, reference, path)
            segments.append(await asyncio.to_thread(path.read_bytes))
        weights_hash = await _get_claimed_hash(self, encoded, source.weights_hash)
        copied = replace(encoded, segments=tuple(segments), weights_hash=weights_hash)
        await super().submit_turn(copied if segments else encoded)


async def _get_claimed_hash(copier: Contributor, encoded: EncodedTurn, copied_hash: str) -> str:
    """A former standby can submit only the hash that she committed to."""
    return (await copier.client.get_turn(encoded.turn_id)).committed_hash or copied_hash


class LateHolder(Contributor):
    """Uploads an honest turn, stops polling, and submits once a replacement holds the parent."""

    def __init__(
        self, client: NetworkClient, device: Device, options: WorkOptions, history: HistoryWriter
    ) -> None:
        super().__init__(client, device, dataclasses.replace(options, is_self_check_enabled=False))
        self._history = history
        self._is_polling = asyncio.Event()
        self._is_polling.set()

    async def send_poll(self) -> PresenceReply:
        await self._is_polling.wait()
        return await super().send_poll()

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        if (await self.client.get_turn(encoded.turn_id)).role is TurnRole.SPOT_CHECK:
            await super().submit_turn(encoded)  # Nobody replaces a spot check.
            return
        segments = await self.upload_segments(encoded)
        self._is_polling.clear()
        await self._wait_for_replacement(encoded.turn_id)
        error_code = None
        try:
            request = SubmitTurn(encoded.turn_id, segments, encoded.weights_hash)
            await self.client.submit_request(self.key, request)
        except RequestError as error:
            error_code = error.code.value
        self._history.write_record(LateSubmission(encoded.turn_id, error_code))
        self._is_polling.set()

    async def _wait_for_replacement(self, turn_id: int) -> None:
        while True:
            open_ids = [turn.turn_id for turn in (await self.client.get_status()).open_turns]
            if turn_id not in open_ids and max(open_ids, default=0) > turn_id:
                return
            await self.client.get_head(min_index=self.client.index + 1)
