"""Keeps the output of a model's frozen layers for each example (journal/prefix-cache.md)."""

import json
import logging
import os
import shutil
import sqlite3
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import torch
from blake3 import blake3
from torch import Tensor, nn

from mirelay.tasks.models.frozen_parameters import get_frozen_hash
from mirelay.tasks.photos.cache import DamagedCacheError, is_damage_error
from mirelay.tasks.pretrained.frozen_layers import compute_output, find_prefix, skip_modules

_MAX_BYTES = 8 << 30
_MAX_DISK_SHARE = 0.25  # Of the space that is free without the cache.

_logger = logging.getLogger(__name__)


class PrefixCache:
    """An entry reveals its example, so by default it is in an unnamed temporary file.

    A full cache evicts nothing: examples are read cyclically, so eviction would prevent every hit.
    """

    def __init__(self) -> None:
        self.max_bytes, self.byte_count, self.is_full = _MAX_BYTES, 0, False
        self.shared_path: Path | None = None
        """Set before the first use, it lets offline runs on public data share their entries.

        Off by default, because that file outlives the process (journal/prefix-cache.md).
        """
        self._lock = threading.RLock()
        self._connections: dict[int, sqlite3.Connection] = {}  # A forked process needs its own.
        self._prefix_names: dict[str | None, list[str]] = {None: []}  # By the frozen hash.

    def attach_model(self, model: nn.Module, run_probe: Callable[[nn.Module], object]) -> None:
        """Enable the cache within `bind_weights`. `run_probe` calls the model on any one input."""

        def record_prefix(model: nn.Module, *_: object) -> None:
            if (frozen_hash := get_frozen_hash(model)) not in self._prefix_names:
                with torch.device(next(model.eval().parameters()).device):
                    self._prefix_names[frozen_hash] = find_prefix(model, lambda: run_probe(model))

        vars(model)["on_frozen_tensors"] = record_prefix

    def create_empty_copy(self) -> "PrefixCache":
        """Return a temporary cache that serves the same models."""
        cache = PrefixCache()
        cache._prefix_names = self._prefix_names
        return cache

    def clear_entries(self) -> None:
        with self._lock:
            if connection := self._connections.pop(os.getpid(), None):
                connection.close()
            self.byte_count, self.is_full = 0, False

    def open_directory(self, directory: Path, dataset_hash: str) -> None:
        """Keep the entries across restarts. Delete those of other datasets."""
        with self._lock:
            self.clear_entries()
            self.shared_path = path = directory / f"{dataset_hash}.sqlite"
            if not path.exists():
                shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.byte_count = path.stat().st_size if path.exists() else 0

    def run_model(
        self,
        model: nn.Module,
        inputs: Tensor | Sequence[Tensor],
        run_rows: Callable[[list[int]], Tensor],
        split_output: Callable[[Tensor, list[int]], Sequence[Tensor]] = lambda item, _: list(item),
        join_outputs: Callable[[list[Tensor]], Tensor] = torch.stack,
    ) -> Tensor:
        """Return the result of `run_rows` for all rows. It must call the model once.

        `inputs` has all that the frozen layers read of each row. `split_output` converts their
        output for some rows to one tensor per row, and `join_outputs` converts those of all back.
        """
        all_rows = list(range(len(inputs)))
        if not (names := self._prefix_names.get(get_frozen_hash(model))):
            return run_rows(all_rows)
        modules = list(map(model.get_submodule, names))

        def compute_rows(rows: list[int]) -> Sequence[Tensor]:
            return split_output(compute_output(model, modules[-1], lambda: run_rows(rows)), rows)

        outputs = self.get_outputs(model, names[-1], inputs, compute_rows)
        with skip_modules(modules, join_outputs(outputs).float()):
            return run_rows(all_rows)

    def get_outputs(
        self,
        model: nn.Module,
        module_name: str,
        inputs: Tensor | Sequence[Tensor],
        compute_rows: Callable[[list[int]], Sequence[Tensor]],
    ) -> list[Tensor]:
        """Return the outputs of a frozen module. `compute_rows` gets the rows without an entry.

        Autocast rounds new outputs too, so that no result depends on the content of the cache.
        """
        device, frozen_hash = inputs[0].device, get_frozen_hash(model)
        dtype = torch.bfloat16 if torch.is_autocast_enabled(device.type) else torch.float32
        hasher = blake3(repr((frozen_hash, module_name, device.type, dtype)).encode())
        for buffer in model.buffers():  # A delta can change them.
            hasher.update(_get_bytes(buffer))
        keys = [_hash_tensor(item, hasher.digest()) for item in inputs]
        with self._lock, self._handle_errors():
            if self.byte_count > self._measure_free_bytes():  # Other files need the space.
                self._delete_file()
        outputs = {row: self._read_entry(key, dtype) for row, key in enumerate(keys)}
        if rows := [row for row, output in outputs.items() if output is None]:
            with torch.no_grad():
                for row, output in zip(rows, compute_rows(rows), strict=True):
                    outputs[row] = rounded = output.to(dtype)
                    if frozen_hash:
                        self._add_entry(keys[row], rounded)
        return [output.to(device) for output in outputs.values() if output is not None]

    def _read_entry(self, key: bytes, dtype: torch.dtype) -> Tensor | None:
        rows = []
        with self._lock, self._handle_errors():
            query = "SELECT shape, content, checksum FROM entries WHERE key = ?"
            rows = self._get_connection().execute(query, [key]).fetchall()
        with self._handle_errors():
            for shape, content, checksum in rows:
                if not isinstance(content, bytes) or checksum != _hash_entry(key, shape, content):
                    raise DamagedCacheError("an entry does not match its checksum")
                return torch.frombuffer(bytearray(content), dtype=dtype).view(json.loads(shape))
        return None

    def _add_entry(self, key: bytes, output: Tensor) -> None:
        values = key, json.dumps(output.shape), _get_bytes(output)
        checksum = _hash_entry(*values)
        with self._lock, self._handle_errors():
            disk_limit = _MAX_DISK_SHARE * (self._measure_free_bytes() + self.byte_count)
            self.is_full = self.byte_count + output.nbytes > min(self.max_bytes, disk_limit)
            if not self.is_full:
                query = "REPLACE INTO entries VALUES (?, ?, ?, ?)"
                self._get_connection().execute(query, (*values, checksum))
                self.byte_count += output.nbytes

    @contextmanager
    def _handle_errors(self) -> Iterator[None]:
        """A full disk, a locked file and a damaged one cost only time."""
        with suppress(OSError):
            try:
                yield
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # It can quote the schema.
                if is_damage_error(error):
                    path = self.shared_path or "in a temporary file"
                    _logger.warning("Rebuilding the prefix cache %s: %s", path, error)
                    self._delete_file()

    def _delete_file(self) -> None:
        with self._lock:
            self.clear_entries()
            for suffix in ("-wal", "-shm", "") if self.shared_path else ():
                Path(f"{self.shared_path}{suffix}").unlink(missing_ok=True)

    def _measure_free_bytes(self) -> int:
        directory = self.shared_path.parent if self.shared_path else _find_temporary_directory()
        return shutil.disk_usage(directory).free

    def _get_connection(self) -> sqlite3.Connection:
        if os.getpid() not in self._connections:
            connection = sqlite3.connect(
                self.shared_path or "", isolation_level=None, check_same_thread=False
            )
            connection.executescript(
                "PRAGMA temp_store = FILE; PRAGMA page_size = 65536;"
                f"PRAGMA synchronous = {'NORMAL' if self.shared_path else 'OFF'};"
                f"PRAGMA journal_mode = {'WAL' if self.shared_path else 'MEMORY'};"
                "PRAGMA wal_autocheckpoint = 64;"  # The default of 1,000 pages takes 64 MB.
                "CREATE TABLE IF NOT EXISTS entries "
                "(key BLOB PRIMARY KEY, shape, content, checksum)"
            )
            self._connections[os.getpid()] = connection
        return self._connections[os.getpid()]


def _find_temporary_directory() -> str:
    """SQLite prefers other directories for an unnamed database than Python does."""
    names = (os.environ.get("SQLITE_TMPDIR", ""), os.environ.get("TMPDIR", ""), "/var/tmp")
    usable_names = (name for name in names if os.access(name, os.W_OK | os.X_OK))
    return next(usable_names, tempfile.gettempdir())


def _hash_entry(key: bytes, shape: object, content: bytes | memoryview) -> bytes:
    return blake3(key + repr(shape).encode()).update(content).digest(16)


def _hash_tensor(tensor: Tensor, key: bytes) -> bytes:
    hasher = blake3(repr((tensor.shape, tensor.dtype)).encode(), key=key)
    return hasher.update(_get_bytes(tensor)).digest()


def _get_bytes(tensor: Tensor) -> memoryview:
    return tensor.cpu().flatten().contiguous().view(torch.uint8).numpy().data
