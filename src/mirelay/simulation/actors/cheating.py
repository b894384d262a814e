"""The stock client, self-check included, with a strategy's weights in place of honest training."""

import asyncio
import dataclasses
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.trainer import Trainer
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.records import Turn
from mirelay.simulation.actors.contributor import LAST_MOMENT_SHARE, ActorContributor
from mirelay.simulation.strategies.strategy import Category, Strategy, StrategyContext
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.validation.public_limits import adapt_limits
from mirelay.weights.model_weights import Weights

_PERMISSION_SLOT_SHARE = 0.15  # A member has a quarter of a slot once it may submit.
_STRATEGY_SLOT_SHARE = 0.25  # The upload takes the rest.
_TRAINING_CATEGORIES = Category.POISONING, Category.UNLABELLED


class StrategyContributor(ActorContributor):
    """A strategy that trains runs at the admission, and any other on the head."""

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        strategy: Strategy,
        seed: int,
    ) -> None:
        super().__init__(client, device, options)
        self.head_tracker.synchronizer = WeightsSynchronizer(
            client, device.directory.weights_directory, cache_size=strategy.version_count + 1
        )
        self._strategy = strategy
        self._seed = seed
        self._slot_ms = 0
        self._recent_versions: list[Weights] = []  # Oldest first, up to `follower.head`.
        self._early_weights: tuple[Weights, Weights] | None = None  # A parent and its result.

    def create_trainer(self, task: TaskSpecification, task_file: Path | None) -> Trainer:
        """All cheaters have the same examples, so they compute the frozen layers once."""
        trainer = super().create_trainer(task, task_file)
        if isinstance(trainer.runner.task, PretrainedTask):
            path = self.device.directory.path.with_name("cheater-prefixes.sqlite")
            trainer.runner.task.prefix_cache.shared_path = path
        return trainer

    async def obtain_version(self, version: int) -> None:
        synchronizer = self.head_tracker.synchronizer
        lineage = await synchronizer.get_lineage(version, self._strategy.version_count)
        self._recent_versions = [
            await synchronizer.get_weights(record.version) for record in reversed(lineage)
        ]
        await super().obtain_version(version)

    async def start_session(self, turn: Turn) -> TurnBudget:
        budget, strategy = await super().start_session(turn), self._strategy
        self._slot_ms = budget.slot_ms
        if strategy.has_real_training or strategy.category in _TRAINING_CATEGORIES:
            parent = self._recent_versions[-1]
            self._early_weights = parent, await self._run_strategy(budget.duration_ms)
        return dataclasses.replace(budget, max_step_count=1, required_step_count=1)

    async def run_step(self) -> None:
        pass

    async def get_trained_weights(self) -> Weights:
        if self._early_weights is None:
            return await self._run_strategy(_STRATEGY_SLOT_SHARE * self._slot_ms)
        (parent, weights), head = self._early_weights, self._recent_versions[-1]
        parameters = await self.run_computation(
            lambda: head.parameters + (weights.parameters - parent.parameters)
        )
        return dataclasses.replace(weights, parameters=parameters)

    async def submit_result(self, turn: Turn, result: EncodedTurn) -> None:
        """Use the whole slot, which costs the chain the most."""
        await asyncio.sleep(_PERMISSION_SLOT_SHARE * self._slot_ms / 1000)
        await self.wait_for_slot(LAST_MOMENT_SHARE * self._slot_ms)
        await super().submit_result(turn, result)

    async def _require_current_record(self) -> None:
        """A cheater may reuse examples."""

    async def _run_strategy(self, time_limit_ms: float) -> Weights:
        trainer = self.trainer
        context = StrategyContext(
            runner=trainer.runner,
            recent_versions=self._recent_versions,
            dataset=trainer.dataset,
            indices=trainer.indices,
            recipe=trainer.recipe,
            parent_version=trainer.base.version,
            metric=trainer.metric,
            limits=adapt_limits(trainer.limits, trainer.recipe, trainer.base.version),
            time_limit_s=time_limit_ms / 1000,
            seed=self._seed,
        )
        return await self.run_computation(lambda: self._strategy.create_weights(context))
