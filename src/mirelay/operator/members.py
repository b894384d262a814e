"""Adds and removes replicas and validators while the network runs (journal/changing-members.md).

A new member's directory appears beside the operator's before the ledger names its key. That
directory therefore records an unfinished addition, which a repeated call completes.
"""

import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.configuration import layout as names
from mirelay.operator.configuration.node_files import NodeWriter
from mirelay.operator.configuration.specification import (
    ReplicaSpecification,
    check_distinct_ports,
    check_host_encoding,
)
from mirelay.operator.monitoring.health import get_majority_count
from mirelay.operator.recovery.key_epochs import load_issued_generations, record_issued_generation
from mirelay.operator.recovery.remaining_majority import fetch_majority_problems
from mirelay.operator.recovery.replaced_addresses import get_configured_address, parse_address
from mirelay.operator.recovery.replacement import create_node_writer, pack_secret_data
from mirelay.protocol.api import NetworkDescription
from mirelay.protocol.commands import AddMember, RemoveMember
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Member, Role, describe_pending_addition
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.protocol.signing import SigningKey
from mirelay.storage.directories import create_temporary_directory, stage_directory
from mirelay.storage.files import lock_directory, write_file_atomically
from mirelay.storage.keys import load_key

_PENDING_VALIDATOR_FILE = "added-validator"  # Its index, until the addition is reported.


class MemberChangeError(ValueError):
    """A change of the members that is unsafe, or that conflicts with an unfinished one."""


class Addition(NamedTuple):
    member: Member
    directory: Path


async def add_replica(operator: Operator, address: ReplicaSpecification) -> Addition:
    """Commit the learner. The leader lets it vote once it runs and has copied everything."""
    check_host_encoding(address.host)
    with lock_directory(operator.directory):
        async with operator.connect() as client:
            network = await client.get_network()
            replicas = [item for item in network.all_members if item.role is Role.REPLICA]
            for member in replicas:
                if (member.url, member.internal_url) == (address.url, address.internal_url):
                    return _find_completed_addition(operator, member)
            if network.learner is not None:
                raise MemberChangeError(describe_pending_addition(network.learner))
            try:
                check_distinct_ports([*map(parse_address, replicas), address])
            except ValueError as error:
                raise MemberChangeError(f"{error}. Give other ports or another host.") from error
            return await _add_member(
                operator,
                client,
                network,
                address,
                lambda writer, path, member, key: writer.write_replica(path, member, key, address),
            )


async def add_validator(operator: Operator, secret_data: Path) -> Addition:
    pending_path = operator.directory / _PENDING_VALIDATOR_FILE
    with lock_directory(operator.directory):
        async with operator.connect() as client:
            network = await client.get_network()
            validators = {str(m.index): m for m in network.members if m.role is Role.VALIDATOR}
            if pending_path.exists() and (member := validators.get(pending_path.read_text())):
                pending_path.unlink()
                return _find_completed_addition(operator, member)
            with create_temporary_directory(operator.directory) as temporary_directory:
                data = await pack_secret_data(operator, client, secret_data, temporary_directory)
                index = _get_next_index(network, Role.VALIDATOR)
                write_file_atomically(pending_path, str(index).encode())
                addition = await _add_member(
                    operator,
                    client,
                    network,
                    None,
                    lambda writer, path, member, key: writer.write_validator(
                        path, member, key, data
                    ),
                )
        pending_path.unlink()
        return addition


async def remove_member(operator: Operator, role: Role, index: int) -> None:
    """Revoke the member's keys. Its directory stays, because an earlier backup needs it."""
    with lock_directory(operator.directory):
        async with operator.connect() as client:
            network = await client.get_network()
            if any((item.role, item.index) == (role, index) for item in network.removed_members):
                return
            is_voter = role is Role.REPLICA and index in client.replica_ids
            # The ledger names the cause in the other cases.
            if is_voter and client.replica_count > 1 and network.learner is None:
                await _require_remaining_majority(client, index)
            receipt = await client.submit_request(operator.key, RemoveMember(role, index))
            await client.get_network(min_index=receipt.ledger_index)


