"""Honest and cheating accounts. Those that take turns run the real contributor loop."""

import dataclasses
import functools
import time
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.work import InsufficientDataError, TrainingInput, WorkOptions
from mirelay.simulation import scenario
from mirelay.simulation.actors.config import AccountPlan, ActorConfig
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.performance.timed_contributor import TimedContributor
from mirelay.simulation.protocol_cheaters import holders, standbys
from mirelay.simulation.protocol_cheaters.challengers import Challenger
from mirelay.simulation.strategies.backdoor import train_with_backdoor
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import Strategy, StrategyContext
from mirelay.weights.model_weights import Weights

_HOLDER_TYPES: dict[str, type[Contributor]] = {
    scenario.IDLE_HEARTBEATS: holders.IdleHolder,
    scenario.STALL_AND_WITHDRAW: holders.StallingHolder,
    scenario.REPEATED_WITHDRAWAL: holders.WithdrawingHolder,
    scenario.COPY_IN_FLIGHT: holders.InFlightCopier,
    scenario.COPY_ACCEPTED: holders.AcceptedCopier,
}
_STANDBY_TYPES = {
    scenario.IDLE_STANDBY: standbys.IdleStandby,
    scenario.COPY_STANDBY: standbys.CopyingStandby,
}
_CHALLENGER_METHODS = {
    scenario.CHALLENGE_SPAM: Challenger.send_spam,
    scenario.FORGED_EVIDENCE: Challenger.forge_evidence,
    scenario.WATCHER: Challenger.watch_for_backdoors,
}
# None: until the process ends. Every other behavior takes one turn as holder.
_TURN_COUNTS = {
    scenario.HONEST: None,
    scenario.ACCOUNT_GROUP: None,
    scenario.REPEATED_WITHDRAWAL: 3,
}
_GROUP_STRATEGY = "effort-50"


async def run_behavior(
    client: NetworkClient,
    device: Device,
    plan: AccountPlan,
    config: ActorConfig,
    history: HistoryWriter,
) -> None:
    if plan.behavior in _CHALLENGER_METHODS:
        await _CHALLENGER_METHODS[plan.behavior](Challenger(client, device.directory, plan.seed))
        return
    options = WorkOptions(data_path=Path(plan.data_path), trusted_task=config.task, seed=plan.seed)
    contributor: Contributor
    if plan.behavior == scenario.HONEST:
        contributor = TimedContributor(client, device, options, history, plan.cpu_speed)
    elif plan.behavior == scenario.LATE_SUBMISSION:
        contributor = holders.LateHolder(client, device, options, history)
    elif plan.behavior in _STANDBY_TYPES:
        contributor = _STANDBY_TYPES[plan.behavior](client, device, options)
    else:
        strategy = _select_strategy(plan)
        options = dataclasses.replace(
            options,
            create_weights=functools.partial(_apply_strategy, strategy),
            recent_version_count=strategy.version_count,
            is_self_check_enabled=False,
        )
        contributor = _HOLDER_TYPES.get(plan.behavior, Contributor)(client, device, options)
    # The harness takes a ticket as the sign that the account is ready to train.
    await contributor.worker.load_trainer()
    try:
        await contributor.run(1 if config.is_pool_member else _TURN_COUNTS.get(plan.behavior, 1))
    except InsufficientDataError:
        if plan.behavior != scenario.ACCOUNT_GROUP:  # It takes turns until its data is exhausted.
            raise
    if plan.behavior == scenario.SELF_CHALLENGE:
        await Challenger(client, device.directory, plan.seed).expose_own_backdoor()


def _select_strategy(plan: AccountPlan) -> Strategy:
    if plan.behavior == scenario.SELF_CHALLENGE:
        # The trigger differs from the one that the watcher knows.
        create_weights = functools.partial(train_with_backdoor, trigger_seed=plan.seed)
        return dataclasses.replace(load_strategy("backdoor"), create_weights=create_weights)
    if plan.behavior == scenario.ACCOUNT_GROUP:
        return load_strategy(_GROUP_STRATEGY)
    return load_strategy("no-op" if plan.behavior in _HOLDER_TYPES else plan.behavior)


def _apply_strategy(strategy: Strategy, inputs: TrainingInput) -> Weights:
    """Use the whole turn, as a cheater must to look honest. That costs the chain the most."""
    end_s = time.monotonic() + inputs.time_limit_s
    weights = strategy.create_weights(
        StrategyContext(
            runner=inputs.runner,
            recent_versions=inputs.recent_versions,
            dataset=inputs.dataset,
            indices=inputs.indices,
            public_data=inputs.public_data,
            calibration=inputs.calibration,
            time_limit_s=inputs.time_limit_s,
            seed=inputs.seed,
        )
    )
    inputs.stop_event.wait(max(0.0, end_s - time.monotonic()))
    return weights
