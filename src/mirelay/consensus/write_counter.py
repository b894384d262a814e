"""Evidence that a disk is current, which survives a process crash but not a reboot.

The counter is the id of the last log write that an ACTIVE process may have revealed. It is kept in
memory-backed storage, so no backup or disk snapshot restores it together with the log.

Obligations of the host:

1. At start, pass `is_disk_trusted = counter.is_disk_current(hard_state)` to the node.
2. While the node is ACTIVE, call `record_state(node.durable_hard_state)` before sending any message
   or client response. A call that repeats the previous state costs nothing. Stop if it raises.
3. Otherwise call `clear()` before starting a write. Call it after a `RollbackError` too.
4. Store `node.peer_clocks.take_samples()`, and restore the last ones into a trusted node.
"""

import os
import secrets
import stat
import sys
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import asdict

from mirelay.consensus.log import HardState, WriteId
from mirelay.consensus.peer_clocks import ClockSamples
from mirelay.storage.files import write_file_atomically

COUNTER_FORMAT_VERSION = 1
_TERM_SUFFIX = ".term"  # A file of its own, because the released counter has two fields.
_CLOCK_SUFFIX = ".clock"
_PEER_CLOCKS_SUFFIX = ".peers"
_SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class _RecordedWrite(WriteId, frozen=True):
    """Earlier releases decode it as a `WriteId`, and write no `origin`."""

    origin: str | None = None  # The boot and the directory in which it was recorded.


def get_default_counter_path(name: str) -> Path | None:
    """Return a private tmpfs path for the replica `name`, or None if there is no tmpfs.

    `name` is any string that identifies the replica, such as its network id and replica id.
    """
    if sys.platform != "linux" or not os.access(_SHARED_MEMORY_DIRECTORY, os.W_OK):
        return None
    directory = _SHARED_MEMORY_DIRECTORY / f"mirelay-{os.getuid()}"
    directory.mkdir(mode=0o700, exist_ok=True)
    status = directory.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.getuid() or status.st_mode & 0o077:
        raise PermissionError(f"{directory} must be a directory of user {os.getuid()}, mode 0700")
    return directory / blake3(os.fsencode(name)).hexdigest(length=16)


def is_state_current(hard_state: HardState, recorded_id: WriteId | None) -> bool:
    """Whether `hard_state` is the recorded write, or its successor (a crash before `record`).

    Ids are compared for equality, not order: an old disk that was written to since, or a disk of
    another replica, can have a higher write count.
    """
    write_ids = (hard_state.write_id, hard_state.previous_write_id)
    return recorded_id is not None and recorded_id in write_ids


