"""Writes the self-contained directory of each process, and that of the operator."""

import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from mirelay.operator.configuration import layout as names
from mirelay.operator.configuration.layout import OperatorConfig, save_invite
from mirelay.operator.configuration.service_units import format_unit, get_unit_name
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.network import Member
from mirelay.protocol.node_config import Peer, ReplicaConfig, ValidatorConfig
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls import Credentials, NodeIdentity, issue_certificate
from mirelay.protocol.tokens import Invite
from mirelay.storage.directories import PRIVATE_DIRECTORY_MODE
from mirelay.storage.files import (
    create_directory,
    find_temporary_file_target,
    fsync_directory,
    open_atomically,
    write_file_atomically,
)
from mirelay.storage.keys import save_key

PRIVATE_FILE_MODE = 0o600


@dataclass(frozen=True)
class NodeWriter:
    network_id: str
    authority: Credentials
    peers: tuple[Peer, ...]
    operator_config: OperatorConfig
    task_file: Path | None

    def write_operator(self, directory: Path, key: SigningKey, urls: tuple[str, ...]) -> None:
        self._create_node_directory(directory, key)
        _write_private_text(directory / names.CA_KEY_FILE, self.authority.private_key_pem)
        save_invite(directory, Invite(self.network_id, self.authority.certificate_pem, urls))
        self._copy_task_file(directory)
        _write_config(directory, self.operator_config)

    def write_replica(
        self, directory: Path, member: Member, key: SigningKey, address: ReplicaSpecification
    ) -> None:
        self._create_node_directory(directory, key)
        identity = NodeIdentity("replica", member.index, member.generation)
        self._write_certificate(directory, identity, [address.host])
        config = ReplicaConfig(
            **self._get_common_fields(member),
            host=address.bind_host or address.host,
            port=address.port,
            internal_port=address.internal_port,
        )
        _write_config(directory, config)
        _write_unit(directory, member)

    def write_validator(
        self, directory: Path, member: Member, key: SigningKey, secret_data: Path
    ) -> None:
        self._create_node_directory(directory, key)
        identity = NodeIdentity("validator", member.index, member.generation)
        self._write_certificate(directory, identity, [])
        copy_path = Path(names.SECRET_DATA_NAME + secret_data.suffix)
        copy_private_data(secret_data, directory / copy_path)
        config = ValidatorConfig(
            **self._get_common_fields(member),
            secret_data=copy_path,
            task_file=self._copy_task_file(directory),
            metrics=self.operator_config.validator_metrics,
        )
        _write_config(directory, config)
        _write_unit(directory, member)

    def _copy_task_file(self, directory: Path) -> Path | None:
        """Return the path of the copy, relative to `directory`."""
        if self.task_file is None:
            return None
        write_file_atomically(directory / names.TASK_FILE, self.task_file.read_bytes())
        return Path(names.TASK_FILE)

    def _create_node_directory(self, directory: Path, key: SigningKey) -> None:
        directory.mkdir(mode=PRIVATE_DIRECTORY_MODE, exist_ok=True)
        save_key(key, directory / names.SIGNING_KEY_FILE)
        write_file_atomically(directory / names.CA_FILE, self.authority.certificate_pem.encode())

    def _write_certificate(self, directory: Path, identity: NodeIdentity, hosts: list[str]) -> None:
        credentials = issue_certificate(
            self.authority, identity, hosts, self.operator_config.certificate_lifetime
        )
        certificate = credentials.certificate_pem.encode()
        write_file_atomically(directory / names.CERTIFICATE_FILE, certificate)
        _write_private_text(directory / names.TLS_KEY_FILE, credentials.private_key_pem)

    def _get_common_fields(self, member: Member) -> dict[str, Any]:
        return {
            "network_id": self.network_id,
            "index": member.index,
            "generation": member.generation,
            "replicas": self.peers,
            "data_directory": Path(names.DATA_DIRECTORY),
            "ca_file": Path(names.CA_FILE),
            "certificate_file": Path(names.CERTIFICATE_FILE),
            "tls_key_file": Path(names.TLS_KEY_FILE),
            "signing_key_file": Path(names.SIGNING_KEY_FILE),
        }


def _write_config(directory: Path, config: msgspec.Struct) -> None:
    fields = msgspec.to_builtins(config, enc_hook=str)
    # TOML has no null, and an omitted key selects the default of None.
    text = tomli_w.dumps({key: value for key, value in fields.items() if value is not None})
    write_file_atomically(directory / names.CONFIG_FILE, text.encode())


def _write_unit(directory: Path, member: Member) -> None:
    text = format_unit(member.role, member.index)
    write_file_atomically(directory / get_unit_name(member.role, member.index), text.encode())


def _write_private_text(path: Path, text: str) -> None:
    write_file_atomically(path, text.encode(), mode=PRIVATE_FILE_MODE)


def copy_private_data(source: Path, destination: Path) -> None:
    """Durably copy a dataset, which is a file or a directory tree. It is repeatable.

    Raise `ConfigError` before any write if `destination` has an entry that `source` lacks, because
    a task may read it. A symbolic link to a file in `destination` is replaced, and not its target.
    """
    for path in _list_interrupted_copies(source, destination):
        path.unlink()
        fsync_directory(path.parent)
    _copy_tree(source, destination)


def _list_interrupted_copies(source: Path, destination: Path) -> list[Path]:
    """Return the temporary files in `destination` of the files of `source`."""
    paths: list[Path] = []
    for path in sorted(destination.iterdir()) if source.is_dir() and destination.is_dir() else ():
        if (source / path.name).exists():
            paths += _list_interrupted_copies(source / path.name, path)
        elif (name := find_temporary_file_target(path)) and (source / name).is_file():
            paths.append(path)
        else:
            raise ConfigError(
                f"{path} is not part of the dataset, and could change the hash of its copy. "
                f"Move it out of {destination}, and repeat this command."
            )
    return paths


def _copy_tree(source: Path, destination: Path) -> None:
    if source.is_dir():
        create_directory(destination)
        for child in source.iterdir():
            _copy_tree(child, destination / child.name)
        return
    with source.open("rb") as reader, open_atomically(destination, mode=PRIVATE_FILE_MODE) as file:
        shutil.copyfileobj(reader, file)
