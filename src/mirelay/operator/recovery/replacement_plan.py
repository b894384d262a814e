"""The file that lets an interrupted replacement of a member resume with the same key."""

from pathlib import Path
from typing import Literal

import msgspec

from mirelay.operator.administration import Operator
from mirelay.operator.configuration import layout as names
from mirelay.operator.configuration.node_files import PRIVATE_FILE_MODE
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.protocol.network import Member, Role
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import Hash, Message
from mirelay.storage.files import write_file_atomically
from mirelay.storage.keys import load_key


class ReplacementError(ValueError):
    """A replacement that is unsafe, or that conflicts with the ledger or with an earlier one."""


class ReplacementPlan(Message, frozen=True, kw_only=True):
    """The content of the file that records an unfinished replacement."""

    format_version: Literal[1] = 1
    member: Member
    seed: Hash
    address: ReplicaSpecification | None
    replicas: tuple[Member, ...] = ()  # The peers in the successor's configuration.
    cold_start_index: int = 0
    is_delivered: bool = True  # Whether an output directory may have had the key.

    @property
    def key(self) -> SigningKey:
        return SigningKey(bytes.fromhex(self.seed))

    def has_key_in(self, directory: Path) -> bool:
        key_path = directory / names.SIGNING_KEY_FILE
        return key_path.exists() and load_key(key_path).seed == self.key.seed


class PlanFile:
    def __init__(self, operator: Operator, role: Role, index: int) -> None:
        self.path = names.get_replacement_plan_path(operator.directory, role, index)

    def load_plan(self) -> ReplacementPlan | None:
        try:
            return msgspec.json.decode(self.path.read_bytes(), type=ReplacementPlan)
        except FileNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise ReplacementError(f"Cannot read {self.path}: {error}") from error

    def save_plan(self, plan: ReplacementPlan) -> None:
        write_file_atomically(self.path, msgspec.json.encode(plan), mode=PRIVATE_FILE_MODE)
