"""Reads conversations and plain text. Importing this module does not import torch."""

import itertools
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from mirelay.tasks.chat.conversations import (
    MESSAGES_KEYS,
    REPLY_KEYS,
    Message,
    find_longest_reply,
    format_conversation,
    list_record_texts,
    parse_content,
    parse_conversation,
    remove_repeated_prompts,
    remove_system_prompts,
)
from mirelay.tasks.chat.records import parse_record
from mirelay.tasks.chat.template_markers import find_template_marker
from mirelay.tasks.data.selection import compute_content_id, get_active_review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.pretrained.extras import require_extras
from mirelay.tasks.sequences.examples import (
    Example,
    ExampleReader,
    UnusableError,
    has_json_records,
    hash_prefixes,
    iterate_json_records,
    normalize_record,
    read_text,
)
from mirelay.tasks.sequences.options import CHAT_SUFFIXES, ChatOptions
from mirelay.tasks.sequences.processor import read_chat_template
from mirelay.tasks.text.edited_copies import (
    compute_fingerprints,
    has_excluded_text,
    has_quotation_length,
)
from mirelay.tasks.text.excluded_files import compute_file_fingerprints, read_excluded_text
from mirelay.tasks.text.files import MAX_TEXT_BYTES
from mirelay.tasks.text.formats import TextFormat, is_format_at_least, use_text_format
from mirelay.tasks.text.messengers import MESSENGER_REASON, is_messenger_export
from mirelay.tasks.text.personal_data import (
    PARAGRAPH_SKIP_REASON,
    PERSONAL_DATA,
    has_personal_data,
    remove_personal_data,
)

_TEXT_EXAMPLE_LENGTH = 128  # The 100 examples of a turn then need about 10,000 words.
_MAX_KEPT_CONVERSATION_COUNT = 64
_JSON_START_BYTES = 4096
# A longer plain text stores only fingerprints, since a growing log is read again during a turn.
_MAX_TOKENIZED_EXCLUSION_BYTES = 1 << 16
# In characters: of a user's messages, and of all. A greeting and its reply are shorter.
_MIN_IDENTIFYING_PROMPT_LENGTH, _MIN_IDENTIFYING_LENGTH = 32, 256
_MAX_BRANCH_COUNT = 16  # An opening with more different next exchanges is a saved prompt.
_TABLE_HEADER = re.compile(r"(?:[\w \"':.-]{0,40}[,;\t|]){1,64}[\w \"'.-]{0,40}")
_REPLY_COLUMNS = {*REPLY_KEYS, *MESSAGES_KEYS, "assistant", "chosen", "content", "message", "text"}
_MAX_PREAMBLE_LINE_COUNT = 4
_QUOTED_CELL = re.compile(r'(?<![^,;\t|\n]) ?"(?:[^"]|"")*+"(?![^,;\t|\r\n])')
# In prose, a space follows a comma, and a tab indents.
_DELIMITERS = [re.compile(item) for item in (r",\S", r";.", r"(?<=\S)\t", r"(?<=\S)\|\w")]
_SPACED_HEADER = re.compile(r"\w+(?: \w+)?(?:, +\w+(?: \w+)?)+")  # Then every comma delimits.
_MIN_TABLE_ROW_SHARE, _TABLE_SAMPLE_LENGTH = 0.8, 1 << 16
_FORMATTED_CONVERSATION = re.compile(
    r"(?:<s>|<bos>)?(?:<[|\uff5c]|<start_of_turn>|\[INST\])|(?:.*\n){0,3}?(?:### |<)?"
    r"(?:Human|User|Instruction)>?:(?s:.*?)(?:### |\n<?)(?:Assistant|Response|Bot)>?:",
    re.IGNORECASE,
)
_OTHER_FORMAT = re.compile(
    r"""\{\\rtf|version https://git-lfs|(?i:<!doctype|<html)|(?:(?://|#).*\n)+\s*[\[{]\s*\{?\s*"|"""
    r"""(?:.*\n){0,3}?\[?\{["']\w+["']: ?.*\}[,\]]?$""",
    re.MULTILINE,
)


