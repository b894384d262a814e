"""Reads users' files to tokenized examples. Importing this module does not import torch."""

import json
import os
import re
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from mirelay.tasks.data.selection import (
    EXAMPLE_ID_BYTES,
    DataSelection,
    Exclusion,
    active_selection,
    compute_content_id,
    get_active_review,
)
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import SkippedPath, scan_directory
from mirelay.tasks.sequences.options import RECORD_SUFFIXES
from mirelay.tasks.sequences.processor import load_tokenizer
from mirelay.tasks.task import TaskError
from mirelay.tasks.text.files import MAX_TEXT_BYTES
from mirelay.tasks.text.formats import TextFormat, is_format_at_least
from mirelay.tasks.text.secrets import has_secret

_MAX_DATASET_BYTES = 1 << 30  # 9 hours of audio.


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """The added field has no text, so only `require_known_fields` notices it."""
    return fields if len(fields := dict(pairs)) == len(pairs) else fields | {"(repeated)": True}


_JSON_DECODER = json.JSONDecoder(
    strict=False, parse_int=str, parse_float=str, object_pairs_hook=_create_object
)


class Example(NamedTuple):
    tokens: NDArray[np.int32]
    is_target: NDArray[np.bool_]
    """For each token, whether the loss covers it. That is true of the last, and never the first."""
    samples: NDArray[np.int16] = np.zeros(0, np.int16)

    def compute_hash(self) -> bytes:
        return blake3(b"".join(blake3(array.tobytes()).digest() for array in self)).digest()

    def iterate_prefix_hashes(self) -> Iterator[bytes]:
        """Yield the hash that it had after each earlier reply. Version 0.4.0 excluded by that."""
        for length in np.flatnonzero(self.is_target[:-1] & ~self.is_target[1:]) + 1:
            yield Example(self.tokens[:length], self.is_target[:length]).compute_hash()


class FileExample(Example):
    """An example with what a pack does not keep."""

    path: bytes
    aliases: tuple[bytes, ...] = ()  # The hashes of its item, and of copies, in an earlier format.


class UnusableError(Exception):
    """A file or record gives no example. The message is the reason, and quotes no content."""


