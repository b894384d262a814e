"""Normalizes the common schemas of conversations, and formats them for a model."""

import bisect
import itertools
import json
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from mirelay.tasks.sequences.examples import UnusableError, get_first_value, normalize_record
from mirelay.tasks.text.formats import TextFormat, is_format_at_least

_ROLES = {
    **dict.fromkeys(("system", "developer"), "system"),
    **dict.fromkeys(("user", "human"), "user"),
    **dict.fromkeys(("assistant", "gpt", "model", "bot"), "assistant"),
}
MESSAGES_KEYS = ("messages", "conversations", "conversation")
PROMPT_KEYS = ("instruction", "prompt", "question", "context", "input")
REPLY_KEYS = ("completion", "output", "response", "answer")
SYSTEM_KEYS = ("system", "system_prompt", "system_message")
_ROLES_BY_KEY = {
    **dict.fromkeys(SYSTEM_KEYS, "system"),
    **dict.fromkeys(REPLY_KEYS, "assistant"),
    **dict.fromkeys(("tool_calls", "function_call"), "tool"),
}
_MIN_SYSTEM_PROMPT_LENGTH = 32  # A shorter one has no fingerprint, and can be part of a word.
_MAX_REMOVED_PROMPT_COUNT = 16  # One record can be an export of many conversations.
_JSON_STRING = r'"(?:[^"\\]|\\.)*+"?'
_JSON_TRUNCATED_MESSAGE = (
    rf'\{{\s*"(?:content|value)"\s*:\s*({_JSON_STRING})[\s,]*(?:"\w*[":\s]*)?$'
)
_JSON_ROLE = r'"(?:role|from)"\s*:\s*"(?:system|developer)"'
_JSON_CONTENT = rf'"(?:content|value)"\s*:\s*{_JSON_STRING}'
_JSON_SYSTEM_PROMPT = re.compile(
    rf"{_JSON_ROLE}\s*,\s*{_JSON_CONTENT}|{_JSON_CONTENT}\s*,\s*{_JSON_ROLE}"
    rf'|"(?:{"|".join(SYSTEM_KEYS)})"\s*:\s*{_JSON_STRING}'.encode(),
    re.IGNORECASE,
)
_END_TOKEN = re.compile(r"\s*(?:</s>|<\|\w+\|>)$")
# What a template puts between a question and its reply, such as `### Response:` or `[/INST]`.
_MARKERS = re.compile(r"(?:[\s#]|<[^<>\s]*>|\[/?\w+\]|\w++:|assistant|model)*+")
# One space only separates a completion from its prompt.
_INDENTATION = re.compile(r"(?:[ \t]*\n)*+( *\t[ \t]*+| {4,}+| {2,}+(?=.*\n\s*\S))\S")
_ZERO = re.compile(r"[+-]?(0+[.,]?0*|\.0+)(e[+-]?\d+)?|false", re.IGNORECASE)


class Message(NamedTuple):
    role: str
    content: str
    is_target: bool


def parse_conversation(record: Mapping[str, Any]) -> list[Message] | None:
    """Return the messages up to the last reply that is trained, or None for another schema."""
    if (is_current := is_format_at_least(TextFormat.PROSE)) and _is_exempt(record):
        raise UnusableError("its weight is 0")
    if get_first_value(record, "tools", "functions"):
        raise UnusableError("uses tools, which are not supported")
    items = get_first_value(record, *MESSAGES_KEYS)
    if items is None and (items := _convert_prompt_record(record)) is None:
        return None
    if not isinstance(items, list):
        raise UnusableError("its messages are not a list")
    if is_current and str(record.get("label")).strip().lower() == "false":
        raise UnusableError("its label is false, which marks an undesirable reply")
    messages = list(map(_parse_message, items))
    system = get_first_value(record, *SYSTEM_KEYS[: None if is_current else 1])
    if system is not None and all(item.role != "system" for item in messages):
        messages.insert(0, Message("system", parse_content(system), False))
    messages = [item for item in messages if item.content or item.role != "system"]
    while messages and not messages[-1].is_target:
        messages.pop()
    if not messages:
        raise UnusableError("has no reply of the assistant")
    if not all(item.content for item in messages):
        raise UnusableError("has an empty message")
    return messages


def list_record_texts(record: Any) -> list[str]:
    """Return the strings of a record in any schema, without its system prompt.

    Another field, such as a formatted `text`, can repeat that prompt.
    """
    strings = _list_strings(record)
    texts = [text for role, text in strings if role != "system"]
    prompt_counts = Counter(map(str.strip, _iterate_system_prompts(strings)))
    for prompt, _ in prompt_counts.most_common(_MAX_REMOVED_PROMPT_COUNT):
        texts = [item.replace(prompt, "") for item in texts]
    return texts


def remove_repeated_prompts(lines: Sequence[str], records: Sequence[Any]) -> list[str]:
    """Remove a message that is truncated before its role, if `records` have it as a prompt."""
    prompts = set(_iterate_system_prompts(_list_strings(records)))
    literals = sorted({json.dumps(p, ensure_ascii=flag) for p in prompts for flag in (False, True)})

    def replace_literal(match: re.Match[str]) -> str:
        index = bisect.bisect_left(literals, literal := match[1])
        is_prompt = index < len(literals) and literals[index].startswith(literal)
        return "" if is_prompt and len(literal) > _MIN_SYSTEM_PROMPT_LENGTH else match[0]

    return [re.sub(_JSON_TRUNCATED_MESSAGE, replace_literal, line) for line in lines]


def _iterate_system_prompts(strings: Iterable[tuple[str | None, str]]) -> Iterator[str]:
    for role, text in strings:
        if role == "system" and len(text.strip()) >= _MIN_SYSTEM_PROMPT_LENGTH:
            yield text


