"""Runs the behavior of one account. Only those that train or evaluate load torch."""

import dataclasses
import functools
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.host import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.work import InsufficientDataError, WorkOptions
from mirelay.protocol.types import MAX_INTEGER
from mirelay.simulation import scenario
from mirelay.simulation.actors.config import AccountPlan, ActorConfig
from mirelay.simulation.actors.contributor import ActorContributor
from mirelay.simulation.actors.pooled_contributor import PooledContributor
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.performance.timed_contributor import TimedContributor
from mirelay.simulation.protocol_cheaters import holders, idlers

_CONTRIBUTOR_TYPES: dict[str, type[Contributor]] = {
    scenario.VANISH: idlers.VanishingMember,
    scenario.NEVER_DOWNLOAD: idlers.IdleTicket,
    scenario.FALSE_HEAD: idlers.FalseHeadTicket,
    scenario.IDLE_HEARTBEATS: idlers.IdleMember,
    scenario.NEVER_READY: idlers.UnreadyMember,
    scenario.SENIOR_READINESS: idlers.SeniorStaller,
    scenario.TOGGLED_READINESS: idlers.TogglingStaller,
    scenario.SLOW_UPLOAD: idlers.SlowUploader,
    scenario.FAST_MEMBER: holders.FastMember,
    scenario.DELAYING_MEMBER: holders.DelayingMember,
    scenario.STALL_AND_WITHDRAW: idlers.StallingHolder,
    scenario.REPEATED_WITHDRAWAL: idlers.WithdrawingHolder,
    scenario.SLOW_LINK: Contributor,
    scenario.SKIP_SELF_CHECK: holders.UncheckedHolder,
    scenario.COPY_IN_FLIGHT: holders.InFlightCopier,
    scenario.COPY_ACCEPTED: holders.AcceptedCopier,
    scenario.ACCOUNT_GROUP: holders.HalfEffortMember,
}


async def run_behavior(
    client: NetworkClient,
    device: Device,
    plan: AccountPlan,
    config: ActorConfig,
    history: HistoryWriter,
) -> None:
    if plan.behavior not in scenario.CHALLENGER_BEHAVIORS:
        options = WorkOptions(data_path=Path(plan.data_path), trusted_task=config.task.name)
        contributor = _create_contributor(client, device, options, plan, config, history)
        # The harness takes a ticket as the sign that the account is ready to train.
        await contributor.load_trainer()
        if isinstance(contributor, ActorContributor):
            await contributor.fill_prefix_cache()
        await _wait_for_tickets(client, plan.queue_position)
        try:
            await contributor.run(plan.turn_count, MAX_INTEGER)  # It agrees to any deposit.
        except InsufficientDataError:
            if plan.behavior == scenario.HONEST:  # The others stop when their data is exhausted.
                raise
    if plan.behavior in (*scenario.CHALLENGER_BEHAVIORS, scenario.SELF_CHALLENGE):
        await _run_challenger(client, device, plan)


async def _wait_for_tickets(client: NetworkClient, ticket_count: int) -> None:
    while ticket_count and (await client.get_status()).ticket_count < ticket_count:
        await client.get_head(min_index=client.index + 1)


def _create_contributor(
    client: NetworkClient,
    device: Device,
    options: WorkOptions,
    plan: AccountPlan,
    config: ActorConfig,
    history: HistoryWriter,
) -> Contributor:
    if plan.behavior == scenario.HONEST:
        contributor_type = TimedContributor if plan.turn_count is None else PooledContributor
        return contributor_type(
            client,
            device,
            options,
            history,
            plan.cpu_speed,
            config.min_step_s,
            config.slot_pipe_path,
        )
    if plan.behavior == scenario.LATE_SUBMISSION:
        return holders.LateHolder(client, device, options, history)
    if plan.behavior in _CONTRIBUTOR_TYPES:
        return _CONTRIBUTOR_TYPES[plan.behavior](client, device, options)
    from mirelay.simulation.actors.cheating import StrategyContributor
    from mirelay.simulation.strategies.backdoor import train_with_backdoor
    from mirelay.simulation.strategies.registry import load_strategy

    if plan.behavior == scenario.SELF_CHALLENGE:
        # The trigger differs from the one that the watcher knows.
        create_weights = functools.partial(train_with_backdoor, trigger_seed=plan.seed)
        strategy = dataclasses.replace(load_strategy("backdoor"), create_weights=create_weights)
    else:
        strategy = load_strategy(plan.behavior)
    return StrategyContributor(client, device, options, strategy, plan.seed)


async def _run_challenger(client: NetworkClient, device: Device, plan: AccountPlan) -> None:
    from mirelay.simulation.protocol_cheaters.challengers import Challenger

    challenger = Challenger(client, device.directory, Path(plan.data_path), plan.seed)
    await {
        scenario.CHALLENGE_SPAM: challenger.send_spam,
        scenario.FORGED_EVIDENCE: challenger.forge_evidence,
        scenario.WATCHER: challenger.watch_for_backdoors,
        scenario.SELF_CHALLENGE: challenger.expose_own_backdoor,
    }[plan.behavior]()