class ChatReader(ExampleReader):
    suffixes = CHAT_SUFFIXES

    def __init__(self, options: ChatOptions) -> None:
        require_extras(["transformers"])
        super().__init__(options.processor_file)
        self._options = options
        self._template = read_chat_template(options.processor_file)
        self.first_conversations: list[list[Message]] = []
        # By the id of an excluded opening: the hashes of its different continuations.
        self._branches = defaultdict[bytes, set[bytes]](set)
        self._saved_prompt_ids: set[bytes] = set()

    def _read_excluded_file(self, path: Path) -> None:
        """What cannot be decoded or parsed, or has another format, can still have usable copies."""
        if not (content := read_excluded_text(path, self.suffixes)):
            return
        is_json = has_json_records(path, content[:_JSON_START_BYTES].decode(errors="replace"))
        max_bytes = MAX_TEXT_BYTES if is_json else _MAX_TOKENIZED_EXCLUSION_BYTES
        if (is_json or path.suffix.lower() in self.suffixes) and len(content) < max_bytes:
            with self._skip_if_unusable(path):
                text = content.decode().replace("\r\n", "\n").replace("\r", "\n")
                content = self._add_file(path, text).encode()
        if content and (is_json or not self.fingerprints):
            content = remove_system_prompts(content) if is_json else content
            with suppress(UnicodeError):  # As in `parse_content`.
                content = unicodedata.normalize("NFC", content.decode()).encode()
            self.fingerprints[b"", 0] = compute_file_fingerprints(content, is_json)

    def _read_files(self, paths: list[Path]) -> None:
        skipped_count = len(self.skipped_items)
        self._read_each_file(paths)
        ids = {key for key, items in self._branches.items() if len(items) > _MAX_BRANCH_COUNT}
        if ids != self._saved_prompt_ids:  # Their conversations were refused as branches.
            self._saved_prompt_ids, self._byte_count = ids, 0
            del self.skipped_items[skipped_count:]
            for collection in (self.examples, self.locations, self.first_conversations):
                collection.clear()
            self._read_each_file(paths)

    def _read_each_file(self, paths: list[Path]) -> None:
        for path in paths:
            with self._skip_if_unusable(path):
                self._add_file(path, read_text(path))

    def _add_file(self, path: Path, text: str) -> str:
        """Return the lines of JSON that cannot be parsed, such as a truncated record."""
        if not has_json_records(path, text):
            if self._is_strict() and _is_table(text):
                raise UnusableError("a CSV or TSV table; convert it to JSONL")
            if self._is_strict() and _OTHER_FORMAT.match(text):
                raise UnusableError(
                    "RTF, HTML, a Git LFS pointer, or records that are not valid JSONL"
                )
            self._add_text(parse_content(text))
            return ""
        invalid_numbers = set()
        for line_number, record in iterate_json_records(text):
            if record is None:
                invalid_numbers.add(line_number)
            elif self._stored_keys is not None:
                key = compute_content_id(b"record", ascii(list_record_texts(record)).encode())
                if key in self._stored_keys:
                    continue
                self._record_keys.add(key)
            with self._skip_if_unusable(path, line_number):
                self._add_record(record)
        if not invalid_numbers or self._stored_keys is None:  # Only an exclusion needs them.
            return ""
        lines = [line for n, line in enumerate(text.split("\n"), 1) if n in invalid_numbers]
        records = [record for _, record in iterate_json_records(text)]
        return "\n".join(remove_repeated_prompts(lines, records))

    def _add_record(self, record: Any) -> None:
        try:
            fields, messages = self._parse_record(record)
            if messages is not None:
                self._add_conversation(messages, normalize_record(record))
            elif "text" in fields:
                self._add_text(parse_content(fields["text"]))
            else:
                raise UnusableError(
                    "has neither messages, conversations, prompt and completion, instruction and "
                    "output, nor text"
                )
        except UnusableError:
            if self.collects_fingerprints and self._get_location() not in self.fingerprints:
                # It can have usable copies.
                self._store_fingerprints(list_record_texts(record), find_longest_reply(record))
            raise

    def _parse_record(self, record: Any) -> tuple[dict[str, Any], list[Message] | None]:
        try:
            if is_format_at_least(TextFormat.STRICT):
                return parse_record(record)
        except UnusableError:
            if self._is_strict():
                raise
        return (fields := normalize_record(record)), parse_conversation(fields)

    def _require_no_messenger_export(self, text: str, prompts: str | None = None) -> None:
        if self._is_strict() and is_messenger_export(text, self._get_location()[0], prompts):
            raise UnusableError(MESSENGER_REASON)

    def _add_conversation(self, messages: Sequence[Message], record: Mapping[str, Any]) -> None:
        dialogue = [item for item in messages if item.role != "system"]
        contents = [item.content.strip() for item in dialogue]
        # This records the content for an exclusion. An earlier export may pass the filters below.
        replies = (item.content for item in dialogue if item.role == "assistant")
        self._store_fingerprints(contents, max(replies, key=len, default=""))
        if self.collects_fingerprints:  # `messages` ends with the last reply that is trained.
            for text in set(map(str.strip, list_record_texts(record))).difference(contents):
                fingerprints = compute_fingerprints([text.encode(errors="replace")])
                self.fingerprints[self._get_location()] += fingerprints
        shared_count = self._check_branch(contents, _count_identifying_messages(dialogue))
        system = [item.content for item in messages if item.role == "system"]
        if any(has_excluded_text("".join(p).encode()) for p in (contents[shared_count:], system)):
            raise UnusableError(SkipReason.REVIEWED)
        self._check_text(text := "\n".join(message.content for message in messages))
        prompts = "\n".join(item.content for item in messages if item.role != "assistant")
        self._require_no_messenger_export(text, prompts)
        if any(has_personal_data(message.content) for message in messages):
            raise UnusableError(f"may contain {PERSONAL_DATA}")
        if is_format_at_least(TextFormat.PROSE) and (
            marker := find_template_marker(self._template, contents + system, self._is_strict())
        ):
            raise UnusableError(f"contains {marker!r}, which the chat template interprets")
        example, is_cut = self._encode_conversation(messages)
        if record.get("history") and self._has_excluded_exchange(messages):
            raise UnusableError(SkipReason.REVIEWED)
        aliases = []
        for text_format in (TextFormat.CREDENTIALS, TextFormat.PROSE):
            with suppress(UnusableError), use_text_format(text_format):
                if (earlier := parse_conversation(record)) and earlier != messages:
                    aliases.append(self._encode_conversation(earlier)[0])
        if not self._add_example(example, aliases):
            raise UnusableError("a copy of another conversation")
        if len(self.first_conversations) < _MAX_KEPT_CONVERSATION_COUNT:
            # Many templates trim a message, but their models can still learn to indent a reply.
            trimmed = [item._replace(content=item.content.strip()) for item in messages]
            self.first_conversations.append(trimmed)
        if is_cut:
            raise UnusableError(f"only the part after the first {self._options.max_length} tokens")

    def _has_excluded_exchange(self, messages: Sequence[Message]) -> bool:
        """Version 0.4.0 ignored `history`, so an exclusion can have the id of one exchange."""
        if not (review := get_active_review()).excluded_ids:
            return False
        trimmed = [item._replace(content=item.content.strip()) for item in messages]
        system = tuple(item for item in trimmed if item.role == "system")
        for start, exchange in itertools.product({(), system}, itertools.pairwise(trimmed)):
            with suppress(UnusableError):
                example, _ = self._encode_conversation(start + exchange)
                if review.is_excluded(example.compute_hash()):
                    return True
        return False

    def _check_branch(self, contents: Sequence[str], opening_count: int | None) -> int:
        """Refuse a conversation that shares more than a saved prompt with an excluded one.

        Return the number of first messages that it shares.
        """
        self._check_exclusion(contents)
        if not (excluded_ids := get_active_review().excluded_ids):
            return 0
        prefixes = hash_prefixes(contents)
        count = sum(compute_content_id(b"prefix", item) in excluded_ids for item in prefixes)
        if opening_count is not None and count >= opening_count:
            self._branches[prefixes[count - 1]].update(prefixes[count + 1 : count + 2])
            if prefixes[count - 1] not in self._saved_prompt_ids:
                raise UnusableError(SkipReason.REVIEWED)
        return count

    def _store_fingerprints(self, parts: Sequence[str], reply: str = "") -> None:
        if self.collects_fingerprints:
            contents = (part.encode(errors="replace") for part in parts)
            fingerprints = compute_fingerprints(contents, reply.encode(errors="replace"))
            self.fingerprints[self._get_location()] = fingerprints

    def _encode_conversation(self, messages: Sequence[Message]) -> tuple[Example, bool]:
        """Also return whether `max_length` has removed a part of a reply."""
        text, spans = format_conversation(messages, self._options.separators)
        # Tokenization depends on context, so the whole text is encoded at once.
        encoding = self._tokenizer.encode(text, add_special_tokens=False)
        max_length = self._options.max_length
        starts, stops = np.array(encoding.offsets).reshape(-1, 2).T.copy()
        is_target = np.zeros(len(starts), np.bool_)
        next_starts = [span.start for span in spans[1:]] + [len(text)]
        for message, span, next_start in zip(messages, spans, next_starts, strict=True):
            if message.is_target:
                end_token = self._special_token_pattern.search(text, span.stop, next_start)
                stop = starts.searchsorted(end_token.end() if end_token else span.stop)
                is_target[max(1, int(stops.searchsorted(span.start, "right"))) : stop] = True
        if not is_target[:max_length].any():
            raise UnusableError(f"has no reply in its first {max_length} tokens")
        length = np.flatnonzero(is_target[:max_length])[-1] + 1
        tokens = np.array(encoding.ids[:length], np.int32)
        return Example(tokens, is_target[:length].copy()), bool(is_target[length:].any())

    def _add_text(self, text: str) -> None:
        if not text:
            raise UnusableError(SkipReason.EMPTY)
        self._store_fingerprints([text])
        self._check_exclusion(text.splitlines())
        if has_excluded_text(text.encode()):
            raise UnusableError(SkipReason.REVIEWED)
        self._check_text(text)
        self._require_no_messenger_export(text)
        if self._is_strict() and _FORMATTED_CONVERSATION.match(text):
            raise UnusableError("a conversation in a template; convert it to messages")
        usable_text = remove_personal_data(text)
        if usable_text != text and (review := get_active_review()).excluded_ids:
            with use_text_format(TextFormat.CREDENTIALS):  # An exclusion may have those ids.
                earlier_parts = self._split_text(remove_personal_data(text))
            if any(review.is_excluded(part.compute_hash()) for part in earlier_parts):
                raise UnusableError(SkipReason.REVIEWED)
        count = sum(map(self._add_example, parts := self._split_text(usable_text)))
        if usable_text != text:
            raise UnusableError(PARAGRAPH_SKIP_REASON)
        if not count:
            raise UnusableError("a copy of other text" if parts else "has only one token")

    def _split_text(self, text: str) -> list[Example]:
        tokens = np.array(self._tokenizer.encode(text).ids if text else [], np.int32)
        length = min(_TEXT_EXAMPLE_LENGTH, self._options.max_length)
        # Neighbors share one token, because the first token of an example is not a target.
        parts = (tokens[start : start + length] for start in range(0, len(tokens) - 1, length - 1))
        return [Example(part, np.arange(len(part)) > 0) for part in parts]


