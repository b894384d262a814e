"""Members and tickets that train nothing and waste the chain's time. They do not load torch."""

import asyncio
import contextlib
import random
import signal
from collections.abc import Callable
from typing import ClassVar, NoReturn

from msgspec.structs import replace

from mirelay.client.transfers import describe_blob
from mirelay.contributor.pacing import TurnBudget
from mirelay.protocol.api import Presence, SlotState, UploadDeclaration
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.signing import Purpose
from mirelay.simulation.actors.contributor import LAST_MOMENT_SHARE, UntrainedContributor

_ACTIONS_PER_SLOT = 20


async def _wait_for_cancellation() -> NoReturn:
    while True:
        await asyncio.Event().wait()


class IdleMember(UntrainedContributor):
    """Claims readiness when an honest member would, and sends heartbeats until the turn expires."""

    _ready_turn_id: int | None = None

    def create_presence(self) -> Presence:
        presence, reply = super().create_presence(), self.core.reply
        if reply is None or reply.turn is None:
            return presence
        progress = float(reply.turn.turn_id == self._ready_turn_id)
        return replace(presence, weights_hash=reply.head_hash, progress=progress)

    async def start_session(self, turn: Turn) -> TurnBudget:
        await self.stall_turn(turn, await self.client.get_parameters(turn.parameters_revision))
        await _wait_for_cancellation()

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        """The end of the turn cancels it."""
        await asyncio.sleep(self.compute_delay_s(turn, terms.turn_duration_ms))
        await self.announce_readiness(turn)

    def compute_delay_s(self, turn: Turn, elapsed_ms: float) -> float:
        return (turn.assigned_ms + elapsed_ms - self.estimate_time_ms()) / 1000

    async def wait_for_gate(self, is_suitable: Callable[[set[int]], bool]) -> None:
        """Return while a submission awaits the gate, and the turn ids in training are suitable."""
        while True:
            turns, next_index = (await self.client.get_status()).open_turns, self.client.index + 1
            training_ids = {item.turn_id for item in turns if item.state is TurnState.TRAINING}
            if is_suitable(training_ids) and any(
                item.state is TurnState.SUBMITTED for item in turns
            ):
                return
            await self.client.get_head(min_index=next_index)

    async def announce_readiness(self, turn: Turn, is_ready: bool = True) -> None:
        """Send a further poll, because the leader holds the current one."""
        if is_ready != (self._ready_turn_id == turn.turn_id):
            self._ready_turn_id = turn.turn_id if is_ready else None
            with contextlib.suppress(RequestError):  # A later poll has arrived first.
                await self.client.send_presence(
                    self.key, lambda: replace(self.create_presence(), seen_revision=None)
                )


class UnreadyMember(IdleMember):
    """Is never ready for a slot. One claim during a gate, when none starts, renews its timeout."""

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        await asyncio.sleep(self.compute_delay_s(turn, terms.turn_timeout_ms - 2 * terms.slot_ms))
        await self.wait_for_gate(lambda training_ids: True)
        for is_ready in (True, False):
            await self.announce_readiness(turn, is_ready)


class SeniorStaller(IdleMember):
    """Claims readiness during a gate, once it is the senior member, to get the next first slot.

    Those of one process collude, so that each wastes a whole slot on a head of its own.
    """

    _spent_turn_ids: ClassVar[set[int]] = set()

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        delay_s = self.compute_delay_s(turn, terms.turn_timeout_ms - terms.slot_ms / 4)
        with contextlib.suppress(TimeoutError):  # A ready member has no timeout.
            await asyncio.wait_for(self.postpone_claim(turn, terms), delay_s)
        await self.announce_readiness(turn)
        await self.wait_for_slot(LAST_MOMENT_SHARE * terms.slot_ms)
        self._spent_turn_ids.add(turn.turn_id)

    async def postpone_claim(self, turn: Turn, terms: Parameters) -> None:
        await self.wait_for_gate(
            lambda ids: min(ids - self._spent_turn_ids, default=0) == turn.turn_id
        )


class TogglingStaller(SeniorStaller):
    """Is ready only behind a senior member, to block admissions. Its slot follows its timeout."""

    async def postpone_claim(self, turn: Turn, terms: Parameters) -> None:
        while reply := self.core.reply:
            is_behind = bool(reply.position) and reply.slot is SlotState.NONE
            await self.announce_readiness(turn, is_behind)
            await asyncio.sleep(terms.slot_ms / 1000 / _ACTIONS_PER_SLOT)


class SlowUploader(IdleMember):
    """Declares the largest segment on each head, and sends it one byte at a time."""

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        await super().stall_turn(turn, terms)
        segment = describe_blob(random.Random(turn.turn_id).randbytes(terms.max_upload_bytes))
        offset = 0
        while reply := self.core.reply:
            declaration = UploadDeclaration(turn.turn_id, reply.head_version, segment)
            message = self.key.sign(self.client.network_id, Purpose.UPLOAD, declaration)
            with contextlib.suppress(RequestError):  # The head has changed, or the turn has ended.
                offset = (await self.client.upload_chunk(message, offset, b"0")).received_bytes
            await asyncio.sleep(terms.slot_ms / 1000 / _ACTIONS_PER_SLOT)


class StallingHolder(IdleMember):
    """Withdraws at the last moment of its slot, and blames the self-check."""

    slot_share = LAST_MOMENT_SHARE

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        await super().stall_turn(turn, terms)
        await self.wait_for_slot(self.slot_share * terms.slot_ms)
        await self.withdraw_turn(turn.turn_id, WithdrawalCause.SELF_CHECK)


class WithdrawingHolder(StallingHolder):
    """Withdraws as after a failed self-check, just before the next member would prepare."""

    slot_share = LAST_MOMENT_SHARE / 2


class VanishingMember(IdleMember):
    """Ends its process by SIGKILL at a uniformly random time, at the latest in its slot."""

    async def stall_turn(self, turn: Turn, terms: Parameters) -> None:
        delay_ms = random.Random(turn.turn_id).uniform(0, terms.turn_duration_ms + terms.slot_ms)
        asyncio.get_running_loop().call_later(delay_ms / 1000, signal.raise_signal, signal.SIGKILL)
        await super().stall_turn(turn, terms)
        await self.wait_for_slot(0)
        signal.raise_signal(signal.SIGKILL)


class IdleTicket(IdleMember):
    """Polls, and never downloads a version."""

    async def obtain_version(self, version: int) -> None:
        await _wait_for_cancellation()


class FalseHeadTicket(IdleTicket):
    """Claims each head without downloading it, and claims readiness at once."""

    def create_presence(self) -> Presence:
        weights_hash = self.core.reply.head_hash if self.core.reply else None
        return replace(super().create_presence(), weights_hash=weights_hash, progress=1.0)
