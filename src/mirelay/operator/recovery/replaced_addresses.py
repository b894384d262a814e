"""Remembers where `network replace` has moved a replica, whose `replica-N/` it leaves unchanged."""

from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from mirelay.operator.configuration.layout import CONFIG_FILE
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import Peer, ReplicaConfig
from mirelay.protocol.types import Message
from mirelay.storage.files import write_file_atomically


class _Move(Message, frozen=True):
    generation: int
    address: ReplicaSpecification
    # These two were in `replica-N/`, so that a later edit or reissue wins.
    retired_address: ReplicaSpecification | None = None
    retired_generation: int | None = None


def get_configured_address(config: ReplicaConfig) -> ReplicaSpecification:
    return ReplicaSpecification(
        host=urlsplit(config.replicas[config.index].internal_url).hostname or "",
        bind_host=config.host,
        port=config.port,
        internal_port=config.internal_port,
    )


def record_address(operator_directory: Path, member: Member, address: ReplicaSpecification) -> None:
    node_directory = operator_directory.absolute().with_name(f"{Role.REPLICA}-{member.index}")
    move = _Move(member.generation, address)
    with suppress(OSError, ConfigError):  # It may be only on its machine.
        config = load_config(node_directory / CONFIG_FILE, ReplicaConfig)
        move = _Move(member.generation, address, get_configured_address(config), config.generation)
    write_file_atomically(_get_path(operator_directory, member.index), msgspec.json.encode(move))


def apply_recorded_address(operator_directory: Path, config: ReplicaConfig) -> ReplicaConfig:
    """Return `config` with the address of its successor, unless the operator has edited it."""
    if not (path := _get_path(operator_directory, config.index)).exists():
        return config
    move = msgspec.json.decode(path.read_bytes(), type=_Move)
    is_edited = move.retired_address not in (None, get_configured_address(config))
    is_outdated = (
        config.generation == move.retired_generation or config.generation < move.generation
    )
    if is_edited or not is_outdated:
        return config
    address, peers = move.address, list(config.replicas)
    peers[config.index] = Peer(address.internal_url, move.generation)
    return replace(
        config,
        host=address.bind_host or address.host,
        port=address.port,
        internal_port=address.internal_port,
        replicas=tuple(peers),
    )


def _get_path(operator_directory: Path, index: int) -> Path:
    return operator_directory / f"address-replica-{index}.json"
