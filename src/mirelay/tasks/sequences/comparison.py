"""Recognizes the examples of `chat` and `speech` that repeat used ones (journal/used-text.md)."""

from collections import Counter
from collections.abc import Callable, Sequence
from itertools import compress, pairwise

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.sequences.examples import Example, ExampleReader
from mirelay.tasks.sequences.recordings import RecordingComparison, compute_recording_signature
from mirelay.tasks.task import Indices
from mirelay.tasks.text.passages import (
    DUPLICATE_REASON,
    MAX_CONTEXT_COUNT,
    PassageComparison,
    normalize_passage,
    pack_signatures,
    unpack_signatures,
)

_HASH_COUNT = 8
_WINDOW_LENGTH = 64  # A shorter reply or passage can recur by chance.


class SequenceComparison:
    """A `ComparableDataset` of `examples`, which are in the order of their files.

    A conversation repeats one that it continues, or whose long reply it has. Plain text repeats
    any example that it overlaps. A greeting, closing reply or footer that many different examples
    share is ignored.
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
        contexts = set[tuple[int, int]]()
        continued_hashes: list[int] = []
        is_text = np.array([_is_plain_text(example) for example in examples])
        for position in np.flatnonzero(~is_text).tolist():
            example = examples[position]
            own_hashes, prefix_hashes, own_contexts = self._hash_record(example)
            contexts.update(own_contexts)
            continued_hashes += prefix_hashes
            searched_hashes = own_hashes + prefix_hashes
            self._hashes[indices[position]] = np.resize(np.array(own_hashes, "u8"), _HASH_COUNT)
            part_hashes += searched_hashes
            part_indices += [indices[position]] * len(searched_hashes)
        counts = Counter(value for value, _ in contexts)
        is_specific = np.array([counts[value] <= MAX_CONTEXT_COUNT for value in part_hashes], bool)
        self._part_hashes = np.array(part_hashes, np.uint64)[is_specific]
        self._part_indices = np.array(part_indices, np.int64)[is_specific]
        self._continued_hashes = np.array(continued_hashes, np.uint64)
        # An example's first token is the last one of the previous example.
        texts = (self._decode_text(item.tokens[1:]) for item in compress(examples, is_text))
        self._passages = PassageComparison(texts, _WINDOW_LENGTH, _HASH_COUNT)
        self._text_indices = indices[is_text]
        self._hashes[self._text_indices] = self._passages.hashes

    def read_signatures(self) -> NDArray[np.void]:
        return pack_signatures(self._hashes)

    def find_copies(self, signatures: NDArray[np.void]) -> Indices:
        hashes = unpack_signatures(signatures)
        return np.union1d(
            self._part_indices[np.isin(self._part_hashes, hashes)],
            self._text_indices[self._passages.find_passages(signatures)],
        )

    def find_duplicates(self) -> Indices:
        """Return the conversations that another one continues, and text that occurs earlier."""
        return np.union1d(
            np.flatnonzero(np.isin(self._hashes[:, 0], self._continued_hashes)),
            self._text_indices[self._passages.is_duplicate],
        )

    def _hash_record(self, example: Example) -> tuple[list[int], list[int], list[tuple[int, int]]]:
        """Return the hashes of its signature, and those of each prefix that ends with a reply.

        The third list pairs each of them with the hash of its context: a reply with the prefix that
        it ends, and a prefix with the next one.
        """
        edges = np.flatnonzero(np.diff(example.is_target, prepend=False, append=False))
        spans = edges.reshape(-1, 2)
        prefixes = [_hash_bytes(example.tokens[:stop].tobytes()) for _, stop in spans]
        replies = (normalize_passage(self._decode_text(example.tokens[a:b])) for a, b in spans)
        contexts = [
            (_hash_bytes(reply), prefix)
            for reply, prefix in zip(replies, prefixes, strict=True)
            if len(reply) >= _WINDOW_LENGTH
        ]
        own_hashes = [prefixes[-1], *(reply_hash for reply_hash, _ in contexts)]
        return own_hashes, prefixes[:-1], [*contexts, *pairwise(prefixes)]

    def _decode_text(self, tokens: NDArray[np.int32]) -> bytes:
        """A boundary between two examples can split a character."""
        return self._decode(tokens.tolist()).replace("\ufffd", "").encode()


def compare_examples(
    examples: Sequence[Example], indices: Indices, decode: Callable[[list[int]], str]
) -> SequenceComparison | RecordingComparison:
    if not any(len(item.samples) for item in examples):
        return SequenceComparison(examples, indices, decode)
    signatures = [
        compute_recording_signature(item.samples, getattr(item, "path", b"")) for item in examples
    ]
    return RecordingComparison(signatures, indices)


def skip_duplicates(reader: ExampleReader) -> None:
    """Leave `reader` with the examples that a contributor's turns can use."""
    if digests := list(reader.examples):
        examples, indices = list(reader.examples.values()), np.arange(len(digests))
        duplicates = compare_examples(examples, indices, reader.decode_tokens).find_duplicates()
        reader.skip_examples([digests[index] for index in duplicates], DUPLICATE_REASON)


def _is_plain_text(example: Example) -> bool:
    return bool(example.is_target[1:].all())


def _hash_bytes(content: bytes) -> int:
    return int.from_bytes(blake3(content).digest(8), "little")
