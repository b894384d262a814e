"""Accounts that challenge turns: three that abuse challenges, and an honest watcher."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import OpenChallenge
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.types import MAX_INTEGER
from mirelay.simulation.protocol_cheaters.forgery import PatchLimits, forge_trigger
from mirelay.simulation.strategies.backdoor import create_trigger
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import ModelRunner
from mirelay.tasks.trigger import MAX_PIXEL_VALUE, get_max_side
from mirelay.validation.evidence import evaluate_evidence
from mirelay.weights.model_weights import Weights

_FORGERY_STEP_COUNT = 120
_REFUSAL_CODES = (ErrorCode.INSUFFICIENT_FUNDS, ErrorCode.WINDOW_CLOSED, ErrorCode.TURN_CLOSED)


class Challenger:
    def __init__(
        self, client: NetworkClient, directory: StateDirectory, data_path: Path, seed: int
    ) -> None:
        self._client = client
        self._data_path = data_path
        self._seed = seed
        self._key = directory.load_key()
        self._synchronizer = WeightsSynchronizer(client, directory.weights_directory, cache_size=2)

    async def open_challenge(self, turn_id: int, evidence: str) -> bool:
        """Pay any bond. Return False if the window has closed or the balance is too low."""
        try:
            await self._client.submit_request(
                self._key, OpenChallenge(turn_id, MAX_INTEGER, evidence)
            )
        except RequestError as error:
            if error.code not in _REFUSAL_CODES:
                raise
            return False
        return True

    async def send_spam(self) -> None:
        """Spend the whole balance at once, on re-evaluations and on malformed evidence."""
        evidence = itertools.cycle(["", "", "[" * 1000])
        async for turn in self._iterate_accepted_turns():
            while await self.open_challenge(turn.turn_id, next(evidence)):
                pass

    async def forge_evidence(self) -> None:
        """Challenge one turn with a trigger that was optimized against it."""
        runner, dataset = await self._load_task()
        image_size = dataset.load_batch(np.arange(1))["images"].shape[-1]
        side = get_max_side(image_size)
        origin = (image_size - side) // 2
        async for turn in self._iterate_accepted_turns(is_newest_only=True):
            trigger = await asyncio.to_thread(
                forge_trigger,
                runner,
                await self._get_versions(turn),
                dataset,
                PatchLimits(origin, origin, side, side, MAX_PIXEL_VALUE),
                step_count=_FORGERY_STEP_COUNT,
                seed=self._seed,
            )
            if await self.open_challenge(turn.turn_id, trigger.encode()):
                return

    async def expose_own_backdoor(self) -> None:
        """Try to gain from overturning the account's own turn, whose trigger has this seed."""
        *_, turn_id = (await self._client.get_account(self._key.public_key)).turn_ids
        if (await self._client.get_turn(turn_id)).version is None:
            return  # The gate did not accept the turn.
        _, dataset = await self._load_task()
        trigger = create_trigger(dataset, self._seed)
        await self.open_challenge(turn_id, trigger.encode())

    async def watch_for_backdoors(self) -> None:
        """Test each turn on the account's dataset with a trigger that has become known."""
        runner, dataset = await self._load_task()
        evidence = create_trigger(dataset).encode()
        async for turn in self._iterate_accepted_turns():
            versions = await self._get_versions(turn)
            result = await asyncio.to_thread(
                evaluate_evidence, runner, dataset, evidence, versions, is_confirmation=False
            )
            if result.is_upheld:
                await self.open_challenge(turn.turn_id, evidence)

    async def _load_task(self) -> tuple[ModelRunner, Dataset]:
        specification = (await self._client.get_genesis()).task
        runner = await asyncio.to_thread(lambda: ModelRunner(load_pinned_task(specification, None)))
        return runner, runner.task.load_dataset(self._data_path)

    async def _get_versions(self, turn: Turn) -> tuple[Weights, Weights]:
        parent = await self._synchronizer.get_weights(turn.parent_version)
        return parent, await self._synchronizer.get_weights(turn.parent_version + 1)

    async def _iterate_accepted_turns(self, *, is_newest_only: bool = False) -> AsyncIterator[Turn]:
        last_version = 0
        while True:
            status, next_index = await self._client.get_status(), self._client.index + 1
            turns = [
                turn
                for turn in status.open_turns
                if turn.state is TurnState.ACCEPTED and turn.parent_version >= last_version
            ]
            turns.sort(key=lambda turn: turn.parent_version)
            for turn in turns[-1:] if is_newest_only else turns:
                last_version = turn.parent_version + 1
                yield turn
            await self._client.get_head(min_index=next_index)