class ExampleReader(ABC):
    """Reads one dataset."""

    suffixes: tuple[str, ...]

    def __init__(self, processor_file: str) -> None:
        self.examples: dict[bytes, FileExample] = {}
        self.skipped_items: list[SkippedPath] = []
        self.locations: dict[bytes, tuple[bytes, int]] = {}  # Each example's path and line number.
        # By path and line number: what an exclusion of that item stores. Copies have an entry too.
        self.content_ids = defaultdict[tuple[bytes, int], set[bytes]](set)
        self.fingerprints: dict[tuple[bytes, int], bytes] = {}
        self.collects_fingerprints = False  # Only an exclusion needs them.
        self._locations_by_id: dict[bytes, set[tuple[bytes, int]]] = {}  # Only the requested ids.
        # Of the records that an exclusion has already stored, and of the others in its file.
        self._stored_keys: frozenset[bytes] | None = None
        self._record_keys: set[bytes] = set()
        self._byte_count, self._root, self._location = 0, Path(), (Path(), 0)
        self._tokenizer = load_tokenizer(processor_file)
        self._special_token_pattern = compile_special_tokens(self._tokenizer)

    def read_path(self, path: Path) -> None:
        if not path.exists():
            raise TaskError(f"{path} does not exist")
        self._root, paths = path.parent, [path]
        if path.is_dir():
            scan = scan_directory(path, ())
            self.skipped_items += scan.skipped_paths
            self._root, paths = path, []
            for file_path in (path / os.fsdecode(file.path) for file in scan.files):
                if file_path.suffix.lower() in self.suffixes:
                    paths.append(file_path)
                else:
                    self._skip_item(file_path, f"not one of {', '.join(self.suffixes)}")
        elif reason := active_selection.get(DataSelection()).find_user_exclusion(
            os.fsencode(path.name)
        ):
            self._skip_item(paths.pop(), reason)
        elif self._is_strict() and not _has_readable_format(path, self.suffixes):
            self._skip_item(
                paths.pop(), f"not one of {', '.join(self.suffixes)}; convert it to one"
            )
        self._read_files(paths)

    def read_contents(self, path: Path, stored_keys: frozenset[bytes] = frozenset()) -> Exclusion:
        """Return what excludes the content of one file. This discards all examples.

        `stored_keys` has the `file_keys` of earlier results, whose records are omitted.
        """
        self._stored_keys, self._record_keys = stored_keys, set()
        self._root, self._byte_count, self.collects_fingerprints = path.parent, 0, True
        self.examples.clear()
        self.content_ids.clear()
        self.fingerprints.clear()
        self._read_excluded_file(path)
        ids = frozenset[bytes]().union(*self.content_ids.values())
        keys, fingerprints = frozenset(self._record_keys), b"".join(self.fingerprints.values())
        return Exclusion(b"", ids, file_keys=keys, fingerprints=fingerprints)

    def read_fingerprints(self, path: Path, ids: Iterable[bytes]) -> dict[bytes, bytes]:
        """For each of `ids`, return the fingerprints of the records in `path` that it excludes."""
        self._locations_by_id = {example_id: set() for example_id in ids}
        self.read_contents(path)
        return {
            example_id: b"".join(self.fingerprints.get(location, b"") for location in locations)
            for example_id, locations in self._locations_by_id.items()
        }

    def skip_examples(self, digests: Iterable[bytes], reason: str) -> None:
        """Remove and list examples that `read_path` has added."""
        locations = []
        for digest in digests:
            del self.examples[digest]
            locations.append(self.locations.pop(digest))
        kept_locations = set(self.locations.values())
        for location in dict.fromkeys(locations):
            text = f"only the part that is {reason}" if location in kept_locations else reason
            self._skip_item(self._root / os.fsdecode(location[0]), text, location[1])

    def decode_tokens(self, tokens: Iterable[int]) -> str:
        return str(self._tokenizer.decode(list(map(int, tokens)))).strip()

    @abstractmethod
    def _read_files(self, paths: list[Path]) -> None: ...

    def _read_excluded_file(self, path: Path) -> None:
        self._read_files([path])

    def _is_strict(self) -> bool:
        """An excluded item is read as far as possible, because its copies can be usable."""
        return self._stored_keys is None and is_format_at_least(TextFormat.STRICT)

    def _skip_item(self, path: Path, reason: str, line_number: int = 0) -> None:
        location = f"{path.relative_to(self._root)}" + (f":{line_number}" if line_number else "")
        self.skipped_items.append(SkippedPath(os.fsencode(location), reason))

    @contextmanager
    def _skip_if_unusable(self, path: Path, line_number: int = 0) -> Iterator[None]:
        self._location = path, line_number
        try:
            yield
        except UnusableError as error:
            self._skip_item(path, str(error), line_number)
        except UnicodeError:
            self._skip_item(path, "not valid UTF-8; save it with that encoding", line_number)
        except OSError:
            self._skip_item(path, SkipReason.UNREADABLE, line_number)

    def _check_text(self, text: str) -> None:
        text.encode()  # JSON can contain half of a surrogate pair.
        if has_secret(text):
            raise UnusableError(SkipReason.SECRET)
        if "\0" in text or "\x1b" in text:
            raise UnusableError("contains NUL characters or terminal escape sequences")
        if self._special_token_pattern.search(text):
            raise UnusableError("contains one of the tokenizer's special tokens")

    def _get_location(self) -> tuple[bytes, int]:
        path, line_number = self._location
        return os.fsencode(path.relative_to(self._root).as_posix()), line_number

    def _check_exclusion(self, parts: Sequence[str]) -> None:
        """Refuse an item whose messages or lines continue, or begin, an excluded item's."""
        prefixes = hash_prefixes(parts)
        self.content_ids[self._get_location()].update(
            (compute_content_id(b"prefix", item) for item in prefixes),
            (compute_content_id(b"whole", item) for item in prefixes[-1:]),
        )
        if (excluded_ids := get_active_review().excluded_ids) and (
            any(compute_content_id(b"whole", item) in excluded_ids for item in prefixes)
            or any(compute_content_id(b"prefix", item) in excluded_ids for item in prefixes[-1:])
        ):
            raise UnusableError(SkipReason.REVIEWED)

    def _add_example(self, example: Example, aliases: Sequence[Example] = ()) -> bool:
        """Return False for a copy of another example. `aliases` are it in earlier formats."""
        digest, review = example.compute_hash(), get_active_review()
        ids = {digest[:EXAMPLE_ID_BYTES]}
        if len(example.samples):  # The recording stays excluded with another transcript.
            ids.add(compute_content_id(b"samples", example.samples.tobytes()))
        self.content_ids[self._get_location()] |= ids
        earlier_hashes = [alias.compute_hash() for alias in aliases]
        earlier_hashes += [item for alias in aliases for item in alias.iterate_prefix_hashes()]
        if self._locations_by_id:
            for item in (digest, *example.iterate_prefix_hashes(), *earlier_hashes):
                self._locations_by_id.get(item[:EXAMPLE_ID_BYTES], set()).add(self._get_location())
        if review.excluded_ids and (
            not review.excluded_ids.isdisjoint(ids)
            or any(map(review.is_excluded, (*example.iterate_prefix_hashes(), *earlier_hashes)))
        ):
            raise UnusableError(SkipReason.REVIEWED)
        stored = self.examples.setdefault(digest, new := FileExample(*example))
        stored.aliases += tuple(earlier_hashes[: len(aliases)])
        if stored is not new:
            return False
        self.locations[digest] = location = self._get_location()
        new.path = location[0]
        self._byte_count += sum(array.nbytes for array in example)
        if self._byte_count > _MAX_DATASET_BYTES:
            raise TaskError(
                f"the examples in {self._root} exceed {_MAX_DATASET_BYTES >> 20} MiB; "
                "select a subdirectory"
            )
        return True


