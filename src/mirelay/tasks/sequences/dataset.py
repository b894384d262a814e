"""A dataset of tokenized examples, and its pack, which is one safetensors file."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import compress
from pathlib import Path

import numpy as np
import safetensors.numpy
import torch
from blake3 import blake3
from torch.nn.utils.rnn import pad_sequence

from mirelay.tasks.data.packs import read_pack_tensors
from mirelay.tasks.sequences.comparison import SequenceComparison, compare_examples
from mirelay.tasks.sequences.examples import Example, FileExample
from mirelay.tasks.sequences.recordings import RecordingComparison
from mirelay.tasks.task import Batch, ExampleIds, Indices

_PACK_METADATA = {"mirelay_sequences_format_version": "1"}


class SequenceDataset:
    """Examples in the order of their hashes, so that no path or line order affects it."""

    def __init__(self, examples: Iterable[Example], decode: Callable[[list[int]], str]) -> None:
        examples_by_hash = {example.compute_hash(): example for example in examples}
        hashes = sorted(examples_by_hash)
        self._examples = [examples_by_hash[digest] for digest in hashes]
        indices = {digest: index for index, digest in enumerate(hashes)}
        self._file_order = np.array([indices[digest] for digest in examples_by_hash], np.int64)
        self._decode = decode
        pairs = (
            alias[:8] + digest[:8]
            for digest, example in examples_by_hash.items()
            if isinstance(example, FileExample)
            for alias in example.aliases
        )
        self._aliases = np.frombuffer(b"".join(pairs), "<u8").reshape(-1, 2)
        self._fingerprint = blake3(b"".join(hashes)).hexdigest()
        self._ids = np.frombuffer(b"".join(digest[:8] for digest in hashes), "<u8")

    def __len__(self) -> int:
        return len(self._examples)

    def load_batch(self, indices: Indices) -> Batch:
        """Return each field of `Example` with zeros after its end."""
        fields = zip(*(self._examples[index] for index in indices), strict=True)
        return {
            name: pad_sequence(list(map(torch.from_numpy, arrays)), batch_first=True)
            for name, arrays in zip(Example._fields, fields, strict=True)
        }

    def compute_fingerprint(self) -> str:
        return self._fingerprint

    def get_example_ids(self) -> ExampleIds:
        return self._ids

    def get_example_aliases(self) -> tuple[ExampleIds, ExampleIds]:
        return self._aliases[:, 0], self._aliases[:, 1]

    def create_comparison(self) -> SequenceComparison | RecordingComparison:
        examples = [self._examples[index] for index in self._file_order]
        return compare_examples(examples, self._file_order, self._decode)

    def continues_examples(self, earlier: "SequenceDataset", ids: ExampleIds) -> bool:
        """Return whether each of `ids` is in `earlier`, and begins an example of this dataset."""
        examples_by_start = defaultdict[int, list[Example]](list)
        for example in self._examples:
            if not len(example.samples):
                examples_by_start[example.tokens[0]].append(example)
        prefixes = compress(earlier._examples, np.isin(earlier._ids, ids))
        return bool(np.isin(ids, earlier._ids).all()) and all(
            any(self._has_prefix(item, prefix) for item in examples_by_start[prefix.tokens[0]])
            for prefix in prefixes
        )

    def _has_prefix(self, example: Example, prefix: Example) -> bool:
        """Appended text can merge with the last token."""
        length = len(prefix.tokens) - 1
        return (
            np.array_equal(example.tokens[:length], prefix.tokens[:length])
            and np.array_equal(example.is_target[: length + 1], prefix.is_target)
            and self._decode(example.tokens.tolist()).startswith(
                self._decode(prefix.tokens.tolist())
            )
        )

    def write_pack(self, path: Path) -> None:
        fields = map(np.concatenate, zip(*self._examples, strict=True))
        tensors = dict(zip(Example._fields, fields, strict=True))
        lengths = np.array([list(map(len, example)) for example in self._examples], np.int64)
        safetensors.numpy.save_file(tensors | {"lengths": lengths}, path, _PACK_METADATA)


def read_pack(path: Path, kind: str, decode: Callable[[list[int]], str]) -> SequenceDataset:
    lengths, *fields = read_pack_tensors(path, kind, _PACK_METADATA, "lengths", *Example._fields)
    examples = map(Example, *map(np.split, fields, lengths.cumsum(axis=0)[:-1].T))
    return SequenceDataset(examples, decode)
