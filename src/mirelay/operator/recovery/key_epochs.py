"""Reissues all members' keys for a restore (journal/bugs/F853-restore-loses-revocation.md).

A key epoch is one generation for all members. It is at least the Unix time, so it exceeds every
generation that a lost entry or another operator directory has issued.
"""

import logging
import time
import tomllib
from collections import Counter
from datetime import timedelta
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import tomli_w
from msgspec.structs import replace

from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import CONFIG_FILE, get_replacement_plan_path
from mirelay.operator.configuration.node_files import PRIVATE_FILE_MODE
from mirelay.operator.configuration.specification import check_distinct_ports
from mirelay.operator.monitoring.health import fetch_replica_health, get_majority_count
from mirelay.operator.recovery.remaining_majority import fetch_majority_problems
from mirelay.operator.recovery.replaced_addresses import (
    apply_learned_url,
    apply_recorded_address,
    get_configured_address,
    load_successor,
    update_running_peer,
)
from mirelay.protocol.commands import ReplaceMember
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import MAX_MEMBER_INDEX, Member, Role
from mirelay.protocol.node_config import NodeConfig, ReplicaConfig, ValidatorConfig, list_peers
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls import Credentials, NodeIdentity, issue_certificate
from mirelay.protocol.tokens import Invite
from mirelay.storage.directories import record_temporary_paths
from mirelay.storage.files import write_file_atomically
from mirelay.storage.keys import encode_key

_MEMBERS_FILE = "reissued-members.json"

_logger = logging.getLogger(__name__)


def reissue_member_keys(
    network_directory: Path,
    operator_directory: Path,
    invite: Invite,
    authority: Credentials,
    certificate_lifetime: timedelta | None,
) -> dict[Path, Member]:
    """Rewrite the members' keys and configurations. Return the members by configuration path."""
    configs = _load_configs(network_directory, operator_directory, invite)
    generations = [
        *(config.generation for config in configs.values()),
        *(member.generation for member in _load_members(operator_directory)),
    ]
    for name in ("generations.json", *(f"issued-{role}s.json" for role in Role)):
        generations += GenerationFile(operator_directory, name).load_generations().values()
    epoch = max(int(time.time()), *generations) + 1
    keys = {path: SigningKey.generate() for path in configs}
    members = {path: _create_member(configs[path], epoch, keys[path]) for path in configs}
    peers = list_peers(members.values())
    members_json = msgspec.json.encode(list(members.values()))
    write_file_atomically(operator_directory / _MEMBERS_FILE, members_json)
    for path, config in configs.items():
        member = members[path]
        identity = NodeIdentity(member.role.value, member.index, epoch)
        hosts = [urlsplit(member.url or "").hostname or ""]
        credentials = issue_certificate(authority, identity, hosts, certificate_lifetime)
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))  # It keeps relative paths.
        document.update(generation=epoch, key_epoch=epoch, replicas=msgspec.to_builtins(peers))
        if isinstance(config, ReplicaConfig):
            document.update(host=config.host, port=config.port, internal_port=config.internal_port)
        for target, data in (
            (config.signing_key_file, encode_key(keys[path])),
            (config.tls_key_file, credentials.private_key_pem.encode()),
        ):
            with record_temporary_paths(operator_directory, target.with_name(f".{target.name}.")):
                write_file_atomically(target, data, mode=PRIVATE_FILE_MODE)
        write_file_atomically(config.certificate_file, credentials.certificate_pem.encode())
        write_file_atomically(path, tomli_w.dumps(document).encode())
    return members


async def commit_reissued_keys(
    client: NetworkClient, invite: Invite, operator_key: SigningKey, operator_directory: Path
) -> None:
    """Commit the keys under which the replicas run, and repeat the lost revocations.

    A validator whose directory was absent, or that was replaced since, gets a discarded key.
    """
    reissued = {(item.role, item.index): item for item in _load_members(operator_directory)}
    epoch = max((item.generation for item in reissued.values()), default=0)
    network = await client.get_network()
    members = network.all_members
    known_keys = {(item.role, item.index) for item in (*members, *network.removed_members)}
    for role, index in sorted(reissued.keys() - known_keys):
        _logger.warning("The ledger lacks %s %d. Repeat its `mirelay network add`.", role, index)
    if any(item.generation < epoch for item in members) and not await _is_deployed(client, epoch):
        _logger.warning(
            "The replicas do not run with the keys in %s, so their current ones stay valid. If "
            "entries were lost, repeat the recovery from `mirelay network reissue-keys` on.",
            operator_directory / _MEMBERS_FILE,
        )
        epoch = 0
    issued = {role: load_issued_generations(operator_directory, role) for role in Role}
    successors, revived_replicas = [], []
    for member in members:
        issued_generation = issued[member.role][member.index]
        is_replaced = issued_generation > max(member.generation, epoch)
        if is_replaced and member.role is Role.VALIDATOR:
            _logger.warning("Validator %d needs `mirelay network replace` again.", member.index)
            successors.append(_revoke_key(member, max(issued_generation, int(time.time())) + 1))
        elif member.generation < epoch:
            if is_replaced:  # A discarded key could cost the majority.
                raise ValueError(
                    f"Replica {member.index} was replaced after its keys were reissued. Stop all "
                    "replicas, and repeat the recovery from `mirelay network reissue-keys` on."
                )
            successors.append(reissued.get((member.role, member.index), _revoke_key(member, epoch)))
        elif is_replaced:
            revived_replicas.append(member)
        if get_replacement_plan_path(operator_directory, member.role, member.index).exists():
            _logger.warning(
                "The replacement of %s %d is unfinished, so its earlier keys may be valid. To "
                "revoke them, repeat `mirelay network replace`.",
                member.role,
                member.index,
            )
    successors += await _plan_replica_revocations(
        client, invite, revived_replicas, operator_directory
    )
    for successor in successors:
        await client.submit_request(operator_key, ReplaceMember(successor))


