"""A portable backup of an account: its key and its invite, as text that survives mail."""

import base64
import binascii
import re
import secrets
import textwrap
import unicodedata
from collections.abc import Callable
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox

from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Hash, Message

MAX_BACKUP_BYTES = 1 << 20
MIN_PASSPHRASE_LENGTH = 10
# Format 2 fixes these costs of Argon2id.
_KDF_PASS_COUNT = 3
_KDF_MEMORY_BYTES = 256 << 20
_CHECKSUM_BYTES = 8
_LINE_LENGTH = 64
_BEGIN_LINE = "-----BEGIN MIRELAY KEY-----"
_END_LINE = "-----END MIRELAY KEY-----"
_BLOCK_PATTERN = re.compile(b"BEGINMIRELAYKEY(.*?)(?:ENDMIRELAYKEY|$)")


class KeyBackupError(ValueError):
    """Text that is not exactly one complete key backup."""


class _Backup(Message, frozen=True):
    format_version: Literal[1]
    seed: Hash
    invite: Invite


class _EncryptedBackup(Message, frozen=True):
    format_version: Literal[2]
    salt: Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
    ciphertext: bytes  # Of a `_Backup`.


class _Header(msgspec.Struct):
    format_version: Literal[1, 2]


def encode_backup(key: SigningKey, invite: Invite, passphrase: str | None = None) -> str:
    content, secret = msgspec.json.encode(_Backup(1, key.seed.hex(), invite)), "this text"
    if passphrase is not None:
        content, secret = _encrypt_content(content, passphrase), "this text and its passphrase"
    body = base64.b32encode(_compute_checksum(content) + content).decode().rstrip("=")
    lines = [
        f"SECRET: whoever has {secret} controls the credits of the Mirelay account",
        key.public_key,
        "Restore it with: mirelay key restore FILE",
        _BEGIN_LINE,
        *textwrap.wrap(body, _LINE_LENGTH),
        _END_LINE,
    ]
    return "\n".join(lines) + "\n"


def decode_backup(
    data: bytes, get_passphrase: Callable[[], str] = str
) -> tuple[SigningKey, Invite]:
    """Only letters and digits count, so encoding, case, wrapping and quoting have no effect."""
    if len(data) > MAX_BACKUP_BYTES:
        raise KeyBackupError(f"The text exceeds {MAX_BACKUP_BYTES} bytes, so it is no key backup.")
    blocks = set(_BLOCK_PATTERN.findall(re.sub(b"[^A-Z0-9]", b"", data.upper())))
    if len(blocks) != 1:
        raise KeyBackupError(
            f"Expected one key backup that starts with {_BEGIN_LINE}, found {len(blocks)}."
        )
    body = blocks.pop()
    try:
        decoded = base64.b32decode(body + b"=" * (-len(body) % 8))
    except binascii.Error as error:
        raise KeyBackupError(f"The key backup is truncated or altered: {error}.") from error
    checksum, content = decoded[:_CHECKSUM_BYTES], decoded[_CHECKSUM_BYTES:]
    if checksum != _compute_checksum(content):
        raise KeyBackupError("The key backup is truncated or altered: its checksum does not match.")
    try:
        if msgspec.json.decode(content, type=_Header).format_version == 2:
            content = _decrypt_content(content, get_passphrase())
        backup = msgspec.json.decode(content, type=_Backup)
    except msgspec.DecodeError as error:
        raise KeyBackupError(f"The key backup needs another Mirelay version: {error}.") from error
    return SigningKey(bytes.fromhex(backup.seed)), backup.invite


def _encrypt_content(content: bytes, passphrase: str) -> bytes:
    if (length := len(passphrase.strip())) < MIN_PASSPHRASE_LENGTH:
        raise ValueError(
            f"The passphrase has {length} characters, and needs at least {MIN_PASSPHRASE_LENGTH}."
        )
    salt = secrets.token_bytes(argon2id.SALTBYTES)
    ciphertext = bytes(_create_box(passphrase, salt).encrypt(content))
    return msgspec.json.encode(_EncryptedBackup(2, salt, ciphertext))


def _decrypt_content(content: bytes, passphrase: str) -> bytes:
    backup = msgspec.json.decode(content, type=_EncryptedBackup)
    box = _create_box(passphrase, backup.salt)
    try:
        return box.decrypt(backup.ciphertext)
    except CryptoError as error:
        raise KeyBackupError("The passphrase is wrong. The key backup is intact.") from error


def _create_box(passphrase: str, salt: bytes) -> SecretBox:
    """Normalization gives the same key for the same text from another keyboard or editor."""
    data = unicodedata.normalize("NFKC", passphrase).strip().encode()
    return SecretBox(
        argon2id.kdf(SecretBox.KEY_SIZE, data, salt, _KDF_PASS_COUNT, _KDF_MEMORY_BYTES)
    )


def _compute_checksum(content: bytes) -> bytes:
    return blake3(content).digest(_CHECKSUM_BYTES)