class WriteCounter:
    """The counter file at `path`. If `path` is None, no disk is ever current.

    Unless it `is_portable`, a copy in another directory or boot makes no disk current either. The
    replica would otherwise move without a `Rejoin`, and its original disk would still look current.
    """

    def __init__(self, path: Path | None, *, is_portable: bool = False) -> None:
        self._path = path
        self._is_portable = is_portable
        self._boot_id = _BOOT_ID_PATH.read_text().strip() if _BOOT_ID_PATH.exists() else ""
        self._recorded_state: HardState | None = None
        self._recorded_term_data = b""

    def has_lost_writes(self, hard_state: HardState) -> bool:
        """Whether the counter contradicts `hard_state`. After a reboot, there is no counter."""
        has_record = self._path is not None and self._path.exists()
        return has_record and not is_state_current(hard_state, self._read_write_id())

    def is_superseded(self, hard_state: HardState) -> bool:
        """Whether the disk has entered a later term, on a machine with another counter."""
        try:
            data = Path(f"{self._path}{_TERM_SUFFIX}").read_bytes()
            term, boot_nonce = msgspec.json.decode(data, type=tuple[int, int | None])
        except (FileNotFoundError, msgspec.DecodeError):
            return False
        # After a downgrade, the counter advances without that file.
        return hard_state.term > term and boot_nonce == _get_boot_nonce(self._read_write_id())

    def is_disk_current(self, hard_state: HardState) -> bool:
        record = self._read_record()
        is_copy = record is not None and record.origin not in (None, self._compute_origin())
        return not is_copy and is_state_current(hard_state, self._read_write_id())

    def record_state(self, hard_state: HardState) -> None:
        if self._path is None or hard_state == self._recorded_state:
            return
        # systemd deletes a user's files in /dev/shm when that user logs out.
        self._path.parent.mkdir(mode=0o700, exist_ok=True)
        term_data = msgspec.json.encode((hard_state.term, _get_boot_nonce(hard_state.write_id)))
        if self._recorded_state is None or term_data != self._recorded_term_data:
            write_file_atomically(Path(f"{self._path}{_TERM_SUFFIX}"), term_data, mode=0o600)
            self._recorded_term_data = term_data
        record = None
        if write_id := hard_state.write_id:
            record = _RecordedWrite(**asdict(write_id), origin=self._compute_origin())
        data = msgspec.json.encode((COUNTER_FORMAT_VERSION, record))
        write_file_atomically(self._path, data, mode=0o600)
        self._recorded_state = hard_state

    def clear(self) -> None:
        self._recorded_state = None
        if self._path is not None:
            self._path.unlink(missing_ok=True)
            for suffix in (_PEER_CLOCKS_SUFFIX, _TERM_SUFFIX, _CLOCK_SUFFIX):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)

    def move_file(self, path: Path | None, *, is_portable: bool) -> None:
        """A crash in between leaves no counter, so the next process recovers."""
        if (path, is_portable) != (self._path, self._is_portable):
            state = self._recorded_state
            self.clear()
            self._path, self._is_portable = path, is_portable
            if state is not None:
                self.record_state(state)

    def obtain_clock_id(self) -> int:
        """Return a random id of this machine's monotonic clock, which lasts until `clear`."""
        if self._path is None or self._is_portable:  # That file would outlive a reboot.
            return secrets.randbits(64)
        if not (path := Path(f"{self._path}{_CLOCK_SUFFIX}")).exists():
            path.parent.mkdir(mode=0o700, exist_ok=True)
            write_file_atomically(path, secrets.token_bytes(8), mode=0o600)
        return int.from_bytes(path.read_bytes()[:8])

    def record_peer_clocks(self, samples: ClockSamples) -> None:
        """Like the clock id, whose times they contain, they last until `clear`."""
        if self._path is not None and not self._is_portable:
            with suppress(OSError):  # Earlier samples stay valid.
                path = Path(f"{self._path}{_PEER_CLOCKS_SUFFIX}")
                write_file_atomically(path, msgspec.json.encode(samples), mode=0o600)

    def load_peer_clocks(self) -> ClockSamples:
        try:
            data = Path(f"{self._path}{_PEER_CLOCKS_SUFFIX}").read_bytes()
            return msgspec.json.decode(data, type=ClockSamples)
        except (FileNotFoundError, msgspec.DecodeError):
            return {}

    def _compute_origin(self) -> str | None:
        if self._path is None or self._is_portable:
            return None
        status = self._path.parent.stat()
        return f"{self._boot_id}/{status.st_dev}/{status.st_ino}"

    def _read_write_id(self) -> WriteId | None:
        record = self._read_record()
        return WriteId(record.boot_nonce, record.write_count) if record else None

    def _read_record(self) -> _RecordedWrite | None:
        if self._path is None:
            return None
        try:
            data = self._path.read_bytes()
            version, record = msgspec.json.decode(data, type=tuple[int, _RecordedWrite | None])
        except (FileNotFoundError, msgspec.DecodeError):
            return None
        return record if version == COUNTER_FORMAT_VERSION else None


def _get_boot_nonce(write_id: WriteId | None) -> int | None:
    return write_id.boot_nonce if write_id else None
