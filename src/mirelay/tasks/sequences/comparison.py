"""Recognizes the examples of `chat` and `speech` that repeat used ones (journal/used-text.md)."""

import os
from collections.abc import Callable, Sequence
from itertools import compress
from pathlib import PurePath

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.sequences.examples import Example, FileExample
from mirelay.tasks.sequences.name_ids import compute_name_ids
from mirelay.tasks.task import Indices
from mirelay.tasks.text.passages import (
    PassageIndex,
    normalize_passage,
    pack_signatures,
    unpack_signatures,
)

_HASH_COUNT = 8
_WINDOW_LENGTH = 64  # A shorter reply or passage can recur by chance.


class SequenceComparison:
    """A `ComparableDataset` of `examples`, which are in the order of their files.

    A recording repeats one with the same audio, or whose name, length and transcript it has in
    another format. A conversation repeats one that it continues, or whose long reply it has.
    Plain text repeats any example that it overlaps.
    """

    def __init__(
        self, examples: Sequence[Example], indices: Indices, decode: Callable[[list[int]], str]
    ) -> None:
        """`indices` has the index of each example in the dataset."""
        self._decode = decode
        self._hashes = np.zeros((len(examples), _HASH_COUNT), np.uint64)
        # The hashes under which another signature may describe a part of an example.
        part_hashes: list[int] = []
        part_indices: list[int] = []
        is_text = np.array([_is_plain_text(example) for example in examples])
        for position in np.flatnonzero(~is_text).tolist():
            own_hashes, prefix_hashes = self._hash_record(example := examples[position])
            searched_hashes = own_hashes + prefix_hashes
            if isinstance(example, FileExample) and len(example.samples):
                text = normalize_passage(self._decode_text(example.tokens))
                path = PurePath(os.fsdecode(example.path))
                own_id, other_ids = compute_name_ids(path, len(example.samples), text)
                own_hashes.append(int.from_bytes(own_id, "little"))
                searched_hashes += (int.from_bytes(item, "little") for item in other_ids)
            self._hashes[indices[position]] = np.resize(np.array(own_hashes, "u8"), _HASH_COUNT)
            part_hashes += searched_hashes
            part_indices += [indices[position]] * len(searched_hashes)
        self._part_hashes = np.array(part_hashes, np.uint64)
        self._part_indices = np.array(part_indices, np.int64)
        # An example's first token is the last one of the previous example.
        texts = (self._decode_text(item.tokens[1:]) for item in compress(examples, is_text))
        self._passages, self._text_indices = PassageIndex(texts, _WINDOW_LENGTH), indices[is_text]
        self._hashes[self._text_indices] = self._passages.compute_hashes(_HASH_COUNT)

    def read_signatures(self) -> NDArray[np.void]:
        return pack_signatures(self._hashes)

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        hashes = unpack_signatures(signatures)
        return np.union1d(
            self._part_indices[np.isin(self._part_hashes, hashes)],
            self._text_indices[self._passages.find_passages(hashes)],
        )

    def _hash_record(self, example: Example) -> tuple[list[int], list[int]]:
        """Return the hashes of its signature, and those of each prefix that ends with a reply."""
        if len(example.samples):
            return [_hash_bytes(example.samples.tobytes())], []
        edges = np.flatnonzero(np.diff(example.is_target, prepend=False, append=False))
        spans = edges.reshape(-1, 2)
        prefixes = [_hash_bytes(example.tokens[:stop].tobytes()) for _, stop in spans]
        replies = (normalize_passage(self._decode_text(example.tokens[a:b])) for a, b in spans)
        long_replies = [_hash_bytes(reply) for reply in replies if len(reply) >= _WINDOW_LENGTH]
        return [prefixes[-1], *long_replies], prefixes[:-1]

    def _decode_text(self, tokens: NDArray[np.int32]) -> bytes:
        """A boundary between two examples can split a character."""
        return self._decode(tokens.tolist()).replace("\ufffd", "").encode()


def _is_plain_text(example: Example) -> bool:
    return not len(example.samples) and bool(example.is_target[1:].all())


def _hash_bytes(content: bytes) -> int:
    return int.from_bytes(blake3(content).digest(8), "little")
