"""Options of `chat` and `speech`. Importing this module does not import torch."""

from typing import Annotated

import msgspec
from msgspec import Meta

from mirelay.tasks.pretrained.backbone import ALL_MODULES, Backbone, LoraRank

RECORD_SUFFIXES = (".jsonl", ".ndjson", ".json")
CHAT_SUFFIXES = (*RECORD_SUFFIXES, ".txt", ".md", ".rst")
TRANSCRIPT_SUFFIXES = (*RECORD_SUFFIXES, ".csv", ".tsv", ".txt")
AUDIO_SUFFIXES = (".wav", ".flac", ".mp3", ".m4a", ".aac", ".ogg", ".opus", ".webm", ".aiff")
SEQUENCE_SUFFIXES = {"chat": CHAT_SUFFIXES, "speech": (*AUDIO_SUFFIXES, *TRANSCRIPT_SUFFIXES)}
"""The files that each task reads."""


class SequenceOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    trainable_modules: tuple[str, ...] = ALL_MODULES
    """`network init` replaces the default with the top blocks."""
    lora_rank: LoraRank | None = None
    backbone: Backbone | None = None
    processor_file: Annotated[str, Meta(pattern=r"processor\.json$")] = ""
    """This machine's copy of `TaskSpecification.processor`. The ledger does not record it."""


class ChatOptions(SequenceOptions, frozen=True, kw_only=True):
    max_length: Annotated[int, Meta(ge=8, le=8192)] = 512
    """Of a conversation, in tokens."""
    separators: dict[str, str] = msgspec.field(default_factory=dict)
    """The model's chat template as data, which `network init` derives."""


class SpeechOptions(SequenceOptions, frozen=True, kw_only=True):
    language: str | None = None
    """By default, `network init` detects it. It also derives the remaining fields."""
    prompt_token_ids: tuple[int, ...] = ()
    end_token_id: int = 0
    max_length: int = 0
    max_seconds: Annotated[int, Meta(ge=1, le=30)] = 30
