"""The RocksDB database of a state snapshot.

Its files are immutable and have block checksums, so damage is an error and never a missing key.
Its write-ahead log is off: the consensus log has every change, and a write needs no I/O. After a
crash, it has the writes up to some flush (journal/state-snapshots.md).
"""

import contextlib
import math
import shutil
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import cast

import rocksdict

# A write is flushed unless another flush started within this time, which bounds the replay.
_FLUSH_INTERVAL_S = 2.0
_MEMTABLE_BYTES = 8 << 20
_BLOCK_CACHE_BYTES = 16 << 20
_ITEMS_PER_READ = 128
_BLOOM_BITS_PER_KEY = 10  # Most lookups of a new request or account find nothing.
# After any other error of a flush or a compaction, RocksDB refuses writes until it is reopened.
_RETRYABLE_STATUSES = (
    "Result incomplete",
    "Operation failed. Try again",
    "IO error: No space left on device",
)


class UnusableSnapshotError(Exception):
    """The snapshot is damaged, read-only or from another release. The log has all its data."""


def remove_snapshot(path: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(path)


class SnapshotDatabase:
    """rocksdict raises a plain `Exception` for every status of RocksDB."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._flush_time = -math.inf
        self.fatal_error: UnusableSnapshotError | None = None
        options, write_options = _create_options(), rocksdict.WriteOptions()
        write_options.disable_wal = True  # type: ignore[assignment, method-assign]
        write_options.no_slowdown = True  # Fail instead of blocking the event loop.
        try:
            # Without the third argument, the options of the previous process would apply.
            self._database = rocksdict.Rdict(str(path), options, {"default": options})
        except Exception as error:
            raise OSError(f"cannot open state snapshot {path}: {error}") from error
        self._database.set_write_options(write_options)

    def close(self) -> None:
        with contextlib.suppress(Exception):  # A failed flush only lengthens the next replay.
            self._database.close()

    def read_value(self, key: bytes) -> bytes | None:
        try:
            return self._database.get(key)
        except Exception as error:
            raise self._record_fatal_error(error) from error

    def iterate_items(self, start_key: bytes) -> Iterator[tuple[bytes, bytes]]:
        while items := self._read_items(start_key):
            yield from items
            start_key = items[-1][0] + b"\0"

    @contextlib.contextmanager
    def open_view(self) -> Iterator[Iterator[tuple[bytes, bytes]]]:
        """Yield the present items, which later writes do not change. End it before `close`."""
        options = rocksdict.ReadOptions()
        options.fill_cache(False)  # type: ignore[call-arg]
        iterator = self._database.iter(options)

        def iterate_items() -> Iterator[tuple[bytes, bytes]]:
            try:
                iterator.seek_to_first()
                while iterator.valid():
                    yield iterator.key(), iterator.value()
                    iterator.next()
                iterator.status()
            except Exception as error:
                raise self._record_fatal_error(error) from error

        try:
            yield iterate_items()
        finally:
            iterator = cast(rocksdict.RdictIter, None)  # It keeps the database open and locked.

    def write_values(self, values: Mapping[bytes, bytes | None]) -> None:
        """Store all `values` or none. None deletes its key. Retry after an `OSError`."""
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key, value in values.items():
            if value is None:
                batch.delete(key)
            else:
                batch.put(key, value)
        try:
            self._database.write(batch)
            self._start_due_flush()
        except Exception as error:
            if not str(error).startswith(_RETRYABLE_STATUSES):
                raise self._record_fatal_error(error) from error
            raise OSError(f"cannot write state snapshot {self._path}: {error}") from error

    def _read_items(self, start_key: bytes) -> list[tuple[bytes, bytes]]:
        items: list[tuple[bytes, bytes]] = []
        iterator = self._database.iter()
        try:
            iterator.seek(start_key)
            while len(items) < _ITEMS_PER_READ and iterator.valid():
                items.append((iterator.key(), iterator.value()))
                iterator.next()
            iterator.status()  # A damaged block only makes the iterator invalid.
        except Exception as error:
            raise self._record_fatal_error(error) from error
        finally:
            del iterator  # In a traceback, it would keep the database open and locked.
        return items

    def _start_due_flush(self) -> None:
        is_due = time.monotonic() - self._flush_time >= _FLUSH_INTERVAL_S
        # Even without `wait`, a flush blocks until the previous one has ended.
        if is_due and not self._database.property_int_value("rocksdb.num-immutable-mem-table"):
            self._flush_time = time.monotonic()
            self._database.flush(wait=False)

    def _record_fatal_error(self, error: Exception) -> UnusableSnapshotError:
        self.fatal_error = UnusableSnapshotError(f"state snapshot {self._path}: {error}")
        return self.fatal_error


def _create_options() -> rocksdict.Options:
    table_options = rocksdict.BlockBasedOptions()
    table_options.set_bloom_filter(_BLOOM_BITS_PER_KEY, block_based=False)
    table_options.set_block_cache(rocksdict.Cache(_BLOCK_CACHE_BYTES))
    options = rocksdict.Options(raw_mode=True)
    options.set_block_based_table_factory(table_options)
    options.set_write_buffer_size(_MEMTABLE_BYTES)
    options.set_max_bytes_for_level_base(2 * _MEMTABLE_BYTES)  # Every fourth flush rewrites it.
    # A flush would block while this many files await a compaction. The default is 20.
    options.set_level_zero_slowdown_writes_trigger(1000)
    options.set_keep_log_file_num(1)  # Of RocksDB's diagnostics.
    options.set_max_log_file_size(1 << 20)
    return options
