"""Replaces a replica or a validator while the network runs (journal/replica-replacement.md).

The new key is on disk before the ledger can name it, and the new directory appears only after the
commit. Repeating an interrupted call therefore completes the same replacement.
"""

import asyncio
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import asdict, replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator import layout as names
from mirelay.operator.administration import Operator
from mirelay.operator.health import fetch_replica_health, get_majority_count
from mirelay.operator.node_files import PRIVATE_FILE_MODE, NodeWriter
from mirelay.operator.specification import ReplicaSpecification, check_distinct_ports
from mirelay.protocol.commands import ReplaceMember
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import Peer
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import Hash, Message
from mirelay.storage.directories import stage_directory
from mirelay.storage.files import fsync_directory, lock_directory, write_file_atomically
from mirelay.storage.keys import load_key

# Longer than an election, which is in progress if the old replica has just failed as the leader.
MAJORITY_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.2


class ReplacementError(ValueError):
    """A replacement that is unsafe, or that conflicts with the ledger or with an earlier one."""


class _Plan(Message, frozen=True, kw_only=True):
    """The content of the file that records an unfinished replacement."""

    format_version: Literal[1] = 1
    member: Member
    seed: Hash
    address: ReplicaSpecification | None

    @property
    def key(self) -> SigningKey:
        return SigningKey(bytes.fromhex(self.seed))


async def replace_replica(
    operator: Operator, index: int, output_directory: Path, address_fields: Mapping[str, object]
) -> Member:
    """`address_fields` are the fields of `ReplicaSpecification` that differ from the old ones."""
    if len(operator.invite.urls) == 1:
        raise ReplacementError(
            "The only replica cannot be replaced, because no other one holds the ledger. "
            "Move its directory to the new machine, or restore a backup there."
        )
    async with _start_replacement(operator, Role.REPLICA, index) as replacement:
        unfinished = replacement.unfinished_plan
        addresses = [_parse_address(member) for member in replacement.replicas]
        previous = (unfinished and unfinished.address) or addresses[index]
        address = msgspec.convert({**asdict(previous), **address_fields}, ReplicaSpecification)
        if unfinished is not None and address != previous:
            raise ReplacementError(
                f"An unfinished replacement of replica {index} has the address {previous}. "
                "Complete it by repeating the command without an address."
            )
        addresses[index] = address
        check_distinct_ports(addresses)
        plan = unfinished or replacement.create_plan(address)
        return await replacement.execute_plan(
            plan,
            output_directory,
            lambda writer, path: writer.write_replica(path, plan.member, plan.key, address),
        )


async def replace_validator(
    operator: Operator, index: int, output_directory: Path, secret_data: Path
) -> Member:
    async with _start_replacement(operator, Role.VALIDATOR, index) as replacement:
        plan = replacement.unfinished_plan or replacement.create_plan(None)
        with tempfile.TemporaryDirectory(dir=operator.directory) as name:
            if await asyncio.to_thread(secret_data.is_dir):
                secret_data = await replacement.pack_secret_data(secret_data, Path(name))
            return await replacement.execute_plan(
                plan,
                output_directory,
                lambda writer, path: writer.write_validator(
                    path, plan.member, plan.key, secret_data
                ),
            )


