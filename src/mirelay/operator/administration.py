"""Operations that need the operator's signing key."""

from pathlib import Path
from typing import Self, TypeVar

import msgspec

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator.layout import (
    CONFIG_FILE,
    INVITE_FILE,
    OPERATOR_DIRECTORY,
    SIGNING_KEY_FILE,
    OperatorConfig,
    load_invite,
    save_invite,
)
from mirelay.protocol.commands import (
    FundPool,
    OperatorRequest,
    RevertVersion,
    RotateSecret,
    SetPaused,
    Voucher,
)
from mirelay.protocol.node_config import ConfigError, load_config
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import Purpose, SignedMessage, SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Identifier, Message, encode_canonical_json
from mirelay.storage.keys import load_key

_INITIAL_FUNDING_REFERENCE = "initial-funding"

_Message = TypeVar("_Message", bound=Message)


class Operator:
    """Vouchers are issued offline. Every other method returns after its request is committed."""

    def __init__(self, directory: Path, invite: Invite, key: SigningKey, pool_funding: int) -> None:
        self.directory = directory
        self.invite = invite
        self.key = key
        self.pool_funding = pool_funding

    @classmethod
    def load(cls, directory: Path) -> Self:
        """Read the output directory of `network init`, or its operator directory alone."""
        if (directory / OPERATOR_DIRECTORY).is_dir():
            directory /= OPERATOR_DIRECTORY
        if not (directory / INVITE_FILE).is_file():
            raise ConfigError(
                f"{directory} has no {INVITE_FILE}; expected the directory of `network init`"
            )
        config = load_config(directory / CONFIG_FILE, OperatorConfig)
        key = load_key(directory / SIGNING_KEY_FILE)
        return cls(directory, load_invite(directory), key, config.pool_funding)

    def save_urls(self, urls: tuple[str, ...]) -> None:
        self.invite = msgspec.structs.replace(self.invite, urls=urls)
        save_invite(self.directory, self.invite)

    def issue_voucher(self, amount: int, *, is_sponsored: bool = False) -> SignedMessage:
        voucher = _validate_message(Voucher(amount, is_sponsored))
        return self.key.sign(self.invite.network_id, Purpose.VOUCHER, voucher)

    async def fund_pool(self, amount: int, reference: str | None = None) -> Receipt:
        """Add `amount` to the reward pool, at most once per pair of `amount` and `reference`."""
        request = FundPool(amount)
        if reference is not None:
            try:
                request = FundPool(amount, nonce=msgspec.convert(reference, Identifier))
            except msgspec.ValidationError:
                raise ValueError(
                    f"reference={reference!r} must have 1 to 64 characters of A-Z a-z 0-9 _ -"
                ) from None
        try:
            return await self._submit_request(request)
        except NetworkUnavailableError as error:
            raise NetworkUnavailableError(
                f"{error}. The funding may have been applied. To apply it at most once, repeat it "
                f"with amount {amount} and reference {request.nonce}."
            ) from error

    async def apply_initial_funding(self) -> Receipt:
        """Add the specification's `pool_funding`. Later calls return the first receipt."""
        if self.pool_funding == 0:
            raise ConfigError("The specification has pool_funding=0; give an amount instead.")
        return await self.fund_pool(self.pool_funding, _INITIAL_FUNDING_REFERENCE)

    async def set_paused(self, is_paused: bool) -> Receipt:
        return await self._submit_request(SetPaused(is_paused))

    async def revert_version(self, version: int, explanation: str) -> Receipt:
        """Append a version that restores the weights of the parent of `version`."""
        return await self._submit_request(RevertVersion(version, explanation))

    async def rotate_secret(self, secret_data_hash: str) -> Receipt:
        """Commit to a new secret dataset. Validators take no jobs until they have it."""
        return await self._submit_request(RotateSecret(secret_data_hash))

    async def _submit_request(self, request: OperatorRequest) -> Receipt:
        _validate_message(request)
        async with NetworkClient(self.invite, on_urls_changed=self.save_urls) as client:
            return await client.submit_request(self.key, request)


def _validate_message(message: _Message) -> _Message:
    """Apply the field constraints, which msgspec checks only while decoding."""
    return msgspec.json.decode(encode_canonical_json(message), type=type(message))