def hash_prefixes(parts: Iterable[str]) -> list[bytes]:
    hasher = blake3()
    return [hasher.update(part.encode() + b"\0").digest() for part in parts]


def compile_special_tokens(tokenizer: Any) -> re.Pattern[str]:
    tokens = tokenizer.get_added_tokens_decoder().values()
    return re.compile(
        "|".join(re.escape(item.content) for item in tokens if item.special) or "(?!)"
    )


def read_text(path: Path) -> str:
    if path.stat().st_size > MAX_TEXT_BYTES:
        raise UnusableError(f"over {MAX_TEXT_BYTES >> 20} MiB")
    if "\0" in (text := path.read_text("utf-8-sig")):  # As in UTF-16 without a byte order mark.
        raise UnusableError("not valid UTF-8 text, because it has NUL characters")
    if not text.strip():
        raise UnusableError(SkipReason.EMPTY)
    return text


def has_json_records(path: Path, text: str) -> bool:
    return path.suffix.lower() in RECORD_SUFFIXES or bool(re.match(r'\s*(\[\s*)?\{\s*"', text))


def _has_readable_format(path: Path, suffixes: tuple[str, ...]) -> bool:
    with suppress(OSError), path.open(encoding="utf-8-sig", errors="replace") as file:
        return path.suffix.lower() in suffixes or has_json_records(path, file.read(4096))
    return True  # The reader lists the error.


def iterate_json_records(text: str) -> Iterator[tuple[int, Any]]:
    """Yield each value with its line number, or its position in an array. Invalid JSON is None."""
    try:
        document = _JSON_DECODER.decode(text)
    except (json.JSONDecodeError, RecursionError) as error:
        # A line of an indented document can be a nested object, which is not a record.
        if {line.strip() for line in text.split("\n", 3)[:3]} & {"[", "{", "[{"}:
            raise UnusableError(f"not valid JSON: {error}") from error
    else:
        yield from enumerate(document if isinstance(document, list) else [document], 1)
        return
    for line_number, line in enumerate(text.split("\n"), 1):
        if line := line.lstrip("\ufeff").strip():  # Concatenated files have several such marks.
            yield line_number, _parse_json(line.removesuffix(","))


def normalize_record(record: Any) -> dict[str, Any]:
    """Ignore the case and outer spaces of keys, and the nulls that tables export."""
    if not isinstance(record, Mapping):
        raise UnusableError("not a valid JSON object")
    return {key.strip().lower(): value for key, value in record.items() if value is not None}


def get_first_value(record: Mapping[str, Any], *keys: str) -> Any:
    return next((record[key] for key in keys if key in record), None)


def _parse_json(text: str) -> Any:
    with suppress(ValueError, RecursionError):
        return _JSON_DECODER.decode(text)
    return None


def is_pack(path: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(32)[8:].startswith(b'{"__metadata__"')