def find_longest_reply(record: Any) -> str:
    """`record` can have any schema."""
    replies = (text for role, text in _list_strings(record) if role == "assistant")
    return max(replies, key=len, default="")


def _list_strings(record: Any) -> list[tuple[str | None, str]]:
    """Return each string of `record` after the role of its message, if that is known."""
    strings, pending = [], list[tuple[str | None, Any]]([(None, record)])
    while pending:
        role, value = pending.pop()
        if isinstance(value, str):
            strings.append((role, value))
        elif isinstance(value, list):
            pending += ((role, item) for item in reversed(value))
        elif isinstance(value, Mapping):
            name = get_first_value(fields := normalize_record(value), "role", "from")
            role = role or _ROLES.get(str(name).lower())
            for key, item in reversed(fields.items()):
                key_role = "system" if role == "system" else _ROLES_BY_KEY.get(key, role)
                pending.append((key_role, item))
    return strings


def remove_system_prompts(content: bytes) -> bytes:
    """`content` is JSON that cannot be parsed, in an encoding that extends ASCII."""
    return _JSON_SYSTEM_PROMPT.sub(b"", content)


def parse_content(content: Any, keeps_indentation: bool = False) -> str:
    if isinstance(content, list):
        parts: list[Any] = [
            item.get("text") if isinstance(item, dict) else item for item in content
        ]
        content = "".join(parts) if all(isinstance(part, str) for part in parts) else None
    if not isinstance(content, str):
        raise UnusableError("has a message that is not text")
    text = unicodedata.normalize("NFC", content).replace("\r\n", "\n")
    match = _INDENTATION.match(text) if keeps_indentation else None
    return (match[1] if match else "") + text.strip()


def list_separator_keys(roles: Sequence[str]) -> list[str]:
    """Name the text before each message, and after the last one, which is a reply."""
    return list(map(" ".join, itertools.pairwise(["start", *roles[:-1], "last", "end"])))


def format_conversation(
    messages: Sequence[Message], separators: Mapping[str, str]
) -> tuple[str, list[range]]:
    """Return the model's input, and the offsets of each message's content in it."""
    keys = list_separator_keys([message.role for message in messages])
    if not separators.keys() >= set(keys):
        raise UnusableError("the model's chat template does not support its order of roles")
    parts = [separators[keys[0]]]
    for message, key in zip(messages, keys[1:], strict=True):
        parts += [message.content, separators[key]]
    offsets = list(itertools.accumulate(map(len, parts)))
    return "".join(parts), list(map(range, offsets[::2], offsets[1::2]))


def _is_exempt(fields: Mapping[str, Any]) -> bool:
    """JSON's numbers are parsed as text."""
    if not is_format_at_least(TextFormat.PROSE):
        return fields.get("weight") in ("0", "0.0", False)
    return bool(_ZERO.fullmatch(str(fields.get("weight")).strip()))


def _convert_prompt_record(record: Mapping[str, Any]) -> list[Any] | None:
    prompts = {key: record[key] for key in PROMPT_KEYS if key in record}
    if not prompts or (reply := get_first_value(record, *REPLY_KEYS)) is None:
        return None
    is_current = is_format_at_least(TextFormat.PROSE)
    history = _convert_history(record.get("history")) if is_current else []
    if isinstance(first := next(iter(prompts.values())), list) and isinstance(reply, list):
        return history + first + reply
    texts = {key: parse_content(value) for key, value in prompts.items()}
    parts = _remove_repeated_parts(texts, parse_content(reply)) if is_current else texts.values()
    return history + _create_exchange("\n\n".join(filter(None, parts)), reply)


def _remove_repeated_parts(texts: Mapping[str, str], reply: str) -> list[str]:
    """Beside `instruction` or `question`, `prompt` can be a formatted copy, even of the reply."""
    prompt, question = texts.get("prompt", ""), get_first_value(texts, "instruction", "question")
    if not question or question not in prompt:
        return list(texts.values())
    if (suffix := _END_TOKEN.sub("", prompt.partition(question)[2])).endswith(reply):
        parts = [text for key, text in texts.items() if key != "prompt"]
        separator = suffix.removesuffix(reply)
        for part in parts:
            separator = separator.replace(part, "", 1)
        if _MARKERS.fullmatch(separator):  # Otherwise the reply can be the last of several choices.
            return parts
    return [text for key, text in texts.items() if key == "prompt" or text not in prompt]


def _convert_history(history: Any) -> list[Any]:
    """It has messages, or pairs of a prompt and a reply."""
    if not isinstance(items := history or [], list):
        raise UnusableError("its history is not a list")
    messages = []
    for item in items:
        is_pair = isinstance(item, list) and len(item) == 2
        messages += _create_exchange(*item) if is_pair else [item]
    return messages


def _create_exchange(prompt: Any, reply: Any) -> list[Any]:
    return [{"role": "user", "content": prompt}, {"role": "assistant", "content": reply}]


def _parse_message(item: Any) -> Message:
    fields = normalize_record(item)
    if get_first_value(fields, "tool_calls", "function_call"):
        raise UnusableError("uses tools, which are not supported")
    if not (role := _ROLES.get(str(get_first_value(fields, "role", "from")).strip().lower())):
        raise UnusableError("has a role other than system, user and assistant")
    is_target = role == "assistant" and not _is_exempt(fields)
    keeps_indentation = role == "assistant" and is_format_at_least(TextFormat.PROSE)
    content = parse_content(get_first_value(fields, "content", "value"), keeps_indentation)
    return Message(role, content, is_target)
