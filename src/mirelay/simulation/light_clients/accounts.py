"""What the processes of light clients share: their configuration, keys and connections."""

import functools
import math
from pathlib import Path

import msgspec

from mirelay.client.calls import Observer
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.protocol.signing import Purpose, SignedMessage, SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Message
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.performance.settings import LightClientSettings

RECORD_INTERVAL_S = 0.5


class LightProcessConfig(Message, frozen=True, kw_only=True):
    name: str
    index: int  # Among the processes of its kind, on all machines.
    seed: int
    turn_seconds: float
    settings: LightClientSettings
    key_seed: bytes
    waiting_process_count: int
    reader_process_count: int
    invite: Invite
    ready_path: str  # The process creates this file when its load has started.


def derive_key_seed(operator: Operator) -> bytes:
    """It yields the light accounts' keys, so a further machine needs no key of the operator."""
    return operator.key.derive_key("light clients").seed


def derive_key(operator: Operator, account_index: int) -> SigningKey:
    return SigningKey(derive_key_seed(operator)).derive_key(str(account_index))


def create_registration(operator: Operator, account_index: int, deposit: int) -> SignedMessage:
    """Balances differ, so that the checker notices a read of the wrong account."""
    key = derive_key(operator, account_index)
    request = operator.issue_voucher(deposit + account_index).create_request(key.public_key)
    return key.sign(operator.invite.network_id, Purpose.REQUEST, request)


class LightAccounts:
    def __init__(self, config: LightProcessConfig, history: HistoryWriter) -> None:
        self.config = config
        self.history = history
        self.invite = config.invite
        self._root_key = SigningKey(config.key_seed)
        self.get_account_id = functools.cache(lambda index: self.derive_key(index).public_key)

    def derive_key(self, account_index: int) -> SigningKey:
        return self._root_key.derive_key(str(account_index))

    def report_ready(self) -> None:
        Path(self.config.ready_path).touch()

    def create_client(
        self, observer: Observer | None, urls: tuple[str, ...] = (), min_index: int = 0
    ) -> NetworkClient:
        client = NetworkClient(
            msgspec.structs.replace(self.invite, urls=urls or self.invite.urls),
            min_index=min_index,
            observer=observer,
            timeout_s=math.inf,
            allows_unconfirmed_start=True,  # The load must not grow with each client object.
        )
        client.has_majority_contact = True
        return client
