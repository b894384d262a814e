"""Keeps the output of a model's frozen layers for each example (journal/chat-and-speech.md)."""

import threading
import weakref
from collections.abc import Callable, Mapping, Sequence

import torch
from blake3 import blake3
from torch import Tensor, nn

from mirelay.tasks.available_memory import measure_available_memory_bytes
from mirelay.weights.model_weights import Array, get_little_endian_bytes

_MAX_BYTES = 3 << 30  # Whisper-Tiny needs 2.4 GB for 1,024 secret examples in float32.
_MAX_MEMORY_SHARE = 0.125


class PrefixCache:
    """It stays in the process's memory, because an entry reveals its example.

    A full cache evicts nothing: examples are read cyclically, so eviction would prevent every hit.
    """

    def __init__(self) -> None:
        self.max_bytes = min(_MAX_BYTES, int(_MAX_MEMORY_SHARE * measure_available_memory_bytes()))
        self.byte_count = 0
        self._lock = threading.Lock()
        self._entries: dict[tuple[object, int], Tensor] = {}
        self._trained_keys = set[tuple[object, int]]()
        self._frozen_hashes = weakref.WeakKeyDictionary[nn.Module, bytes]()
        self._last_hashed: tuple[list[weakref.ref[Array]], bytes] = [], b""

    def attach_model(self, model: nn.Module) -> None:
        """Make `bind_weights` report the frozen tensors. Until it does, nothing is cached."""
        vars(model)["on_frozen_tensors"] = self._record_frozen_tensors

    def clear_entries(self) -> None:
        with self._lock:
            self._entries, self._trained_keys, self.byte_count = {}, set(), 0

    def get_prefixes(
        self,
        model: nn.Module,
        example_ids: Tensor,
        compute_prefixes: Callable[[list[int]], Sequence[Tensor]],
    ) -> list[Tensor]:
        """`compute_prefixes` receives the rows without an entry.

        Training adds an entry only at its second use, because a turn reads most examples once.
        """
        device, frozen_hash = example_ids.device, self._frozen_hashes.get(model)
        context = frozen_hash, device, torch.is_autocast_enabled(device.type)
        keys = [(context, example_id) for example_id in example_ids.tolist()]
        entries = self._entries
        prefixes = {row: entries[key] for row, key in enumerate(keys) if key in entries}
        if rows := [row for row in range(len(keys)) if row not in prefixes]:
            with torch.no_grad():
                prefixes.update(zip(rows, compute_prefixes(rows), strict=True))
        for row in rows if frozen_hash else ():
            if torch.is_grad_enabled() and keys[row] not in self._trained_keys:
                self._trained_keys.add(keys[row])
            else:
                self._add_entry(keys[row], prefixes[row])
        return [prefixes[row].to(device) for row in range(len(keys))]

    def _add_entry(self, key: tuple[object, int], prefix: Tensor) -> None:
        with self._lock:
            if key not in self._entries and self.byte_count + prefix.nbytes <= self.max_bytes:
                self._entries[key] = prefix.to("cpu", copy=True)  # A view would keep its batch.
                self.byte_count += prefix.nbytes

    def _record_frozen_tensors(self, model: nn.Module, frozen: Mapping[str, Array]) -> None:
        """A version shares these arrays with its parent, so they are rarely hashed."""
        references, digest = self._last_hashed
        if [id(reference()) for reference in references] != list(map(id, frozen.values())):
            hasher = blake3()
            for array in frozen.values():
                hasher.update(get_little_endian_bytes(array))
            digest = hasher.digest()
            self._last_hashed = list(map(weakref.ref, frozen.values())), digest
        self._frozen_hashes[model] = digest
