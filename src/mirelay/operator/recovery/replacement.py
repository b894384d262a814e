"""Replaces a replica or a validator while the network runs (journal/replica-replacement.md).

The new key is on disk before the ledger can name it, and the new directory appears only after the
commit. Repeating an interrupted call therefore completes the same replacement. The exception is a
ledger that cannot commit until the successor runs (journal/bugs/F76-interrupted-replacement.md).
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.membership import list_replica_ids
from mirelay.client.network_client import NetworkClient
from mirelay.client.task_files import fetch_task
from mirelay.operator.administration import Operator
from mirelay.operator.configuration import layout as names
from mirelay.operator.configuration.node_files import NodeWriter
from mirelay.operator.configuration.specification import (
    ReplicaSpecification,
    check_distinct_ports,
    check_host_encoding,
)
from mirelay.operator.monitoring.health import fetch_replica_health, get_majority_count
from mirelay.operator.recovery.key_epochs import load_issued_generations, record_issued_generation
from mirelay.operator.recovery.remaining_majority import (
    MAJORITY_TIMEOUT_S,
    POLL_INTERVAL_S,
    fetch_majority_problems,
)
from mirelay.operator.recovery.replaced_addresses import (
    parse_address,
    record_address,
    update_running_peer,
)
from mirelay.operator.recovery.replacement_plan import PlanFile, ReplacementError, ReplacementPlan
from mirelay.operator.threads import run_cancellable_thread
from mirelay.protocol.api import NetworkStatus, ReplicaStatus
from mirelay.protocol.commands import ReplaceMember
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import list_peers
from mirelay.protocol.signing import SigningKey
from mirelay.storage.directories import create_temporary_directory, stage_directory
from mirelay.storage.files import fsync_directory, lock_directory
from mirelay.storage.keys import load_key


async def replace_replica(
    operator: Operator, index: int, output_directory: Path, address_fields: Mapping[str, object]
) -> Member:
    """`address_fields` are the fields of `ReplicaSpecification` that differ from the old ones."""
    if len(list_replica_ids(operator.invite.urls)) == 1:
        raise ReplacementError(
            "The only replica cannot be replaced, because no other one holds the ledger. "
            "Add its successor with `mirelay network add replica`, and then remove it. If its "
            "disk is lost, restore a backup."
        )
    async with _start_replacement(
        operator, Role.REPLICA, index, output_directory, address_fields
    ) as replacement:
        unfinished = replacement.unfinished_plan
        addresses = {member.index: parse_address(member) for member in replacement.replicas}
        previous = replacement.planned_address or addresses[index]
        address = msgspec.convert({**asdict(previous), **address_fields}, ReplicaSpecification)
        if unfinished is not None:
            _require_planned_address(index, previous, address_fields)
        addresses[index] = address
        check_distinct_ports(list(addresses.values()))
        if unfinished is None:
            check_host_encoding(address.host)
        plan = unfinished or replacement.create_plan(address)
        return await replacement.execute_plan(
            plan,
            output_directory,
            lambda writer, path: writer.write_replica(path, plan.member, plan.key, address),
        )


async def replace_validator(
    operator: Operator, index: int, output_directory: Path, secret_data: Path
) -> Member:
    async with _start_replacement(
        operator, Role.VALIDATOR, index, output_directory, {}
    ) as replacement:
        plan = replacement.unfinished_plan or replacement.create_plan(None)
        with create_temporary_directory(operator.directory) as temporary_directory:
            secret_data = await pack_secret_data(
                operator, replacement.client, secret_data, temporary_directory
            )
            return await replacement.execute_plan(
                plan,
                output_directory,
                lambda writer, path: writer.write_validator(
                    path, plan.member, plan.key, secret_data
                ),
            )


async def pack_secret_data(
    operator: Operator, client: NetworkClient, source: Path, directory: Path
) -> Path:
    # Imported here, because the other commands of `mirelay network` do not need NumPy.
    from mirelay.operator.secret_data.secret_check import stage_committed_secret
    from mirelay.tasks.custom.pinning import load_pinned_task

    specification = await fetch_task(client, operator.directory)
    task = await run_cancellable_thread(load_pinned_task, specification, operator.find_task_file())
    data_hash = (await client.get_status()).secret_data_hash
    return await run_cancellable_thread(stage_committed_secret, task, source, directory, data_hash)


class _Replacement:
    def __init__(
        self,
        operator: Operator,
        client: NetworkClient,
        members: list[Member],
        current: Member,
        status: NetworkStatus,
        reported_generation: int,
        output_directory: Path,
        statuses: list[ReplicaStatus],
    ) -> None:
        self.replicas = tuple(
            update_running_peer(member, statuses, client.urls[member.index])
            for member in members
            if member.role is Role.REPLICA
        )
        self._operator = operator
        self.client = client
        self._current = current
        self._status = status
        self._plan_file = PlanFile(operator, current.role, current.index)
        issued_generation = load_issued_generations(operator.directory, current.role)[current.index]
        self._max_generation = max(current.generation, issued_generation, reported_generation)
        self.unfinished_plan: ReplacementPlan | None = None
        self.planned_address: ReplicaSpecification | None = None
        if (plan := self._plan_file.load_plan()) is not None:
            self._max_generation = max(self._max_generation, plan.member.generation)
            if plan.member.generation > current.generation or plan.member == current:
                self.planned_address = plan.address
                self.unfinished_plan = plan if self._can_resume(plan, output_directory) else None

    def create_plan(self, address: ReplicaSpecification | None) -> ReplacementPlan:
        key, current = SigningKey.generate(), self._current
        generation = self._max_generation + 1
        marker_path = self._operator.directory / names.RESTORE_MARKER_FILE
        if self._status.cold_start_index or marker_path.exists():
            # A lost entry may have issued a generation of which no reachable machine knows.
            generation = max(generation, int(time.time()))
        member = replace(current, generation=generation, public_key=key.public_key)
        if address is not None:
            member = replace(member, url=address.url, internal_url=address.internal_url)
        return ReplacementPlan(
            member=member,
            seed=key.seed.hex(),
            address=address,
            replicas=self.replicas,
            cold_start_index=self._status.cold_start_index,
            is_delivered=False,
        )

    async def execute_plan(
        self,
        plan: ReplacementPlan,
        output_directory: Path,
        write_files: Callable[[NodeWriter, Path], None],
    ) -> Member:
        if plan.has_key_in(output_directory):
            await self._commit_plan(plan)
        else:
            self._require_no_current_key(output_directory)
            # The files come first, so that no local failure can follow the commit.
            with stage_directory(
                output_directory, names.SIGNING_KEY_FILE, self._operator.directory
            ) as staging_directory:
                writer = create_node_writer(self._operator, (*self.replicas, plan.member))
                write_files(writer, staging_directory)
                await self._commit_plan(plan)
                _record_delivery(self._operator, self._plan_file, plan)
        if plan.address is not None:
            record_address(self._operator.directory, plan.member, plan.address)
        await self.client.get_network()
        self._operator.save_urls(self.client.urls)
        self._plan_file.path.unlink()
        fsync_directory(self._operator.directory)
        return plan.member

    def _require_no_current_key(self, output_directory: Path) -> None:
        """Reporting success would be false if the operator wants to revoke that key."""
        key_path, current = output_directory / names.SIGNING_KEY_FILE, self._current
        if key_path.exists() and load_key(key_path).public_key == current.public_key:
            raise FileExistsError(
                f"{output_directory} holds the current keys of {current.role} {current.index}, of "
                f"generation {current.generation}. If you are repeating an interrupted command, "
                "it has completed: start that directory. To revoke those keys, give another "
                "output directory."
            )

    def _can_resume(self, plan: ReplacementPlan, output_directory: Path) -> bool:
        """Otherwise a new key and generation must revoke those of `plan`."""
        if plan.member.generation < self._max_generation:
            return False
        if plan.is_delivered:  # Its key may be the one that the operator wants to revoke.
            return plan.has_key_in(output_directory)
        # Another copy of the operator directory may have used the generation in a lost entry.
        return plan.cold_start_index == self._status.cold_start_index

    async def _commit_plan(self, plan: ReplacementPlan) -> None:
        if (member := plan.member) == self._current:
            return
        if member.role is Role.REPLICA:
            await _require_remaining_majority(self.client, member.index)
        self._plan_file.save_plan(plan)
        try:
            request = ReplaceMember(member, nonce=member.public_key)
            await self.client.submit_request(self._operator.key, request)
        except NetworkUnavailableError as error:
            raise NetworkUnavailableError(
                f"{error}. The replacement may have been applied. Repeat the command to complete "
                f"it: {self._plan_file.path} holds the new key."
            ) from error


def _record_delivery(operator: Operator, plan_file: PlanFile, plan: ReplacementPlan) -> None:
    """From here on, `accept-restore` repeats the revocation if the ledger lacks it."""
    record_issued_generation(operator.directory, plan.member)
    plan_file.save_plan(replace(plan, is_delivered=True))


def create_node_writer(operator: Operator, members: Iterable[Member]) -> NodeWriter:
    return NodeWriter(
        operator.invite.network_id,
        operator.load_authority(),
        list_peers(members),
        operator.config,
        operator.find_task_file(),
    )


@asynccontextmanager
async def _start_replacement(
    operator: Operator,
    role: Role,
    index: int,
    output_directory: Path,
    address_fields: Mapping[str, object],
) -> AsyncIterator[_Replacement]:
    with lock_directory(operator.directory):
        await _deliver_awaited_successor(
            operator, PlanFile(operator, role, index), output_directory, address_fields
        )
        async with operator.connect_unconfirmed() as client:
            status = await client.get_status()
            members = list((await client.get_network()).members)
            candidates = {member.index: member for member in members if member.role is role}
            if index not in candidates:
                raise ReplacementError(
                    f"There is no {role} {index}; the indexes are {sorted(candidates)}."
                )
            statuses = await _fetch_statuses(client)
            generations = [
                item.replica_generations if role is Role.REPLICA else item.validator_generations
                for item in statuses
            ]
            if role is Role.REPLICA:
                generations.append(client.generations)
            generation = max((item.get(index, 0) for item in generations), default=0)
            yield _Replacement(
                operator,
                client,
                members,
                candidates[index],
                status,
                generation,
                output_directory,
                statuses,
            )


async def _deliver_awaited_successor(
    operator: Operator,
    plan_file: PlanFile,
    output_directory: Path,
    address_fields: Mapping[str, object],
) -> None:
    """Write the plan's directory and raise, if its entry has fenced a voter and nobody leads."""
    plan = plan_file.load_plan()
    if plan is None or plan.address is None or not plan.replicas:
        return
    deadline = time.monotonic() + MAJORITY_TIMEOUT_S
    async with operator.create_client() as client:
        while True:
            statuses = await _fetch_statuses(client)
            is_logged = any(plan.member.public_key in item.logged_keys for item in statuses)
            if not is_logged or any(item.is_leader for item in statuses):
                return
            if time.monotonic() > deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_S)
    if plan.is_delivered and not plan.has_key_in(output_directory):
        raise ReplacementError(
            f"The ledger has no leader, so replica {plan.member.index} cannot get a new key, and "
            "its last key was written to an earlier output directory. Start all other replicas, "
            "and that directory unless you want to revoke its key. Then repeat this command. If "
            f"that directory never appeared, first set is_delivered to false in {plan_file.path}."
        )
    _require_planned_address(plan.member.index, plan.address, address_fields)
    if not plan.has_key_in(output_directory):
        with stage_directory(
            output_directory, names.SIGNING_KEY_FILE, operator.directory
        ) as staging_directory:
            writer = create_node_writer(operator, (*plan.replicas, plan.member))
            writer.write_replica(staging_directory, plan.member, plan.key, plan.address)
            _record_delivery(operator, plan_file, plan)
    raise ReplacementError(
        f"The replacement of replica {plan.member.index} is not confirmed: the ledger has no "
        f"leader, and may need the successor to elect one. {output_directory} holds it. Stop the "
        "old process for good, start a copy of that directory and all other replicas, and then "
        "repeat this command."
    )


def _require_planned_address(
    index: int, address: ReplicaSpecification, address_fields: Mapping[str, object]
) -> None:
    if msgspec.convert({**asdict(address), **address_fields}, ReplicaSpecification) != address:
        raise ReplacementError(
            f"An unfinished replacement of replica {index} has the address {address}. "
            "Complete it by repeating the command without an address."
        )


async def _fetch_statuses(client: NetworkClient) -> list[ReplicaStatus]:
    replicas = await fetch_replica_health(client, client.replica_ids)
    return [item.status for item in replicas if item.status]


async def _require_remaining_majority(client: NetworkClient, replaced_id: int) -> None:
    """The old replica is fenced at once, and the new one votes only after it has recovered."""
    if problems := await fetch_majority_problems(client, {replaced_id}):
        raise ReplacementError(
            f"Replacing replica {replaced_id} would stop the ledger: it needs "
            f"{get_majority_count(client.replica_count)} other healthy replicas, but {problems}."
        )
