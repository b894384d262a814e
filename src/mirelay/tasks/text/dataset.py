"""Text datasets: a directory of text files, or a pack, which is one safetensors file."""

import os
from pathlib import Path
from typing import TypeAlias

import numpy as np
import safetensors.numpy
import torch
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.data.packs import read_pack_tensors
from mirelay.tasks.task import Batch, ExampleIds, Indices, TaskError
from mirelay.tasks.text.files import MAX_TEXT_BYTES, TEXT_SUFFIXES, WINDOW_LENGTH, scan_text_files
from mirelay.tasks.text.formats import TextFormat, is_format_at_least
from mirelay.tasks.text.passages import PassageComparison, pack_signatures
from mirelay.tasks.text.personal_data import remove_personal_data

Sequences: TypeAlias = NDArray[np.uint8]  # Shape (examples, sequence_length).

_PACK_METADATA = {"mirelay_text_format_version": "1"}
_MAX_HASH_COUNT = 8


class TextDataset:
    """Distinct sequences in the order of their ids, so a pack does not keep the text's order."""

    def __init__(
        self, sequences: Sequences, sources: Indices, file_stamps: Indices | None = None
    ) -> None:
        digests = (blake3(sequence.data).digest(8) for sequence in sequences)
        ids = np.fromiter(digests, "S8", len(sequences)).view("<u8")
        self._ids, first_indices, self._text_order = np.unique(
            ids, return_index=True, return_inverse=True
        )
        self._sequences, self._sources = sequences[first_indices], sources[first_indices]
        self.file_stamps = None if file_stamps is None else file_stamps[first_indices]

    def __len__(self) -> int:
        return len(self._ids)

    def load_batch(self, indices: Indices) -> Batch:
        return {"sequences": torch.from_numpy(self._sequences[indices])}

    def compute_fingerprint(self) -> str:
        return blake3(self._sequences.tobytes()).hexdigest()

    def get_example_ids(self) -> ExampleIds:
        return self._ids

    def create_comparison(self) -> "_TextComparison":
        return _TextComparison(self._sequences, self._text_order, self.file_stamps is None)

    def get_byte_sequences(self, indices: Indices) -> Sequences:
        return self._sequences[indices]

    def get_sources(self, indices: Indices) -> Indices:
        return self._sources[indices]

    def write_pack(self, path: Path) -> None:
        """Write the sequences and the numbers of their sources, but no file name."""
        safetensors.numpy.save_file(
            {"sequences": self._sequences, "sources": self._sources}, path, _PACK_METADATA
        )


class _TextComparison:
    """A `ComparableDataset`. `text_order` has the indices of `sequences` as the files have them."""

    def __init__(self, sequences: Sequences, text_order: Indices, is_pack: bool) -> None:
        passages = (sequences[index].tobytes() for index in text_order)
        hash_count = min(max(sequences.shape[1] // WINDOW_LENGTH, 2), _MAX_HASH_COUNT)
        self._passages = PassageComparison(passages, WINDOW_LENGTH, hash_count)
        self._text_order, self._is_pack = text_order, is_pack
        self._hashes = np.empty((len(sequences), hash_count), np.uint64)
        self._hashes[text_order] = self._passages.hashes

    def read_signatures(self) -> NDArray[np.void]:
        return pack_signatures(self._hashes)

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        return np.unique(self._text_order[self._passages.find_passages(signatures)])

    def find_duplicates(self) -> Indices:
        """One sequence can have several positions, of which the first is no duplicate."""
        if self._is_pack:  # It does not have the text's order.
            return self._text_order[:0]
        return np.setdiff1d(self._text_order, self._text_order[~self._passages.is_duplicate])


def load_text(path: Path, sequence_length: int) -> TextDataset:
    if not path.exists():
        raise TaskError(f"{path} does not exist; expected a directory of text files or a text pack")
    read_dataset = _read_pack if path.is_file() else _read_directory
    return read_dataset(path, sequence_length)


def _read_directory(directory: Path, sequence_length: int) -> TextDataset:
    """Each top-level file or subdirectory is one source."""
    scan = scan_text_files(directory)
    sequences: list[Sequences] = []
    sources: list[Indices] = []
    file_stamps: list[int] = []
    source_indices: dict[str, int] = {}
    remaining_bytes = MAX_TEXT_BYTES
    for file in scan.files:
        path = Path(os.fsdecode(file.path))
        content = _read_text_file(directory / path, remaining_bytes)
        remaining_bytes -= len(content)
        if count := len(content) // sequence_length:
            values = np.frombuffer(content, np.uint8, count * sequence_length)
            sequences.append(values.reshape(count, sequence_length))
            source_index = source_indices.setdefault(path.parts[0], len(source_indices))
            sources.append(np.full(count, source_index, np.int64))
            file_stamps.append(hash(file))
    if not sequences:
        raise TaskError(
            f"{directory} has no text file ({', '.join(TEXT_SUFFIXES)}) of at least "
            f"sequence_length={sequence_length} bytes"
        )
    stamps = np.repeat(np.array(file_stamps, np.int64), list(map(len, sources)))
    return TextDataset(np.concatenate(sequences), np.concatenate(sources), stamps)


def _read_text_file(path: Path, max_bytes: int) -> bytes:
    """Return UTF-8 with LF line endings and no byte order mark."""
    try:
        if path.stat().st_size > max_bytes:
            raise TaskError(
                f"with {path}, the text files exceed {MAX_TEXT_BYTES} bytes; select a subdirectory"
            )
        text = path.read_text(encoding="utf-8-sig")
    except FileNotFoundError:
        return b""  # It was removed after the scan.
    except (OSError, UnicodeDecodeError) as error:
        raise TaskError(f"cannot read {path} as UTF-8 text: {error}") from error
    return (remove_personal_data(text) if is_format_at_least(TextFormat.PROSE) else text).encode()


def _read_pack(path: Path, sequence_length: int) -> TextDataset:
    sequences, sources = read_pack_tensors(path, "text", _PACK_METADATA, "sequences", "sources")
    if (
        (sequences.dtype, sequences.shape) != (np.uint8, (sources.size, sequence_length))
        or (sources.dtype, sources.ndim) != (np.int64, 1)
        or not sources.size
    ):
        raise TaskError(
            f"{path} has {sequences.dtype} sequences of shape {sequences.shape} and "
            f"{sources.dtype} sources of shape {sources.shape}; expected uint8 sequences of shape "
            f"(N, {sequence_length}) and N > 0 int64 sources"
        )
    return TextDataset(sequences, sources)
