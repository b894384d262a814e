"""Durable content-addressed storage."""

import io
import os
import re
import shutil
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from mirelay.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    fsync_directory,
    fsync_file,
    is_unreadable_file_error,
    recreate_directory,
    remove_temporary_files,
    write_file_atomically,
)
from mirelay.storage.hashes import check_hash, is_hash, list_hash_names

FORMAT_MARKER = b"mirelay blob store 1\n"
_FORMAT_FILE = "format"
_BLOB_DIRECTORY = "blobs"
_READ_SIZE = 1 << 20


class BlobUnavailableError(Exception):
    """The store cannot supply a blob, so the caller must fetch it elsewhere."""

    def __init__(self, blob_hash: str) -> None:
        super().__init__(blob_hash)
        self.blob_hash = blob_hash


class BlobMissingError(BlobUnavailableError):
    def __str__(self) -> str:
        return f"blob {self.blob_hash} is not stored"


class BlobCorruptError(BlobUnavailableError):
    def __str__(self) -> str:
        return f"blob {self.blob_hash} is unreadable or does not match its hash"


class BlobHashMismatchError(ValueError):
    """The bytes of a resumable write do not have the announced hash."""

    def __init__(self, blob_hash: str, actual_hash: str) -> None:
        super().__init__(f"received bytes have hash {actual_hash}, expected {blob_hash}")


class PartialOffsetError(ValueError):
    """An append does not start at the end of the partial blob."""

    def __init__(self, partial_name: str, offset: int, expected_offset: int) -> None:
        super().__init__(
            f"append to partial {partial_name} has offset {offset}, expected {expected_offset}"
        )
        self.expected_offset = expected_offset


