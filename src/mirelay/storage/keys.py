"""Private signing keys on disk."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import Hash, Message, PublicKey
from mirelay.storage.files import write_file_atomically


class KeyFileError(ValueError):
    """A key file that is missing or damaged, or that a write would overwrite."""


class _KeyFile(Message, frozen=True):
    format_version: Literal[1]
    seed: Hash
    public_key: PublicKey  # Redundant, so that a damaged seed is detected.


def encode_key(key: SigningKey) -> bytes:
    return msgspec.json.encode(_KeyFile(1, key.seed.hex(), key.public_key)) + b"\n"


def save_key(key: SigningKey, path: Path) -> None:
    if os.path.lexists(path):  # A link may lead to a drive that is not mounted.
        raise KeyFileError(f"Refusing to overwrite the existing key file {path}.")
    write_file_atomically(path, encode_key(key), mode=0o600)


def load_key(path: Path) -> SigningKey:
    try:
        content = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_KeyFile)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise KeyFileError(f"Cannot read the key file {path}: {error}") from error
    key = SigningKey(bytes.fromhex(content.seed))
    if key.public_key != content.public_key:
        raise KeyFileError(f"The key file {path} is damaged: seed does not match public_key.")
    return key
