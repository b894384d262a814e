"""The files of one installation: its key, its invite and what must survive a restart."""

import logging
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
import platformdirs
from blake3 import blake3

from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.calls import Observer
from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.generation_file import GenerationFile
from mirelay.client.learned_urls import LearnedUrls
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Identifier, Message, Natural, Positive
from mirelay.storage.files import (
    create_directory,
    lock_directory,
    lock_files,
    write_file_atomically,
)
from mirelay.storage.keys import KeyFileError, load_key, save_key

# Sequence numbers are reserved in blocks, so that a heartbeat rarely waits for an fsync.
_SEQUENCE_BLOCK_SIZE = 2**30  # One block outlasts a process, so no later poll waits for an fsync.
_NONCE_HALF_LENGTH = 16  # In hexadecimal digits.

_logger = logging.getLogger(__name__)


class StateError(ValueError):
    """The state directory is missing, damaged or belongs to another network."""


class StateFile(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1


class _InviteFile(StateFile, frozen=True):
    invite: Invite


class _TaskFile(StateFile, frozen=True):
    task: TaskSpecification


class _DeviceFile(StateFile, frozen=True):
    device_id: Identifier = msgspec.field(default_factory=lambda: secrets.token_hex(16))
    sequence_limit: Natural = 0  # No poll has used this sequence number or a higher one.
    # Not read. The files of version 0.1.0 contain them.
    uplink_bytes_per_s: Positive | None = None
    uplink_measured_s: int = 0


_File = TypeVar("_File", bound=StateFile)


def get_default_directory() -> Path:
    return platformdirs.user_data_path("mirelay")


class StateDirectory:
    """Any number of processes may use it, but only one may hold `lock_device`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.weights_directory = path / "weights"
        self.submission_path = path / "submission.msgpack"
        self.used_examples_path = path / "used-examples.msgpack"
        self.signatures_path = path / "signatures-1.npy"  # The number is the format version.
        # It exists from a `key restore` on a new machine until the old records are known.
        self.restore_marker_path = path / "restored-key"
        # It exists from `key restore --new-data` until this directory's next submission.
        self.new_data_marker_path = path / "new-data"
        self.key_path = path / "key.json"
        # Every copy of the whole directory shares it, and `key restore` creates another.
        self.nonce_key_path = path / "nonce.key"
        self.checkpoint_file = CheckpointFile(path, "mirelay ledger accept-restore")
        self.generation_file = GenerationFile(path)

    def initialize(self, invite: Invite) -> None:
        """Store `invite`, and create a key unless this directory has, or ever had, one."""
        with self._claim_directory(invite):
            if os.path.lexists(self.key_path) or (self.path / "invite.json").exists():
                self.load_key()
            else:
                save_key(SigningKey.generate(), self.key_path)
            self.write_file("invite.json", _InviteFile(invite))
            self.load_or_create_nonce_key()

    def restore_key(self, key: SigningKey, invite: Invite) -> Path | None:
        """Never overwrite a key file. Return the new path of a damaged one."""
        damaged_path = None
        with self._claim_directory(invite):
            try:
                if (account_id := load_key(self.key_path).public_key) != key.public_key:
                    raise StateError(
                        f"{self.path} holds the key of another account, {account_id}. "
                        "Select another directory with --directory."
                    )
            except KeyFileError:
                if os.path.lexists(self.key_path):
                    damaged_path = self.path / f"key.damaged-{secrets.token_hex(4)}.json"
                    self.key_path.rename(damaged_path)
                else:
                    write_file_atomically(self.restore_marker_path, b"")
                save_key(key, self.key_path)
            if self._find_intact_invite() is None:  # An existing invite may have newer URLs.
                self.write_file("invite.json", _InviteFile(invite))
        return damaged_path

    def find_invite(self) -> Invite | None:
        try:
            content = self.read_file("invite.json", _InviteFile)
        except StateError as error:
            raise StateError(f"{error}. Run `mirelay join INVITE`, which keeps the key.") from error
        return None if content is None else content.invite

    def load_invite(self) -> Invite:
        if (invite := self.find_invite()) is None:
            raise StateError(f"{self.path} has no invite. Run `mirelay join INVITE` first.")
        return invite

    def load_current_invite(self) -> Invite:
        """Return the invite with the URLs of replicas that were replaced since."""
        invite = self.load_invite()
        return msgspec.structs.replace(invite, urls=self._get_learned_urls().load_urls())

    def find_task(self) -> TaskSpecification | None:
        """Return the copy of the genesis entry's task, which exclusions need during an outage."""
        with suppress(StateError):
            if (content := self.read_file("task.json", _TaskFile)) is not None:
                return content.task
        return None

    def save_task(self, task: TaskSpecification) -> None:
        if self.find_task() != task:
            self.write_file("task.json", _TaskFile(task))

    def save_urls(self, urls: tuple[str, ...]) -> None:
        self._get_learned_urls().save_urls(urls)

    def load_key(self) -> SigningKey:
        try:
            return load_key(self.key_path)
        except KeyFileError as error:
            raise KeyFileError(
                f"{str(error).rstrip('.')}. Restore it with `mirelay key restore FILE`, or start "
                "a new account in another --directory."
            ) from error

    def load_or_create_nonce_key(self) -> bytes:
        """An unreadable file is replaced. On a full disk, the key lasts for one process."""
        with suppress(OSError):
            if len(key := self.nonce_key_path.read_bytes()) == blake3.key_size:
                return key
        key = secrets.token_bytes(blake3.key_size)
        with suppress(OSError):
            write_file_atomically(self.nonce_key_path, key, mode=0o600)
        return key

    def create_client(
        self,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        observer: Observer | None = None,
        allows_unconfirmed_start: bool = False,
    ) -> NetworkClient:
        """Return a client whose reads are monotonic across all runs with this directory."""
        return NetworkClient(
            self.load_current_invite(),
            on_urls_changed=self._get_learned_urls().save_urls,
            checkpoint_file=self.checkpoint_file,
            generation_file=self.generation_file,
            observer=observer,
            timeout_s=timeout_s,
            allows_unconfirmed_start=allows_unconfirmed_start,
        )

    @contextmanager
    def lock_device(self) -> Iterator["Device"]:
        """Raise `DirectoryLockedError` if another process trains with this directory."""
        self.load_invite()
        with lock_directory(self.path):
            yield Device(self)

    def read_file(self, name: str, content_type: type[_File]) -> _File | None:
        try:
            return msgspec.json.decode((self.path / name).read_bytes(), type=content_type)
        except FileNotFoundError:
            return None
        except (msgspec.DecodeError, UnicodeError) as error:
            raise StateError(f"Cannot read {self.path / name}: {error}") from error

    def write_file(self, name: str, content: StateFile) -> None:
        write_file_atomically(self.path / name, msgspec.json.encode(content) + b"\n", mode=0o600)

    def remove_file(self, name: str) -> None:
        (self.path / name).unlink(missing_ok=True)

    def _find_intact_invite(self) -> Invite | None:
        with suppress(StateError):
            return self.find_invite()
        return None

    def _get_learned_urls(self) -> LearnedUrls:
        return LearnedUrls(self.path / "replicas.json", self.load_invite().urls)

    @contextmanager
    def _claim_directory(self, invite: Invite) -> Iterator[None]:
        create_directory(self.path)
        with lock_files(self.path):
            existing = self._find_intact_invite()
            if existing is not None and existing.network_id != invite.network_id:
                raise StateError(
                    f"{self.path} belongs to network {existing.network_id}, not to "
                    f"{invite.network_id}. Select another directory with --directory."
                )
            yield


class Device:
    """The state that only the holder of the directory lock may change."""

    def __init__(self, directory: StateDirectory) -> None:
        self.directory = directory
        try:
            self._content = directory.read_file("device.json", _DeviceFile) or _DeviceFile()
        except StateError as error:
            _logger.warning("%s. This machine takes a new device id.", error)
            self._content = _DeviceFile()
            self._save_fields()
        self._next_sequence = self._content.sequence_limit
        # Nothing writes this file, and no copy keeps its inode. So a copy is another device.
        lock_status = (directory.path / "lock").stat()
        self._lock_identity = f"{lock_status.st_ino} {lock_status.st_mtime_ns}"
        self._nonce_key = directory.load_or_create_nonce_key()
        # Of the account's latest submission that `require_current_record` found in the record.
        self.recorded_weights_hash: str | None = None
        # Of submissions under another nonce key. It saves repeated searches of the ledger.
        self.foreign_weights_hashes: set[str] = set()

    @property
    def device_id(self) -> str:
        return blake3(f"{self._content.device_id} {self._lock_identity}".encode()).hexdigest(16)

    def create_nonce(self) -> str:
        """Without the nonce key, the result cannot be told from a random nonce."""
        return self._append_mac(secrets.token_hex(_NONCE_HALF_LENGTH // 2))

    def is_own_nonce(self, nonce: str) -> bool:
        """Return whether `nonce` is from this directory, in any earlier or later state."""
        return nonce == self._append_mac(nonce[:_NONCE_HALF_LENGTH])

    def _append_mac(self, prefix: str) -> str:
        mac = blake3(prefix.encode(), key=self._nonce_key)
        return prefix + mac.hexdigest(_NONCE_HALF_LENGTH // 2)

    def allocate_sequence(self) -> int:
        sequence = self._next_sequence
        if sequence >= self._content.sequence_limit:
            self._save_fields(sequence_limit=sequence + _SEQUENCE_BLOCK_SIZE)
        self._next_sequence += 1
        return sequence

    def replace_device_id(self) -> None:
        self._save_fields(device_id=_DeviceFile().device_id)

    def _save_fields(self, **fields: object) -> None:
        content = msgspec.structs.replace(self._content, **fields)
        self.directory.write_file("device.json", content)
        self._content = content
