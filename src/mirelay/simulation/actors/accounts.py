"""Creates the keys, vouchers and plans of the accounts that take turns."""

from pathlib import Path

from msgspec.structs import replace

from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import get_min_example_count
from mirelay.operator.administration import Operator
from mirelay.simulation.actors.config import AccountPlan
from mirelay.simulation.actors.pool import assign_processes
from mirelay.simulation.actors.schedule import ScriptedTurn, create_schedule
from mirelay.simulation.history import AccountCreated, HistoryWriter
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.preparation import PreparedNetwork
from mirelay.simulation.scenario import (
    CHALLENGE_SPAM,
    COLLUDING_PAIR,
    HONEST,
    SCRIPTED_SHARE,
    SELF_CHALLENGE,
    SLOW_LINK,
    VANISH,
    WATCHER,
    Scenario,
)

# The funds of behaviors that need more than one deposit, for bonds.
_DEPOSIT_COUNTS = {SELF_CHALLENGE: 4, CHALLENGE_SPAM: 8, WATCHER: 8}


class Accounts:
    """The paths in `plans` are relative to `directory`, so a plan can move to another machine."""

    def __init__(
        self, scenario: Scenario, network: PreparedNetwork, directory: Path, history: HistoryWriter
    ) -> None:
        self.behaviors: dict[str, str] = {}  # By account id.
        self._scenario = scenario
        self._network = network
        self._directory = directory
        self._history = history
        self._slow_link_paths = iter(network.contributor_data.slow_link_paths)
        self._operator = Operator.load(network.layout.directory)
        self.plans = self._create_pool() if scenario.dataset else self._create_honest_accounts()
        turn_count = network.contributor_data.expected_turn_count
        schedule = create_schedule(replace(scenario, turn_count=turn_count))
        self.plans += map(self._create_scripted_account, schedule)

    def _create_honest_accounts(self) -> list[AccountPlan]:
        return [
            self._create_honest_account(path, index)
            for index, path in enumerate(self._network.contributor_data.collection_paths)
        ]

    def _create_pool(self) -> list[AccountPlan]:
        data, process_count = self._network.contributor_data, self._scenario.population.honest_count
        min_count = get_min_example_count(self._network.runner.task)
        process_indices = assign_processes(data.collection_sizes, min_count, process_count)
        plans = list(map(self._create_honest_account, data.collection_paths, process_indices))
        for index in {plan.share: index for index, plan in enumerate(plans)}.values():
            plans[index] = replace(plans[index], stage_voucher=self._operator.issue_voucher(1))
        return plans

    def _create_honest_account(self, data_path: Path, process_index: int) -> AccountPlan:
        turn = ScriptedTurn(HONEST, 0, 1 if self._scenario.dataset else None)
        plan = self._create_account(turn, data_path)
        return replace(plan, share=f"{HONEST}-{process_index}")

    def _create_scripted_account(self, turn: ScriptedTurn) -> AccountPlan:
        shard = self._network.contributor_data.cheater_path
        if turn.behavior == SLOW_LINK:  # The gate refuses training on shared examples.
            shard = next(self._slow_link_paths, shard)
        plan = self._create_account(turn, shard)
        if turn.behavior != COLLUDING_PAIR:
            return plan
        colluder = self._create_account(turn, shard)
        return replace(plan, behavior="sabotage", colluder=replace(colluder, behavior="repair"))

    def _create_account(self, turn: ScriptedTurn, shard: Path) -> AccountPlan:
        # An account that queues throughout the run can continue even if it loses every deposit.
        deposit_count = turn.turn_count or self._scenario.turn_count + 1
        deposit_count = _DEPOSIT_COUNTS.get(turn.behavior, deposit_count)
        index = len(self.behaviors)
        kind = turn.behavior if turn.behavior in (HONEST, VANISH) else "cheater"
        state_directory = f"actors/{kind}-{index}"
        state = StateDirectory(self._directory / state_directory)
        state.initialize(self._operator.invite)
        account_id = state.load_key().public_key
        self.behaviors[account_id] = turn.behavior
        self._history.write_record(AccountCreated(account_id, turn.behavior))
        return AccountPlan(
            account_id=account_id,
            behavior=turn.behavior,
            share=SCRIPTED_SHARE,
            release_version=turn.release_version,
            queue_position=turn.queue_position,
            turn_count=turn.turn_count,
            state_directory=state_directory,
            data_path=str(shard.relative_to(self._directory)),
            voucher=self._operator.issue_voucher(deposit_count * self._network.deposit),
            seed=index,
            cpu_speed=draw_cpu_speed(self._scenario, index),
        )
