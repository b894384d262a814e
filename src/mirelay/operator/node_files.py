"""Writes the self-contained directory of each process, and that of the operator."""

import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from mirelay.operator import layout as names
from mirelay.operator.layout import NetworkLayout, OperatorConfig
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.network import Member, Role
from mirelay.protocol.node_config import Peer, ReplicaConfig, ValidatorConfig
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls import Credentials, NodeIdentity, issue_certificate
from mirelay.protocol.tokens import Invite, encode_invite
from mirelay.storage.files import create_directory, open_atomically, write_file_atomically
from mirelay.storage.keys import save_key

_PRIVATE_FILE_MODE = 0o600
_PRIVATE_DIRECTORY_MODE = 0o700


@dataclass(frozen=True)
class NodeWriter:
    specification: NetworkSpecification
    layout: NetworkLayout
    network_id: str
    authority: Credentials

    def write_operator(self, key: SigningKey) -> None:
        directory = self.layout.operator_directory
        self._create_node_directory(directory, key)
        _write_private_text(directory / names.CA_KEY_FILE, self.authority.private_key_pem)
        urls = tuple(replica.url for replica in self.specification.replicas)
        invite = Invite(self.network_id, self.authority.certificate_pem, urls)
        write_file_atomically(directory / names.INVITE_FILE, f"{encode_invite(invite)}\n".encode())
        _write_config(directory, OperatorConfig(pool_funding=self.specification.pool_funding))

    def write_member(self, member: Member, key: SigningKey) -> None:
        directory = self.layout.get_node_directory(member.role, member.index)
        self._create_node_directory(directory, key)
        config: ReplicaConfig | ValidatorConfig
        if member.role is Role.REPLICA:
            replica = self.specification.replicas[member.index]
            identity = NodeIdentity("replica", member.index, member.generation)
            credentials = issue_certificate(self.authority, identity, [replica.host])
            config = ReplicaConfig(
                **self._get_common_fields(member),
                host=replica.bind_host or replica.host,
                port=replica.port,
                internal_port=replica.internal_port,
            )
        else:
            identity = NodeIdentity("validator", member.index, member.generation)
            credentials = issue_certificate(self.authority, identity, [])
            source = self.specification.secret_data
            secret_data = Path(names.SECRET_DATA_NAME + source.suffix)
            _copy_private_data(source, directory / secret_data)
            config = ValidatorConfig(**self._get_common_fields(member), secret_data=secret_data)
        certificate = credentials.certificate_pem.encode()
        write_file_atomically(directory / names.CERTIFICATE_FILE, certificate)
        _write_private_text(directory / names.TLS_KEY_FILE, credentials.private_key_pem)
        _write_config(directory, config)

    def _create_node_directory(self, directory: Path, key: SigningKey) -> None:
        directory.mkdir(mode=_PRIVATE_DIRECTORY_MODE)
        save_key(key, directory / names.SIGNING_KEY_FILE)
        write_file_atomically(directory / names.CA_FILE, self.authority.certificate_pem.encode())

    def _get_common_fields(self, member: Member) -> dict[str, Any]:
        return {
            "network_id": self.network_id,
            "index": member.index,
            "generation": member.generation,
            "replicas": tuple(Peer(item.internal_url) for item in self.specification.replicas),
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


def _write_private_text(path: Path, text: str) -> None:
    write_file_atomically(path, text.encode(), mode=_PRIVATE_FILE_MODE)


def _copy_private_data(source: Path, destination: Path) -> None:
    """Durably copy a dataset, which is a file or a directory tree."""
    if source.is_dir():
        create_directory(destination)
        for child in source.iterdir():
            _copy_private_data(child, destination / child.name)
        return
    with source.open("rb") as reader, open_atomically(destination, mode=_PRIVATE_FILE_MODE) as file:
        shutil.copyfileobj(reader, file)
