"""What the processes of light clients share: their configuration, keys and connections."""

import functools
import math
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from mirelay.client.calls import Observer
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.layout import NetworkLayout
from mirelay.protocol.signing import Purpose, SignedMessage, SigningKey
from mirelay.protocol.types import Message
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.json_files import load_json
from mirelay.simulation.performance.settings import LightClientSettings

RECORD_INTERVAL_S = 0.5


class LightProcessConfig(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    name: str
    index: int  # Among the processes of its kind, on all machines.
    seed: int
    turn_seconds: float
    settings: LightClientSettings
    key_seed: bytes
    waiting_process_count: int
    reader_process_count: int
    network_directory: str
    history_directory: str
    ready_path: str  # The process creates this file when its load has started.


def derive_key_seed(operator: Operator) -> bytes:
    """It yields the light accounts' keys, so a further machine needs no key of the operator."""
    return blake3(operator.key.seed, derive_key_context="mirelay light clients").digest()


def derive_key(operator: Operator, account_index: int) -> SigningKey:
    return _expand_key_seed(derive_key_seed(operator), account_index)


def _expand_key_seed(key_seed: bytes, account_index: int) -> SigningKey:
    return SigningKey(blake3(account_index.to_bytes(8), key=key_seed).digest())


def create_registration(operator: Operator, account_index: int, deposit: int) -> SignedMessage:
    """Balances differ, so that the checker notices a read of the wrong account."""
    key = derive_key(operator, account_index)
    request = operator.issue_voucher(deposit + account_index).create_request(key.public_key)
    return key.sign(operator.invite.network_id, Purpose.REQUEST, request)


class LightAccounts:
    def __init__(self, config: LightProcessConfig) -> None:
        self.config = config
        self.history = HistoryWriter(Path(config.history_directory), config.name)
        self.invite = NetworkLayout(Path(config.network_directory)).load_invite()
        self.get_account_id = functools.cache(lambda index: self.derive_key(index).public_key)

    @classmethod
    def load(cls, config_path: Path) -> "LightAccounts":
        return cls(load_json(config_path, LightProcessConfig))

    def derive_key(self, account_index: int) -> SigningKey:
        return _expand_key_seed(self.config.key_seed, account_index)

    def report_ready(self) -> None:
        Path(self.config.ready_path).touch()

    def create_client(
        self, observer: Observer | None, urls: tuple[str, ...] = (), min_index: int = 0
    ) -> NetworkClient:
        return NetworkClient(
            msgspec.structs.replace(self.invite, urls=urls or self.invite.urls),
            min_index=min_index,
            observer=observer,
            timeout_s=math.inf,
        )
