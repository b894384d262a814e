"""Pairs recordings with their transcripts. Importing this module does not import torch."""

import functools
import os
import unicodedata
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from mirelay.tasks.data.selection import Exclusion, compute_content_id, get_active_review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.pretrained.extras import require_extras
from mirelay.tasks.sequences.examples import Example, ExampleReader, UnusableError, read_text
from mirelay.tasks.sequences.options import (
    AUDIO_SUFFIXES,
    SEQUENCE_SUFFIXES,
    TRANSCRIPT_SUFFIXES,
    SpeechOptions,
)
from mirelay.tasks.sequences.recordings import (
    LOOSE_DISTANCE,
    RecordingComparison,
    compute_recording_signature,
)
from mirelay.tasks.speech.audio import SAMPLE_RATE, decode_audio
from mirelay.tasks.speech.tables import iterate_table_rows, parse_row, require_whole_recording
from mirelay.tasks.speech.transcripts import require_spoken_words
from mirelay.tasks.task import TaskError
from mirelay.tasks.text.formats import TextFormat, get_format_scope, is_format_at_least
from mirelay.tasks.text.personal_data import PERSONAL_DATA, has_personal_data

_AUDIO_DIRECTORY_NAMES = ("", "clips", "wavs")  # As in Common Voice and LJSpeech.


class SpeechReader(ExampleReader):
    suffixes = SEQUENCE_SUFFIXES["speech"]

    def __init__(self, options: SpeechOptions) -> None:
        require_extras(["transformers", "av", "rapidfuzz"])
        super().__init__(options.processor_file)
        self._options = options
        self._transcripts: dict[Path, set[str]] = {}
        self._recordings_by_key = defaultdict[str, list[Path]](list)
        self._rows = defaultdict[Path, list[Any]](list)
        self._original_texts: dict[Path, str] = {}
        self._added_names: set[tuple[str, str]] = set()  # Paths without a suffix, with transcripts.

    def read_path(self, path: Path) -> None:
        if path.is_file():
            raise TaskError(f"{path} is a file; expected a directory of recordings and transcripts")
        super().read_path(path.absolute())

    def read_contents(self, path: Path, stored_keys: frozenset[bytes] = frozenset()) -> Exclusion:
        """A recording's transcript may be anywhere, so it is no part of the result."""
        if path.suffix.lower() not in TRANSCRIPT_SUFFIXES:
            with suppress(UnusableError):
                samples = decode_audio(path, self._options.max_seconds, is_checked=False)
                return Exclusion(
                    b"",
                    frozenset([compute_content_id(b"samples", samples.tobytes())]),
                    frozenset([compute_recording_signature(samples, bytes(path))]),
                )
        return Exclusion(b"", frozenset())

    def _read_files(self, paths: list[Path]) -> None:
        """A row can name only one of `paths`, so it reaches no excluded or outside file."""
        self._transcripts = {path: set() for path in paths if path.suffix.lower() in AUDIO_SUFFIXES}
        for path in self._transcripts:
            for alias in (path, path.with_suffix("")):
                self._recordings_by_key[_normalize_path(alias)].append(path)
        for path in paths:
            if path not in self._transcripts:
                with self._skip_if_unusable(path):
                    self._read_transcripts(path)
        # Of a recording's conversions, the first one is used, and the lossless formats are first.
        for path in sorted(self._transcripts, key=_get_format_order):
            with self._skip_if_unusable(path):
                if len(texts := self._transcripts[path]) != 1:
                    raise UnusableError(
                        f"has {'several transcripts' if texts else 'no transcript'}"
                    )
                self._add_recording(path, *texts)

    def _read_transcripts(self, path: Path) -> None:
        if path.name.lower() == "invalidated.tsv":
            raise UnusableError("lists the recordings that Common Voice has rejected")
        if self._is_strict() and path.stem.lower() in ("rejected", "invalid", "invalidated"):
            raise UnusableError("is named like a list of rejected recordings")
        recordings = self._recordings_by_key.get(_normalize_path(path.with_suffix("")))
        if recordings and path.suffix.lower() == ".txt":
            for recording in recordings:
                self._add_transcript(recording, read_text(path))
            return
        for line_number, row in iterate_table_rows(path):
            with self._skip_if_unusable(path, line_number):
                name, text, _ = parse_row(row)
                self._add_transcript(recording := self._find_recording(path.parent, name), text)
                self._rows[recording].append(row)

    def _find_recording(self, directory: Path, name: str) -> Path:
        for directory_name in _AUDIO_DIRECTORY_NAMES:
            if (path := directory / directory_name / name.replace("\\", "/")) in self._transcripts:
                return path
            if matches := self._recordings_by_key.get(_normalize_path(path)):
                if len(matches) > 1:
                    raise UnusableError("its file name matches several recordings")
                return matches[0]
        raise UnusableError("its recording is missing, skipped, or outside the directory")

    def _add_transcript(self, recording: Path, text: str) -> None:
        if not (words := unicodedata.normalize("NFC", text).split()):
            raise UnusableError("its transcript is empty")
        self._transcripts[recording].add(" ".join(words))
        self._original_texts[recording] = text

    def _add_recording(self, path: Path, text: str) -> None:
        self._check_text(text)
        if has_personal_data(text):
            raise UnusableError(f"its transcript may contain {PERSONAL_DATA}")
        options = self._options
        # Whisper was trained with a space before the first word.
        text_ids = self._tokenizer.encode(f" {text}", add_special_tokens=False).ids
        tokens = np.array([*options.prompt_token_ids, *text_ids, options.end_token_id], np.int32)
        if len(tokens) > options.max_length:
            raise UnusableError(f"its transcript exceeds the model's {options.max_length} tokens")
        is_target = np.arange(len(tokens)) >= len(options.prompt_token_ids)
        samples = decode_audio(path, options.max_seconds)
        if excluded := get_active_review().excluded_signatures:
            signature = compute_recording_signature(samples, bytes(path))
            if len(_compare_recordings(excluded).find_copies(signature, LOOSE_DISTANCE)):
                raise UnusableError(SkipReason.REVIEWED)
        name, duration_s = (_normalize_path(path.with_suffix("")), text), len(samples) / SAMPLE_RATE
        if self._is_strict():
            require_spoken_words(self._original_texts[path], path, duration_s)
            for row in self._rows[path]:
                require_whole_recording(row, duration_s, options.language)
        if is_format_at_least(TextFormat.PROSE):
            if name in self._added_names:
                get_format_scope().has_skipped_text = True  # It may be the one that was used.
                raise UnusableError("a copy of another recording, in another format")
            if not all(parse_row(row)[2].covers_recording(duration_s) for row in self._rows[path]):
                raise UnusableError("its row transcribes only a part of it; save that as a file")
        self._added_names.add(name)
        if not self._add_example(Example(tokens, is_target, samples)):
            raise UnusableError("a copy of another recording")


@functools.lru_cache(maxsize=1)
def _compare_recordings(signatures: frozenset[bytes]) -> RecordingComparison:
    return RecordingComparison(list(signatures))


def _get_format_order(path: Path) -> tuple[Path, int]:
    return path.with_suffix(""), AUDIO_SUFFIXES.index(path.suffix.lower())


def _normalize_path(path: Path) -> str:
    return unicodedata.normalize("NFC", os.path.normpath(path)).casefold()
