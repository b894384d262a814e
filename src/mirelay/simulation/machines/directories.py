"""Writes the self-contained directory of each further machine."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout, save_invite
from mirelay.operator.configuration.node_files import copy_private_data
from mirelay.protocol.network import Role
from mirelay.simulation.actors.config import AccountPlan
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME, RunDescription
from mirelay.simulation.light_clients.accounts import derive_key_seed
from mirelay.simulation.machines.plan import (
    MACHINES_DIRECTORY_NAME,
    MachinePlan,
    save_clock_offset,
)
from mirelay.simulation.machines.stages import Stage
from mirelay.simulation.preparation import PreparedNetwork
from mirelay.simulation.scenario import LIGHT_SHARE, REFERENCE_SHARE, Scenario


def write_machine_directories(
    description: RunDescription,
    network: PreparedNetwork,
    accounts: Sequence[AccountPlan],
    directory: Path,
) -> None:
    """Move each machine's nodes and accounts out of `directory`, and copy their datasets.

    The operator's keys stay.
    """
    save_clock_offset(directory)
    operator = Operator.load(network.layout.directory)
    accounts_by_machine = distribute_accounts(description.scenario, accounts)
    for name, shares in description.scenario.machines.items():
        plan = MachinePlan(
            name=name,
            description=description,
            accounts=tuple(accounts_by_machine[name]),
            stage_vouchers={
                stage: operator.issue_voucher(1)
                for stage in (Stage.CLIENTS_STOPPED, Stage.OBSERVED)
            },
            light_key_seed=derive_key_seed(operator) if LIGHT_SHARE in shares else None,
            honest_shards=tuple(
                str(path.relative_to(directory))
                for path in network.contributor_data.collection_paths
            ),
            test_data_path=network.test_data_path.name,
        )
        target = directory / MACHINES_DIRECTORY_NAME / name
        layout = NetworkLayout(target / NETWORK_DIRECTORY_NAME)
        layout.operator_directory.mkdir(parents=True)
        save_invite(layout.operator_directory, operator.invite)
        for role in Role:
            for index in plan.list_node_indices(role):
                source = network.layout.get_node_directory(role, index)
                source.rename(layout.get_node_directory(role, index))
        _transfer_accounts(plan, directory, target)
        if REFERENCE_SHARE in shares:
            copy_private_data(network.test_data_path, target / plan.test_data_path)
        plan.save(target)


def distribute_accounts(
    scenario: Scenario, accounts: Iterable[AccountPlan]
) -> dict[str, list[AccountPlan]]:
    """The accounts of a share go to its machines in rotation."""
    accounts_by_machine: dict[str, list[AccountPlan]] = {name: [] for name in scenario.machines}
    for index, account in enumerate(accounts):
        if names := scenario.list_machines(account.share):
            accounts_by_machine[names[index % len(names)]].append(account)
    return accounts_by_machine


def _transfer_accounts(plan: MachinePlan, source: Path, target: Path) -> None:
    data_paths = {account.data_path for account in plan.accounts}
    if REFERENCE_SHARE in plan.shares:
        data_paths.update(plan.honest_shards)
    for path in data_paths:
        (target / path).parent.mkdir(exist_ok=True)
        copy_private_data(source / path, target / path)
    for path in _list_state_directories(plan.accounts):
        (target / path).parent.mkdir(exist_ok=True)
        (source / path).rename(target / path)


def _list_state_directories(accounts: Iterable[AccountPlan]) -> Iterator[str]:
    for account in accounts:
        yield account.state_directory
        if account.colluder is not None:
            yield account.colluder.state_directory