def _count_identifying_messages(messages: Sequence[Message]) -> int | None:
    """Return how many first messages only the branches of this conversation are likely to have."""
    prompt_length = length = 0
    for count, message in enumerate(messages, 1):
        length += len(message.content)
        prompt_length += len(message.content) if message.role == "user" else 0
        if (
            prompt_length >= _MIN_IDENTIFYING_PROMPT_LENGTH
            or length >= _MIN_IDENTIFYING_LENGTH
            or has_quotation_length(message.content.encode(errors="replace"))
        ):
            return count
    return None


def _is_table(text: str) -> bool:
    """Return whether most rows have equally many cells, or a header names a column of replies."""
    lines = text[:_JSON_START_BYTES].lower().strip().split("\n")[:_MAX_PREAMBLE_LINE_COUNT]
    rows = list(filter(str.strip, _QUOTED_CELL.sub("x", text[:_TABLE_SAMPLE_LENGTH]).splitlines()))
    has_header = any(_SPACED_HEADER.fullmatch(line.replace('"', "")) for line in lines)
    delimiters = _DELIMITERS + [re.compile(",")] * has_header
    for delimiter in delimiters if len(rows) > _MAX_PREAMBLE_LINE_COUNT else ():
        ((count, row_count),) = Counter(len(delimiter.findall(row)) for row in rows).most_common(1)
        if count and row_count >= _MIN_TABLE_ROW_SHARE * len(rows):
            return True
    return any(
        _REPLY_COLUMNS.intersection(cell.strip("\"' ") for cell in re.split(r"[,;\t|]", line))
        for line in lines
        if _TABLE_HEADER.fullmatch(line) and not line.startswith("|") and not line.endswith(".")
    )