class _Replacement:
    def __init__(
        self, operator: Operator, client: NetworkClient, members: list[Member], current: Member
    ) -> None:
        self.replicas = [member for member in members if member.role is Role.REPLICA]
        self._operator = operator
        self._client = client
        self._current = current
        self._plan_path = operator.directory / f"replacement-{current.role}-{current.index}.json"
        self.unfinished_plan = self._load_plan()

    async def pack_secret_data(self, source: Path, directory: Path) -> Path:
        # Imported here, because the other commands of `mirelay network` do not need NumPy.
        from mirelay.operator.staged_inputs import pack_directory
        from mirelay.tasks.pinning import load_pinned_task

        specification = (await self._client.get_genesis()).task
        task_file = self._operator.find_task_file()
        task = await asyncio.to_thread(load_pinned_task, specification, task_file)
        return await asyncio.to_thread(pack_directory, task, source, directory / "secret_data")

    def create_plan(self, address: ReplicaSpecification | None) -> _Plan:
        key, current = SigningKey.generate(), self._current
        member = replace(current, generation=current.generation + 1, public_key=key.public_key)
        if address is not None:
            member = replace(member, url=address.url, internal_url=address.internal_url)
        return _Plan(member=member, seed=key.seed.hex(), address=address)

    async def execute_plan(
        self, plan: _Plan, output_directory: Path, write_files: Callable[[NodeWriter, Path], None]
    ) -> Member:
        key_path = output_directory / names.SIGNING_KEY_FILE
        is_committed = plan.member == self._current
        if not (is_committed and key_path.exists() and load_key(key_path).seed == plan.key.seed):
            # The files come first, so that no local failure can follow the commit.
            with stage_directory(output_directory) as staging_directory:
                write_files(self._create_writer(plan.member), staging_directory)
                if not is_committed:
                    await self._commit_plan(plan)
        await self._client.get_network()
        self._operator.save_urls(self._client.urls)
        self._plan_path.unlink()
        fsync_directory(self._plan_path.parent)
        return plan.member

    def _load_plan(self) -> _Plan | None:
        try:
            plan = msgspec.json.decode(self._plan_path.read_bytes(), type=_Plan)
        except FileNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise ReplacementError(f"Cannot read {self._plan_path}: {error}") from error
        # Another copy of the operator directory may have used the plan's generation.
        is_possible = plan.member.generation > self._current.generation
        return plan if is_possible or plan.member == self._current else None

    def _create_writer(self, member: Member) -> NodeWriter:
        operator = self._operator
        replicas = [member if item == self._current else item for item in self.replicas]
        peers = tuple(Peer(item.internal_url or "", item.generation) for item in replicas)
        return NodeWriter(
            operator.invite.network_id,
            operator.load_authority(),
            peers,
            operator.config,
            operator.find_task_file(),
        )

    async def _commit_plan(self, plan: _Plan) -> None:
        if plan.member.role is Role.REPLICA:
            await _require_remaining_majority(self._client, plan.member.index)
        write_file_atomically(self._plan_path, msgspec.json.encode(plan), mode=PRIVATE_FILE_MODE)
        request = ReplaceMember(plan.member, nonce=plan.member.public_key)
        try:
            await self._client.submit_request(self._operator.key, request)
        except NetworkUnavailableError as error:
            raise NetworkUnavailableError(
                f"{error}. The replacement may have been applied. Repeat the command to complete "
                f"it: {self._plan_path} holds the new key."
            ) from error


@asynccontextmanager
async def _start_replacement(
    operator: Operator, role: Role, index: int
) -> AsyncIterator[_Replacement]:
    with lock_directory(operator.directory):
        async with operator.connect() as client:
            members = list((await client.get_network()).members)
            candidates = {member.index: member for member in members if member.role is role}
            if index not in candidates:
                raise ReplacementError(
                    f"There is no {role} {index}; the indexes are 0 to {len(candidates) - 1}."
                )
            yield _Replacement(operator, client, members, candidates[index])


async def _require_remaining_majority(client: NetworkClient, replaced_id: int) -> None:
    """The old replica is fenced at once, and the new one votes only after it has recovered."""
    other_ids = [index for index in range(client.replica_count) if index != replaced_id]
    majority_count = get_majority_count(client.replica_count)
    deadline = time.monotonic() + MAJORITY_TIMEOUT_S
    while True:
        replicas = await fetch_replica_health(client, other_ids)
        problems = [
            f"replica {item.replica_id} {item.problem}" for item in replicas if item.problem
        ]
        if len(other_ids) - len(problems) >= majority_count:
            return
        if time.monotonic() > deadline:
            raise ReplacementError(
                f"Replacing replica {replaced_id} would stop the ledger: it needs {majority_count} "
                f"other healthy replicas, but {', '.join(problems)}."
            )
        await asyncio.sleep(_POLL_INTERVAL_S)


def _parse_address(member: Member) -> ReplicaSpecification:
    url, internal_url = urlsplit(member.url or ""), urlsplit(member.internal_url or "")
    fields = {"host": url.hostname, "port": url.port, "internal_port": internal_url.port}
    return msgspec.convert(fields, ReplicaSpecification)
