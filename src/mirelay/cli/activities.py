"""Describes in plain words what `check` and `contribute` are doing."""

import asyncio
import time
from typing import NoReturn

from mirelay.cli.contributor_text import format_stall, format_wait
from mirelay.cli.progress import Activity, Bar, DownloadTracker, create_transfer_bar
from mirelay.client.overviews import fetch_best_overview
from mirelay.contributor.check.readiness import ReadinessCheck
from mirelay.contributor.host import Contributor
from mirelay.protocol.api import PresenceReply, QueueState, SlotState
from mirelay.protocol.errors import RequestError
from mirelay.protocol.overview import Overview
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.stalls import NO_VALIDATOR, Stall, StallScope
from mirelay.scheduling.waiting import estimate_wait

_FIRST_REPLY_INTERVAL_S = 0.1
_MIN_OVERVIEW_INTERVAL_S = 5.0
_MAX_OVERVIEW_INTERVAL_S = 30.0
_OVERVIEW_TIMEOUT_S = 30.0
_SILENCE_MS = 10_000  # Beyond the poll interval, and longer than an election.
_SLOT_DESCRIPTIONS = {
    SlotState.NONE: "ready, and waiting for its slot.",
    SlotState.PREPARE: "preparing the result, in case the turn ahead fails.",
    SlotState.SUBMIT: "yours can be the next version.",
}


class CheckActivity:
    def __init__(self, check: ReadinessCheck) -> None:
        self._check = check
        self._download = DownloadTracker()

    def get_activity(self) -> Activity:
        practice = self._check.practice
        if not self._check.is_link_measured:
            return Activity("Measuring the link.")
        if bars := self._download.list_bars(practice.head_tracker.synchronizer.missing_bytes):
            return Activity("Downloading the model.", bars=bars)
        if not practice.step_count:
            return Activity("Loading the data and the model.")
        if practice.progress < 1:
            bar = _create_training_bar(practice.progress, practice.step_count)
            return Activity("Training a practice turn.", bars=(bar,))
        return Activity("Checking the result.")


class ContributorActivity:
    def __init__(self, contributor: Contributor) -> None:
        self._contributor = contributor
        self._download = DownloadTracker()
        self._overview: Overview | None = None
        self._is_leader_pending = False

    async def refresh_overview(self) -> NoReturn:
        """Read rarely behind the front of the queue, and not while the turn or the head changes."""
        revision = None
        while True:
            if (reply := self._contributor.core.reply) is None:
                await asyncio.sleep(_FIRST_REPLY_INTERVAL_S)
                continue
            was_stalled = self._overview is not None and self._overview.stall is not None
            if was_stalled or reply.revision in (None, revision):
                await self._update_overview()
            else:  # The turn or the head has changed since the last iteration.
                self._overview = None
            revision = reply.revision
            await asyncio.sleep(_compute_overview_interval_s(reply))

    async def _update_overview(self) -> None:
        try:
            async with asyncio.timeout(_OVERVIEW_TIMEOUT_S):
                overview = await fetch_best_overview(self._contributor.client)
        except (RequestError, TimeoutError):
            self._overview = None
            return
        was_pending = self._is_leader_pending
        stall = overview.stall
        self._is_leader_pending = stall is not None and stall.scope is StallScope.UNKNOWN
        if was_pending or not self._is_leader_pending:
            self._overview = overview

    def get_activity(self) -> Activity:
        contributor = self._contributor
        core, reply = contributor.core, contributor.core.reply
        if core.has_refusal_since(1000 * time.monotonic() - _SILENCE_MS):
            return Activity("Another machine uses this account. Waiting until it stops.")
        if reply is None:
            return Activity("Connecting.")
        bars = self._download.list_bars(contributor.head_tracker.synchronizer.missing_bytes)
        if (machine := core.turn_machine) is not None and machine.pacer is not None:
            bars += (_create_training_bar(machine.progress, machine.pacer.step_count),)
        stall = self._overview.stall if self._overview else None
        silence_ms = contributor.estimate_time_ms() - reply.time_ms - reply.poll_interval_ms
        if silence_ms > _SILENCE_MS and (stall is None or stall.scope is not StallScope.LEDGER):
            return Activity("The network does not answer. Retrying.", bars=bars)
        if stall is not None and _is_blocked(reply, stall):
            prefix = "Waiting" if reply.turn is None else f"Turn {reply.turn.turn_id} is waiting"
            return Activity(f"{prefix} for the network: {format_stall(stall)}", bars=bars)
        if reply.turn is not None:
            return self._describe_turn(reply.turn, bars)
        if core.stop_mode is not None:
            return Activity("Stopping.")
        if not core.is_available:
            return Activity(
                "On battery or outside your hours: no turn until you plug in or they begin. "
                "Your ticket keeps its position."
            )
        if contributor.is_too_slow:
            return Activity("Too slow for a turn: waiting at no cost. Run `mirelay check`.")
        if reply.state is QueueState.CALLED:
            headline = "You were drawn: getting the model and following the turns before yours."
            return Activity(headline, bars=bars)
        if reply.state is QueueState.WAITING:
            return Activity("Waiting in the queue, at no cost.", self._describe_position(reply))
        return Activity("Joining the queue as soon as the balance covers a deposit.")

    def _describe_turn(self, turn: Turn, bars: tuple[Bar, ...]) -> Activity:
        if turn.state is TurnState.SUBMITTED:
            scheduler = self._overview.scheduler if self._overview else None
            state = "The validators are checking it."
            if scheduler and not (scheduler.has_online_validator or scheduler.is_new_leader):
                state = format_stall(NO_VALIDATOR)  # Also if a pause is the first cause.
            return Activity(f"Turn {turn.turn_id}: submitted. {state}")
        if (byte_counts := self._contributor.upload_progress) is not None:
            bars += (create_transfer_bar("Upload", *byte_counts),)
        machine = self._contributor.core.turn_machine
        state = (
            _SLOT_DESCRIPTIONS[machine.slot] if machine and machine.progress == 1 else "training."
        )
        return Activity(f"Turn {turn.turn_id}: {state} Its deposit is locked.", bars=bars)

    def _describe_position(self, reply: PresenceReply) -> str:
        text = f"Position {(reply.position or 0) + 1:,}."
        if (overview := self._overview) is None:
            return text
        wait = estimate_wait(
            overview.ledger, overview.scheduler, overview.stall, reply.position, reply.deferral
        )
        return f"{text} Wait: {format_wait(wait)}."


def _compute_overview_interval_s(reply: PresenceReply) -> float:
    """One second per position, within the limits, and never shorter than the poll interval."""
    interval_s = min(reply.position or 0, _MAX_OVERVIEW_INTERVAL_S)
    return max(interval_s, _MIN_OVERVIEW_INTERVAL_S, reply.poll_interval_ms / 1000)


def _is_blocked(reply: PresenceReply, stall: Stall) -> bool:
    """An assigned turn continues while no other can start."""
    if stall.scope is StallScope.ASSIGNMENT:
        return reply.turn is None
    return stall.scope is StallScope.LEDGER


def _create_training_bar(progress: float, step_count: int) -> Bar:
    return Bar("Training", progress, f"step {step_count}")
