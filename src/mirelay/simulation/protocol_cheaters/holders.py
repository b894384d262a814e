"""Members who submit early, late, with half the effort, or the work of others."""

import asyncio
import dataclasses
import time

import numpy as np

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.host import Contributor
from mirelay.contributor.pacing import MIN_STEP_COUNT, TurnBudget
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn, create_encoded_turn
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.api import PresenceReply
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Turn
from mirelay.simulation.actors.contributor import (
    LAST_MOMENT_SHARE,
    ActorContributor,
    UntrainedContributor,
)
from mirelay.simulation.history import HistoryWriter, LateSubmission


class UncheckedHolder(UntrainedContributor):
    """Submits the parent unchanged, which the stock client's self-check would prevent."""

    async def start_session(self, turn: Turn) -> TurnBudget:
        return TurnBudget(byte_count=2)

    async def run_step(self) -> None:
        pass

    async def rebase_session(self) -> None:
        pass

    async def check_result(self, turn: Turn, result: EncodedTurn) -> EncodedTurn:
        return result

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        head, terms = (
            self.head_tracker.head,
            await self.client.get_parameters(turn.parameters_revision),
        )
        result, _ = await asyncio.to_thread(
            create_encoded_turn, turn.turn_id, head, head.weights, terms.bits_per_parameter, b""
        )
        return result


class AcceptedCopier(UncheckedHolder):
    """Downloads the segments of the newest accepted turn, and uploads them again."""

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        (source,) = await self.head_tracker.synchronizer.get_lineage(turn.parent_version, 1)
        if not source.segments:
            return await super().encode_result(turn, byte_share)
        segments = await self.head_tracker.synchronizer.get_segments(
            source.version, source.segments
        )
        return EncodedTurn(
            turn.turn_id, turn.parent_hash, tuple(segments), source.weights_hash, b""
        )


class InFlightCopier(AcceptedCopier):
    """Names the stored segments of the previous author, and uploads nothing."""

    async def upload_result(self, turn: Turn, result: EncodedTurn) -> None:
        (source,) = await self.head_tracker.synchronizer.get_lineage(turn.parent_version, 1)
        if not source.segments:
            await super().upload_result(turn, result)


class FastMember(ActorContributor):
    """Trains a few steps, and submits as early as it may, to overtake every slower member."""

    async def start_session(self, turn: Turn) -> TurnBudget:
        # The cheaters share one dataset, and the gate refuses training on the same examples.
        self.trainer.indices = np.random.default_rng(turn.turn_id).permutation(self.trainer.indices)
        budget = await super().start_session(turn)
        return dataclasses.replace(
            budget, max_step_count=min(budget.max_step_count, MIN_STEP_COUNT)
        )


class DelayingMember(FastMember):
    """Submits at the end of an extended slot. Its turn is valid, so it counts as no failure."""

    async def submit_result(self, turn: Turn, result: EncodedTurn) -> None:
        terms = await self.client.get_parameters(turn.parameters_revision)
        await self.wait_for_slot((LAST_MOMENT_SHARE + 1 / 2) * terms.slot_ms)
        await super().submit_result(turn, result)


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
    """Uploads an honest turn, stops polling, and submits once the turn has expired."""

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
        await self._wait_for_expiry(turn.turn_id)
        error_code = None
        try:
            await super().submit_result(turn, result)
        except RequestError as error:
            error_code = error.code.value
        self._history.write_record(LateSubmission(turn.turn_id, error_code))
        self._is_polling.set()

    async def _wait_for_expiry(self, turn_id: int) -> None:
        while (await self.client.get_turn(turn_id)).state.is_pending:
            await self.client.get_head(min_index=self.client.index + 1)
