"""The files of an initialized network."""

from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Annotated, Literal

import platformdirs
from msgspec import Meta

from mirelay.operator.configuration.specification import CertificateDays
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import MetricsAddress
from mirelay.protocol.tokens import Invite, decode_invite, encode_invite
from mirelay.protocol.types import Message, Natural, Positive
from mirelay.storage.files import write_file_atomically

CA_FILE = "ca.pem"
CA_KEY_FILE = "ca.key"
CERTIFICATE_FILE = "certificate.pem"
CONFIG_FILE = "config.toml"
DATA_DIRECTORY = "data"
INVITE_FILE = "invite.txt"
OPERATOR_DIRECTORY = "operator"
RESTORE_MARKER_FILE = "restore-accepted"  # Empty. Release 0.3.0 wrote it under rules 2.
SECRET_DATA_NAME = "secret-data"
SIGNING_KEY_FILE = "signing-key.json"
TASK_FILE = "task.py"
TLS_KEY_FILE = "tls.key"


class OperatorConfig(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    pool_funding: Natural
    turn_bytes: Positive  # The codec's budget, which a change of parameters must still fit.
    uplink_mbit_s: Annotated[float, Meta(gt=0)]
    validator_metrics: MetricsAddress | None = None
    certificate_days: CertificateDays | None = None

    @property
    def certificate_lifetime(self) -> timedelta | None:
        return None if self.certificate_days is None else timedelta(days=self.certificate_days)


def get_initialization_record_directory() -> Path:
    """Where `network init`, which has no operator directory yet, records its staging directory."""
    return platformdirs.user_cache_path("mirelay")


def get_replacement_plan_path(operator_directory: Path, role: Role, index: int) -> Path:
    """This file exists only while a `network replace` is unfinished."""
    return operator_directory / f"replacement-{role}-{index}.json"


def load_invite(operator_directory: Path) -> Invite:
    return decode_invite((operator_directory / INVITE_FILE).read_text(encoding="utf-8-sig"))


def save_invite(operator_directory: Path, invite: Invite) -> None:
    write_file_atomically(operator_directory / INVITE_FILE, f"{encode_invite(invite)}\n".encode())


@dataclass(frozen=True)
class NetworkLayout:
    """One directory per process and one for the operator. Each can move to its own machine."""

    directory: Path

    @property
    def operator_directory(self) -> Path:
        return self.directory / OPERATOR_DIRECTORY

    @property
    def ca_file(self) -> Path:
        return self.operator_directory / CA_FILE

    def load_invite(self) -> Invite:
        return load_invite(self.operator_directory)

    def get_node_directory(self, role: Role, index: int) -> Path:
        return self.directory / f"{role}-{index}"

    def get_config_path(self, role: Role, index: int) -> Path:
        return self.get_node_directory(role, index) / CONFIG_FILE

    def get_data_directory(self, role: Role, index: int) -> Path:
        return self.get_node_directory(role, index) / DATA_DIRECTORY

    def count_nodes(self, role: Role) -> int:
        return len(list(self.directory.glob(f"{role}-*/{CONFIG_FILE}")))
