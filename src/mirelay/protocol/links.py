"""A short form of an invite: a hash that pins it, and addresses that serve it."""

import base64
import re
from typing import NamedTuple

from blake3 import blake3

from mirelay.protocol.tokens import Invite, TokenError, remove_formatting

LINK_PREFIX = "mirelay://"

_MAX_LENGTH = 199
_PIN_BYTES = 20
_LINK_REGEX = re.compile(rf"{LINK_PREFIX}([\w.:,\[\]-]+)/([a-z2-7]{{32}})[/.]?", re.ASCII)


class Link(NamedTuple):
    urls: tuple[str, ...]
    pin: str


def compute_pin(invite: Invite) -> str:
    digest = blake3(f"{invite.network_id}\n{invite.ca_pem}".encode()).digest(_PIN_BYTES)
    return base64.b32encode(digest).decode().lower()


def encode_link(invite: Invite) -> str:
    """Name as many replicas as fit."""
    addresses = [url.removeprefix("https://") for url in invite.urls if url]
    while True:
        link = f"{LINK_PREFIX}{','.join(addresses)}/{compute_pin(invite)}"
        if len(link) <= _MAX_LENGTH or len(addresses) == 1:
            return link
        addresses.pop()


def decode_link(text: str) -> Link:
    if (match := _LINK_REGEX.fullmatch(remove_formatting(text).lower())) is None:
        raise TokenError(
            f"Expected a link of the form {LINK_PREFIX}HOST:PORT/PIN, whose PIN has 32 characters. "
            "Copy all of it."
        )
    return Link(tuple(f"https://{address}" for address in match[1].split(",")), match[2])