class BlobStore:
    """Immutable blobs named by their BLAKE3 hash. A blob is visible only once it is durable.

    A partial is a resumable write. Its name has the form of a hash, and the same first byte as
    the hash of its blob, which selects the lock.

    A blob that fails its verification moves to `damaged/`. It may be the only copy, and the read
    may be at fault, so `verify` reinstates it once it reads correctly.

    Methods are thread-safe and block on the disk. A directory has one instance at a time.
    """

    def __init__(self, directory: Path) -> None:
        self._blob_directory = directory / _BLOB_DIRECTORY
        self._partial_directory = directory / "partial"
        self._damaged_directory = directory / "damaged"
        # One lock per first hash byte serializes the mutations of a blob and of its partial.
        self._hash_locks = [threading.RLock() for _ in range(256)]
        # Never held across an fsync, so `contains` does not wait for a slow disk.
        self._visibility_lock = threading.Lock()
        self._unsynced_hashes: set[str] = set()

        create_directory(directory)
        if not check_format_marker(directory):
            # This is safe, because every blob is verified by its hash.
            write_file_atomically(directory / _FORMAT_FILE, FORMAT_MARKER)
        create_directory(self._blob_directory)
        create_directory(self._partial_directory)
        remove_temporary_files(self._partial_directory)
        # The previous process may have crashed between a rename and the directory fsync.
        fsync_directory(self._blob_directory)

    def get_path(self, blob_hash: str) -> Path:
        """Return the path of a blob, without checking its presence or content."""
        return self._blob_directory / check_hash(blob_hash)

    def contains(self, blob_hash: str) -> bool:
        path = self.get_path(blob_hash)
        with self._visibility_lock:
            return blob_hash not in self._unsynced_hashes and path.exists()

    def list_sizes(self) -> dict[str, int]:
        """Return the size of each durable blob, by hash."""
        sizes = {}
        with self._visibility_lock, os.scandir(self._blob_directory) as files:
            for file in files:
                try:
                    if is_hash(file.name) and file.name not in self._unsynced_hashes:
                        sizes[file.name] = file.stat().st_size
                except OSError as error:
                    if not is_unreadable_file_error(error):
                        raise
        return sizes

    def list_absent_hashes(self, hashes: list[str]) -> list[str]:
        """Unlike `list_sizes`, it reads no inode and blocks no writer."""
        try:
            names = set(os.listdir(self._blob_directory))  # noqa: PTH208 (it creates no paths)
        except FileNotFoundError:
            return hashes
        return [blob_hash for blob_hash in hashes if blob_hash not in names]

    def put(self, data: bytes) -> str:
        """Durably store `data` and return its hash. A corrupt stored copy is replaced."""
        return self._put_stream(io.BytesIO(data))

    def put_file(self, path: Path) -> str:
        """Durably store a copy of the file at `path` and return its hash."""
        with path.open("rb") as source:
            return self._put_stream(source)

    def read(self, blob_hash: str) -> bytes:
        """Return the verified content of a blob, or raise a BlobUnavailableError."""
        with self._get_lock(blob_hash):
            if not self.contains(blob_hash):
                raise BlobMissingError(blob_hash)
            data = self.get_path(blob_hash).read_bytes()
            if blake3(data).hexdigest() != blob_hash:
                self.quarantine_blob(blob_hash)
                raise BlobCorruptError(blob_hash)
            return data

    def verify(self, blob_hash: str) -> bool:
        """Return whether an intact copy is stored. A damaged copy is quarantined."""
        with self._get_lock(blob_hash):
            if self.contains(blob_hash):
                if not (is_intact := has_file_hash(self.get_path(blob_hash), blob_hash)):
                    self.quarantine_blob(blob_hash)
            elif is_intact := has_file_hash(self._damaged_directory / blob_hash, blob_hash):
                self._install_file(self._damaged_directory / blob_hash, blob_hash)
            return is_intact

    def quarantine_blob(self, blob_hash: str) -> None:
        with self._get_lock(blob_hash), suppress(FileNotFoundError):
            self._damaged_directory.mkdir(exist_ok=True)
            self.get_path(blob_hash).replace(self._damaged_directory / blob_hash)

    def delete(self, blob_hash: str) -> None:
        """Remove a blob if it is stored. It may reappear after a power loss."""
        with self._get_lock(blob_hash):
            self.get_path(blob_hash).unlink(missing_ok=True)

    @contextmanager
    def try_lock(self, blob_hash: str) -> Iterator[bool]:
        """Yield whether this thread can change the blob and its partial without waiting."""
        lock = self._get_lock(blob_hash)
        is_locked = lock.acquire(blocking=False)
        try:
            yield is_locked
        finally:
            if is_locked:
                lock.release()

    def get_partial_size(self, partial_name: str) -> int:
        """Return the offset of the next append, which is 0 if no write has started."""
        try:
            return self._get_partial_path(partial_name).stat().st_size
        except FileNotFoundError:
            return 0

    def list_partial_names(self) -> list[str]:
        recreate_directory(self._partial_directory)
        return list_hash_names(self._partial_directory)

    def append_partial(self, partial_name: str, offset: int, data: bytes) -> None:
        """Append without an fsync: `commit_partial` detects any damage from a power loss."""
        with self._get_lock(partial_name):
            if offset != (expected_offset := self.get_partial_size(partial_name)):
                raise PartialOffsetError(partial_name, offset, expected_offset)
            recreate_directory(self._partial_directory)
            with self._get_partial_path(partial_name).open("ab") as file:
                file.write(data)

    def read_unverified_range(
        self, blob_hash: str, partial_name: str, offset: int, byte_count: int
    ) -> bytes:
        """Read a partial, or the blob that it has become, without waiting for its fsync.

        The result is empty if neither is readable.
        """
        for path in (self._get_partial_path(partial_name), self.get_path(blob_hash)):
            with suppress(OSError), path.open("rb") as file:
                return os.pread(file.fileno(), byte_count, offset)
        return b""

    def commit_partial(self, blob_hash: str, partial_name: str | None = None) -> None:
        """Verify the partial and make it a durable blob. Repeating a successful call is a no-op.

        `partial_name` defaults to `blob_hash`.

        The partial is gone afterwards in every case. A failed fsync may drop the dirty pages and
        report success on a retry, so the bytes must be written again.
        """
        path = self._get_partial_path(partial_name or blob_hash)
        with self._get_lock(blob_hash):
            if not path.exists() and self.verify(blob_hash):
                return
            try:
                path.touch()  # An empty blob needs no append.
                if (actual_hash := _hash_file(path)) != blob_hash:
                    raise BlobHashMismatchError(blob_hash, actual_hash)
                self._publish_file(path, blob_hash)
            finally:
                path.unlink(missing_ok=True)

    def discard_partial(self, partial_name: str) -> None:
        with self._get_lock(partial_name):
            self._get_partial_path(partial_name).unlink(missing_ok=True)

    def _get_partial_path(self, partial_name: str) -> Path:
        return self._partial_directory / check_hash(partial_name)

    def _get_lock(self, blob_hash: str) -> threading.RLock:
        return self._hash_locks[int(check_hash(blob_hash)[:2], 16)]

    def _put_stream(self, source: BinaryIO) -> str:
        recreate_directory(self._partial_directory)
        descriptor, name = tempfile.mkstemp(TEMPORARY_SUFFIX, ".", self._partial_directory)
        path = Path(name)
        try:
            with os.fdopen(descriptor, "wb") as file:
                shutil.copyfileobj(source, file)
            blob_hash = _hash_file(path)
            self._publish_file(path, blob_hash)
        finally:
            path.unlink(missing_ok=True)
        return blob_hash

    def _publish_file(self, path: Path, blob_hash: str) -> None:
        """Move the verified file at `path` into the store, unless an intact copy is there."""
        with self._get_lock(blob_hash):
            if not self.verify(blob_hash):
                self._install_file(path, blob_hash)
                with suppress(OSError):
                    (self._damaged_directory / blob_hash).unlink()

    def _install_file(self, path: Path, blob_hash: str) -> None:
        with path.open("r+b") as file:
            fsync_file(file.fileno())
        recreate_directory(self._blob_directory)
        with self._visibility_lock:
            self._unsynced_hashes.add(blob_hash)
        path.replace(self.get_path(blob_hash))
        # If this fails, the hash stays unsynced, and so invisible, until a later write.
        fsync_directory(self._blob_directory)
        with self._visibility_lock:
            self._unsynced_hashes.remove(blob_hash)


def get_blob_path(directory: Path, blob_hash: str) -> Path:
    """Locate a blob in the store of another process, which must not be opened."""
    return directory / _BLOB_DIRECTORY / check_hash(blob_hash)


def has_file_hash(path: Path, blob_hash: str) -> bool:
    """Return False if `path` is absent, unreadable or corrupt. The file is never changed."""
    try:
        return _hash_file(path) == blob_hash
    except OSError as error:
        if not is_unreadable_file_error(error):
            raise
        return False


def _hash_file(path: Path) -> str:
    hasher = blake3()
    with path.open("rb") as file:
        while block := file.read(_READ_SIZE):
            hasher.update(block)
    return hasher.hexdigest()


def check_format_marker(directory: Path) -> bool:
    """Return False if the store's marker is absent or damaged. Raise for an unknown version."""
    path = directory / _FORMAT_FILE
    try:
        marker = path.read_bytes()
    except OSError as error:
        if not is_unreadable_file_error(error):
            raise
        return False
    if not re.fullmatch(rb"mirelay blob store \d+\n", marker):
        return False
    if marker != FORMAT_MARKER:
        raise ValueError(f"{path} has format marker {marker[:80]!r}, expected {FORMAT_MARKER!r}")
    return True
