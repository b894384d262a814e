"""The newest known generations of the members of one role, kept for the next start."""

from collections import Counter
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.client.earlier_urls import EarlierUrls
from mirelay.protocol.types import Message, Natural
from mirelay.storage.files import lock_files, write_file_atomically


class _Content(Message, frozen=True):
    generations: dict[int, Natural]  # By member index.
    format_version: Literal[1] = 1


class GenerationFile:
    def __init__(self, directory: Path, name: str = "generations.json") -> None:
        self._path = directory / name
        self.earlier_urls = EarlierUrls(directory)

    def load_generations(self) -> Counter[int]:
        try:
            return Counter(msgspec.json.decode(self._path.read_bytes(), type=_Content).generations)
        except FileNotFoundError:
            return Counter()
        except ValueError as error:
            raise ValueError(
                f"Cannot read {self._path}: {error}. Delete it, to learn the generations again."
            ) from error

    def advance_generations(self, generations: Counter[int]) -> None:
        """Keep every higher generation that another process has stored."""
        with lock_files(self._path.parent):
            self._write_generations(self.load_generations() | generations)

    def replace_generations(self, generations: Counter[int]) -> None:
        with lock_files(self._path.parent):
            self._write_generations(generations)

    def _write_generations(self, generations: Counter[int]) -> None:
        write_file_atomically(self._path, msgspec.json.encode(_Content(dict(generations))) + b"\n")
