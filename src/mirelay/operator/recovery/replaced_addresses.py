"""Remembers where `network replace` has moved a replica, whose `replica-N/` it leaves unchanged."""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from mirelay.client.generation_file import GenerationFile
from mirelay.operator.configuration.layout import CONFIG_FILE
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.protocol.api import ReplicaStatus
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import Peer, ReplicaConfig
from mirelay.protocol.types import Message
from mirelay.storage.files import write_file_atomically

_logger = logging.getLogger(__name__)


class _Move(Message, frozen=True):
    generation: int
    address: ReplicaSpecification
    # These two were in `replica-N/`, so that a later edit or reissue wins.
    retired_address: ReplicaSpecification | None = None
    retired_generation: int | None = None
    member: Member | None = None  # As it was committed.


def get_configured_address(config: ReplicaConfig) -> ReplicaSpecification:
    return ReplicaSpecification(
        host=urlsplit(config.replicas[config.index].internal_url).hostname or "",
        bind_host=config.host,
        port=config.port,
        internal_port=config.internal_port,
    )


def parse_address(member: Member) -> ReplicaSpecification:
    url, internal_url = urlsplit(member.url or ""), urlsplit(member.internal_url or "")
    fields = {"host": url.hostname, "port": url.port, "internal_port": internal_url.port}
    return msgspec.convert(fields, ReplicaSpecification)


def record_address(operator_directory: Path, member: Member, address: ReplicaSpecification) -> None:
    node_directory = operator_directory.absolute().with_name(f"{Role.REPLICA}-{member.index}")
    move = _Move(member.generation, address)
    with suppress(OSError, ConfigError):  # It may be only on its machine.
        config = load_config(node_directory / CONFIG_FILE, ReplicaConfig)
        move = _Move(member.generation, address, get_configured_address(config), config.generation)
    move = replace(move, member=member)
    write_file_atomically(_get_path(operator_directory, member.index), msgspec.json.encode(move))


def load_successor(operator_directory: Path, index: int) -> Member | None:
    """Return the last successor of replica `index` that this directory has committed."""
    move = _load_move(operator_directory, index)
    return move.member if move else None


def update_running_peer(member: Member, statuses: Iterable[ReplicaStatus], url: str) -> Member:
    """A restore can have lost the replacement by which the replica runs, and answers at `url`."""
    for status in statuses:
        generation = status.replica_generations.get(status.replica_id, 0)
        if (
            status.replica_id == member.index
            and status.internal_url
            and generation > member.generation
        ):
            if urlsplit(url).hostname == urlsplit(status.internal_url).hostname:  # Not a proxy.
                member = replace(member, url=url)
            return replace(member, generation=generation, internal_url=status.internal_url)
    return member


def apply_recorded_address(operator_directory: Path, config: ReplicaConfig) -> ReplicaConfig:
    """Return `config` with the address of its successor, unless the operator has edited it."""
    if (move := _load_move(operator_directory, config.index)) is None:
        return config
    is_edited = move.retired_address not in (None, get_configured_address(config))
    is_outdated = (
        config.generation == move.retired_generation or config.generation < move.generation
    )
    if is_edited or not is_outdated:
        return config
    return _move_config(config, move.address, move.generation)


def apply_learned_url(operator_directory: Path, config: ReplicaConfig, url: str) -> ReplicaConfig:
    """Follow a move that another directory or release made, and that this one knows as `url`.

    Clients learn no `internal_port`. Any free one works, because all peers get the new one.
    Nor do they learn `bind_host`, so the earlier one stays if it is a wildcard or of the same host.
    """
    file, address = GenerationFile(operator_directory), get_configured_address(config)
    generation = file.load_generations()[config.index]
    if (
        generation <= max(config.generation, config.replicas[config.index].generation)
        or address.url not in file.earlier_urls.load_urls().get(config.index, ())
        or url in (address.url, "")
    ):
        return config
    parts = urlsplit(url)
    is_bind_host_kept = parts.hostname == address.host or address.bind_host in ("0.0.0.0", "::")
    bind_host = address.bind_host if is_bind_host_kept else parts.hostname
    address = replace(address, host=parts.hostname, bind_host=bind_host, port=parts.port)
    _logger.warning(
        "Replica %d has moved to %s, and this directory has no record of its --bind-host. It "
        "listens on host=%s. If that machine lacks this address, as behind NAT, edit `host` in "
        "its %s after this command.",
        config.index,
        url,
        bind_host,
        CONFIG_FILE,
    )
    return _move_config(config, address, generation)


def _move_config(
    config: ReplicaConfig, address: ReplicaSpecification, generation: int
) -> ReplicaConfig:
    peers = list(config.replicas)
    peers[config.index] = Peer(address.internal_url, generation)
    return replace(
        config,
        host=address.bind_host or address.host,
        port=address.port,
        internal_port=address.internal_port,
        replicas=tuple(peers),
    )


def _load_move(operator_directory: Path, index: int) -> _Move | None:
    path = _get_path(operator_directory, index)
    return msgspec.json.decode(path.read_bytes(), type=_Move) if path.exists() else None


def _get_path(operator_directory: Path, index: int) -> Path:
    return operator_directory / f"address-replica-{index}.json"