async def _plan_replica_revocations(
    client: NetworkClient, invite: Invite, members: list[Member], operator_directory: Path
) -> list[Member]:
    """Name each running successor again, and discard the other keys, unless the ledger stops."""
    if not members:
        return []
    issued_generations = load_issued_generations(operator_directory, Role.REPLICA)
    running = await _fetch_running_generations(client)
    revocable_ids = {
        item.index for item in members if running[item.index] < issued_generations[item.index]
    }
    if problems := await fetch_majority_problems(client, revocable_ids):
        revocable_ids.clear()
    successors = []
    for member in members:
        issued_generation = issued_generations[member.index]
        if running[member.index] == issued_generation and not problems:
            successor = load_successor(operator_directory, member.index)
            if successor is None or successor.generation != issued_generation:
                invite = replace(invite, urls=client.urls)
                successor = await _fetch_successor(invite, member, issued_generation)
            if successor is not None:
                successors.append(successor)
                continue
        _logger.warning(
            "Replica %d needs `mirelay network replace` again. Its earlier keys are %s.",
            member.index,
            "revoked" if member.index in revocable_ids else "valid until then",
        )
        if member.index in revocable_ids:
            successors.append(_revoke_key(member, max(issued_generation, int(time.time())) + 1))
    return successors


async def _fetch_successor(invite: Invite, member: Member, generation: int) -> Member | None:
    """Ask the running replica for its key. A revoked one could claim `generation` in its status."""
    async with NetworkClient(invite) as client:  # It knows only the certificate that answers.
        (health,) = await fetch_replica_health(client, [member.index])
        if client.generations[member.index] != generation:
            return None
    if health.status is None or health.status.public_key is None:
        return None
    member = update_running_peer(member, [health.status], invite.urls[member.index])
    return replace(member, public_key=health.status.public_key)


async def _is_deployed(client: NetworkClient, epoch: int) -> bool:
    count = sum(item >= epoch for item in (await _fetch_running_generations(client)).values())
    return count >= get_majority_count(client.replica_count)


async def _fetch_running_generations(client: NetworkClient) -> Counter[int]:
    replicas = await fetch_replica_health(client, client.replica_ids)
    statuses = [item.status for item in replicas if item.status]
    return Counter(
        {item.replica_id: item.replica_generations.get(item.replica_id, 0) for item in statuses}
    )


def _revoke_key(member: Member, generation: int) -> Member:
    return replace(member, generation=generation, public_key=SigningKey.generate().public_key)


def load_issued_generations(operator_directory: Path, role: Role) -> Counter[int]:
    """Return, by index, the newest generation that `network replace` wrote to an output."""
    return _get_issued_file(operator_directory, role).load_generations()


def record_issued_generation(operator_directory: Path, member: Member) -> None:
    generations = Counter({member.index: member.generation})
    _get_issued_file(operator_directory, member.role).advance_generations(generations)


def _get_issued_file(operator_directory: Path, role: Role) -> GenerationFile:
    return GenerationFile(operator_directory, f"issued-{role}s.json")


def _load_members(operator_directory: Path) -> list[Member]:
    path = operator_directory / _MEMBERS_FILE
    return msgspec.json.decode(path.read_bytes(), type=list[Member]) if path.exists() else []


def _load_configs(
    network_directory: Path, operator_directory: Path, invite: Invite
) -> dict[Path, NodeConfig]:
    """Every voter's is required. The backup can predate a removal, so all others count too."""
    configs: dict[Path, NodeConfig] = {}
    addresses = []
    for index in range(MAX_MEMBER_INDEX + 1):
        path = network_directory / f"{Role.REPLICA}-{index}" / CONFIG_FILE
        url = invite.urls[index] if index < len(invite.urls) else ""
        if not url and not path.exists():
            continue
        replica = apply_recorded_address(operator_directory, load_config(path, ReplicaConfig))
        configs[path] = replica = apply_learned_url(operator_directory, replica, url)
        if url:  # A later replica may have the address of a removed one.
            addresses.append(get_configured_address(replica))
    for path in sorted(network_directory.glob(f"{Role.VALIDATOR}-*/{CONFIG_FILE}")):
        configs[path] = load_config(path, ValidatorConfig)
    for path, config in configs.items():
        index_text = path.parent.name.partition("-")[2]
        if (config.network_id, str(config.index)) != (invite.network_id, index_text):
            raise ConfigError(
                f"{path} has index={config.index} and network_id={config.network_id}, expected "
                f"{index_text} and {invite.network_id}. No key was changed."
            )
    try:
        check_distinct_ports(addresses)
    except ValueError as error:
        raise ConfigError(f"{error}. Edit its {CONFIG_FILE}. No key was changed.") from error
    return configs


def _create_member(config: NodeConfig, epoch: int, key: SigningKey) -> Member:
    if not isinstance(config, ReplicaConfig):
        return Member(Role.VALIDATOR, config.index, epoch, key.public_key)
    internal_url = config.replicas[config.index].internal_url
    address = get_configured_address(config)
    return Member(Role.REPLICA, config.index, epoch, key.public_key, address.url, internal_url)
