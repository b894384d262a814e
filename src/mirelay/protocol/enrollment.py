"""What an operator offers to newcomers (journal/join-link.md)."""

from typing import Annotated

from msgspec import Meta

from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import MIRROR_URL_PATTERN, Hash, Message, Positive

# Newcomers paste it into a shell, so it has no quote or space.
INSTALL_SOURCE_PATTERN = rf"(?=https:){MIRROR_URL_PATTERN}\.whl"


class Sponsorship(Message, frozen=True):
    """A public voucher, which each new account can redeem once."""

    voucher: SignedMessage
    redemption_seed: Hash
    max_count: Positive
    max_hourly_count: Positive


class CreditValue(Message, frozen=True):
    """The operator's own statement. The ledger cannot enforce it."""

    micros: Positive
    currency: Annotated[str, Meta(pattern=r"\A[A-Z]{3}\Z")]


class Enrollment(Message, frozen=True):
    install_source: Annotated[str, Meta(pattern=rf"\A{INSTALL_SOURCE_PATTERN}\Z")] | None = None
    credit_value: CreditValue | None = None
    sponsorship: Sponsorship | None = None
