"""Members and tickets that train nothing and waste the chain's time. They do not load torch."""

import asyncio
import random
import signal
from typing import NoReturn

from msgspec.structs import replace

from mirelay.contributor.host import Contributor
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.submission import EncodedTurn
from mirelay.protocol.api import Presence
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.records import Turn

_DEADLINE_MARGIN_SHARE = 0.25  # Of the time from `due_ms` to `deadline_ms`.


async def _wait_for_cancellation() -> NoReturn:
    while True:
        await asyncio.Event().wait()


class IdleMember(Contributor):
    """Follows the head, and sends heartbeats until the turn expires."""

    def create_presence(self) -> Presence:
        """Claim half a lease, which is always admitted, to get an honest holder's time."""
        reply = self.core.reply
        latency_ms = 2 * reply.poll_interval_ms if reply and reply.head else 0
        return replace(super().create_presence(), latency_ms=latency_ms)

    async def load_trainer(self) -> None:
        pass

    async def start_session(self, turn: Turn) -> TurnBudget:
        terms = await self.client.get_parameters(turn.parameters_revision)
        return TurnBudget(
            interval_ms=terms.interval_ms, max_step_count=1, byte_count=2, step_ms=1, encode_ms=0
        )

    async def run_step(self) -> None:
        pass

    async def rebase_session(self) -> None:
        pass

    async def encode_result(self, turn: Turn, byte_share: float) -> EncodedTurn:
        await self.hold_turn(turn)
        await _wait_for_cancellation()

    async def check_result(self, turn: Turn, result: EncodedTurn) -> EncodedTurn:
        return result

    async def withdraw_turn(self, turn_id: int, cause: WithdrawalCause) -> None:
        if cause is WithdrawalCause.OUT_OF_TIME:  # A withdrawal would end the stall early.
            await _wait_for_cancellation()
        await super().withdraw_turn(turn_id, cause)

    async def hold_turn(self, turn: Turn) -> None:
        """Runs once the turn's role is holder."""

    async def sleep_until(self, time_ms: float | None) -> None:
        await asyncio.sleep(((time_ms or 0) - self.estimate_time_ms()) / 1000)


class StallingHolder(IdleMember):
    """Withdraws just before the deadline, and blames the self-check."""

    async def hold_turn(self, turn: Turn) -> None:
        terms = await self.client.get_parameters(turn.parameters_revision)
        await self.sleep_until((turn.deadline_ms or 0) - _DEADLINE_MARGIN_SHARE * terms.slack_ms)
        await self.withdraw_turn(turn.turn_id, WithdrawalCause.SELF_CHECK)


class WithdrawingHolder(IdleMember):
    """Withdraws at `due_ms`, exactly as after a failed self-check."""

    async def hold_turn(self, turn: Turn) -> None:
        await self.sleep_until(turn.due_ms)
        await self.withdraw_turn(turn.turn_id, WithdrawalCause.SELF_CHECK)


class VanishingMember(IdleMember):
    """Ends its process by SIGKILL, at a uniformly random time of the turn."""

    async def start_session(self, turn: Turn) -> TurnBudget:
        terms = await self.client.get_parameters(turn.parameters_revision)
        delay_s = random.Random(turn.turn_id).random() * terms.turn_duration_ms / 1000
        asyncio.get_running_loop().call_later(delay_s, signal.raise_signal, signal.SIGKILL)
        return await super().start_session(turn)

    async def hold_turn(self, turn: Turn) -> None:
        await self.sleep_until(turn.due_ms)  # A pipeline that is not full has shorter turns.
        signal.raise_signal(signal.SIGKILL)


class IdleTicket(IdleMember):
    """Polls, and never downloads a version."""

    async def obtain_version(self, version: int) -> None:
        await _wait_for_cancellation()


class FalseHeadTicket(IdleTicket):
    """Claims each head without downloading it, and sends heartbeats until the turn expires."""

    def create_presence(self) -> Presence:
        reply = self.core.reply
        return replace(super().create_presence(), weights_hash=reply.head_hash if reply else None)