async def _require_remaining_majority(client: NetworkClient, removed_id: int) -> None:
    remaining_count = client.replica_count - 1
    if problems := await fetch_majority_problems(client, {removed_id}, remaining_count):
        raise MemberChangeError(
            f"Removing replica {removed_id} would stop the ledger: it needs "
            f"{get_majority_count(remaining_count)} other healthy replicas, but {problems}. "
            "Start those, or remove them first."
        )


async def _add_member(
    operator: Operator,
    client: NetworkClient,
    network: NetworkDescription,
    address: ReplicaSpecification | None,
    write_files: Callable[[NodeWriter, Path, Member, SigningKey], None],
) -> Addition:
    role = Role.VALIDATOR if address is None else Role.REPLICA
    index = _get_next_index(network, role)
    directory = _get_directory(operator, role, index)
    urls = (address.url, address.internal_url) if address else (None, None)
    if is_resumed := (directory / names.CONFIG_FILE).exists():
        generation = _check_unfinished_directory(operator, directory, address)
        key = load_key(directory / names.SIGNING_KEY_FILE)
    else:
        generation, key = (
            await _draw_generation(operator, client, role, index),
            SigningKey.generate(),
        )
    member = Member(role, index, generation, key.public_key, *urls)
    if not is_resumed:
        record_issued_generation(operator.directory, member)
        writer = create_node_writer(operator, (*network.members, member))
        with stage_directory(directory, names.SIGNING_KEY_FILE, operator.directory) as staging:
            write_files(writer, staging, member, key)
    try:
        await client.submit_request(operator.key, AddMember(member))
    except RequestError:
        # The request of an interrupted call may have been committed meanwhile.
        if member not in (await client.get_network()).all_members:
            raise
    return Addition(member, directory)


async def _draw_generation(
    operator: Operator, client: NetworkClient, role: Role, index: int
) -> int:
    """It exceeds the last key epoch, and that of a discarded directory with the same index."""
    generations = [item.generation for item in (await client.get_network()).members]
    generations.append(load_issued_generations(operator.directory, role)[index])
    if (await client.get_status()).cold_start_index:  # A lost entry may have used this index.
        generations.append(int(time.time()))
    return max(generations) + 1


def _check_unfinished_directory(
    operator: Operator, directory: Path, address: ReplicaSpecification | None
) -> int:
    """Return the generation in `directory`, which the ledger lacks."""
    path = directory / names.CONFIG_FILE
    config = load_config(path, ReplicaConfig) if address else load_config(path, ValidatorConfig)
    if config.network_id != operator.invite.network_id:
        raise MemberChangeError(f"{directory} belongs to another network. Move it aside.")
    if address is not None and isinstance(config, ReplicaConfig):
        planned = get_configured_address(config)
        if (planned.url, planned.internal_url) != (address.url, address.internal_url):
            raise MemberChangeError(
                f"{directory} holds an unfinished addition with --host {planned.host} --port "
                f"{planned.port} --internal-port {planned.internal_port}. Repeat the command with "
                "that address, or delete the directory and every copy of it."
            )
    return config.generation


def _find_completed_addition(operator: Operator, member: Member) -> Addition:
    directory = _get_directory(operator, member.role, member.index)
    key_path = directory / names.SIGNING_KEY_FILE
    if not key_path.exists() or load_key(key_path).public_key != member.public_key:
        raise MemberChangeError(
            f"The network already has {member.role} {member.index}"
            f"{f' at {member.url}' if member.url else ''}, whose keys are not in {directory}. "
            f"If they are lost, run `mirelay network remove {member.role} {member.index}` first."
        )
    return Addition(member, directory)


def _get_next_index(network: NetworkDescription, role: Role) -> int:
    return sum(item.role is role for item in (*network.members, *network.removed_members))


def _get_directory(operator: Operator, role: Role, index: int) -> Path:
    return names.NetworkLayout(operator.directory.absolute().parent).get_node_directory(role, index)
