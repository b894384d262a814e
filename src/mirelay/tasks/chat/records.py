"""Understands every field of a record or refuses it, before `parse_conversation` reads it."""

import re
from collections.abc import Mapping, Sequence
from typing import Any

from mirelay.tasks.chat.conversations import (
    MESSAGES_KEYS,
    PROMPT_KEYS,
    REPLY_KEYS,
    SYSTEM_KEYS,
    Message,
    parse_content,
    parse_conversation,
)
from mirelay.tasks.sequences.examples import UnusableError, get_first_value, normalize_record
from mirelay.tasks.sequences.fields import (
    find_mask,
    is_empty,
    require_known_fields,
    split_field_name,
)

_TEXT_KEYS = (*PROMPT_KEYS, *REPLY_KEYS, *SYSTEM_KEYS, "text")
_LIST_KEYS = (*MESSAGES_KEYS, "history")
_TOOL_KEYS = ("tools", "functions", "tool_calls", "function_call")  # The parser refuses them.
_ASSISTANT_NAMES = ("chatgpt", "ai", "chatbot")
_NEUTRAL_VALUES: dict[str, tuple[str | bool, ...]] = {
    "type": ("text", "input_text", "output_text", "message"),
    "finish_reason": ("stop",),
    "stop_reason": ("end_turn",),
    "status": ("completed", "finished_successfully"),
    "recipient": ("all",),
    "channel": ("final",),
    "eot": (True,),
    "end_turn": (True,),
    **dict.fromkeys(("ipython", "redacted", "toxic", "skip_prompt_formatting"), (False,)),
    "parallel_tool_calls": (False, True),
}
# Beside `text`, these mark a message of a messenger's export.
_MESSENGER_WORDS = {"chat", "channel", "thread", "conversation", "message", "msg", "sender"}
_MAX_POST_LENGTH = 500  # A shorter text with an author and a time is a message too.
_TIME_KEYS = ("timestamp", "time", "date", "created_at", "createdat", "create_time", "created")
_MEDIA_PLACEHOLDER = re.compile(
    r"^<(video|audio)>|<(video|audio)>$|<\|?(\w+_)?(image|vision)([ _]\w+|\d*)\|?>"
    r"|<(img|audio|video)>\S+</|^!\[.*?\]\("
    r'|^<div class="markdown|^<functioncall>'
    r"""|^\[\{["'](role|type|from)["']: ?["'](user|system|text|human)["']"""
)
# Any model's special token, a citation of a missing source, or a prompt's separator.
_TEMPLATE_REMNANT = re.compile(r"<\|\w+\|>|\S</s>$|\u3010[\d:]+\u2020|\ue200|\n\n###$")
# A list of strings in JSON, Python or NumPy, or Python's `str` of a dictionary.
_SERIALIZED_VALUE = re.compile(r"""\[\s*["'].*["']\s*\]|\[?\{'\w+': .*[}\]]""", re.DOTALL)
_FORMAT_REQUEST = re.compile(r"json|\blist|array|python|\bdict|[\[{]")
_MISSING_VALUE = re.compile(r"nan|<no ?input>")
_FIELD_REFERENCE = re.compile(
    r"\b(?:the|this|these|given|following|provided) "
    r"(title|topic|subject|source|url|category|language|keywords|tags|line"
    r"|document|country|author)\b(?! of)"
)
_BARE_INSTRUCTION = re.compile(r"(translate|summari[sz]e|paraphrase|rewrite)( \w+){0,5}[.:]?")
_TEMPLATE_TEXT = re.compile(
    r"Below is an instruction.{0,160}?request\.|<[^<>\s]*>|\[/?\w+\]|\b\w++:|[\s#]"
    r"|system|user|assistant|model"
)
_CHATGPT_INPUT_KEYS = (
    "attachments",
    "citations",
    "content_references",
    "targeted_reply",
    "search_result_groups",
)


def parse_record(record: Any) -> tuple[dict[str, Any], list[Message] | None]:
    """Return the record's fields, and its messages unless it has another schema."""
    if "mapping" in (fields := normalize_record(record)):
        record = fields = {"messages": _list_chatgpt_messages(fields)}
    fields = {
        key: _convert_value(key, value)
        for key, value in fields.items()
        if not is_empty(value) or (key in _TEXT_KEYS and isinstance(value, str))
    }
    if (messages := parse_conversation(fields)) is None and "text" not in fields:
        return fields, None
    if messages is None and "label" in fields and str(fields["label"]).lower() != "false":
        del fields["label"]  # It is the text's class.
    if name := find_mask(fields):
        raise UnusableError(f"its field {name!r} exempts it from training")
    if messages is None and _is_messenger_record(record, fields):
        raise UnusableError("looks like a message from a messenger's export")
    _require_fields(record, *(["text"] if messages is None else _list_read_keys(fields, messages)))
    if any(_MEDIA_PLACEHOLDER.search(item.content) for item in messages or ()):
        raise UnusableError("refers to an image or other media, or has a message in HTML or JSON")
    if any(_TEMPLATE_REMNANT.search(item.content) for item in messages or ()):
        raise UnusableError("has another model's special token, separator or citation; remove it")
    if any(_MISSING_VALUE.fullmatch(str(fields.get(key))) for key in _TEXT_KEYS):
        raise UnusableError("has 'nan' or '<noinput>' for a missing value; remove it")
    prompts = " ".join(item.content for item in messages or () if item.role != "assistant").lower()
    replies = (item.content for item in messages or () if item.is_target)
    if any(map(_SERIALIZED_VALUE.fullmatch, replies)) and not _FORMAT_REQUEST.search(prompts):
        raise UnusableError(
            "its reply is a serialized list or dictionary, which can be several alternatives; "
            "keep one, or request JSON or a list in the prompt"
        )
    for name in _FIELD_REFERENCE.findall(prompts):
        if str(get_first_value(fields, name, f"{name}_id") or "").lower() not in prompts:
            raise UnusableError(f"its prompt may refer to its field {name!r}")
    if "source" in fields and "input" not in fields and _BARE_INSTRUCTION.fullmatch(prompts):
        raise UnusableError("its prompt may refer to its field 'source'")
    return fields, messages


def _is_messenger_record(record: Mapping[str, Any], fields: Mapping[str, Any]) -> bool:
    is_post = "author" in fields and get_first_value(fields, *_TIME_KEYS) is not None
    return (is_post and len(str(fields["text"])) < _MAX_POST_LENGTH) or any(
        _MESSENGER_WORDS.intersection(split_field_name(key)) for key in record
    )


def _list_read_keys(fields: Mapping[str, Any], messages: Sequence[Message]) -> list[str]:
    """Return the fields that `messages` come from, and those that only repeat them."""
    contents = [item.content.strip() for item in messages]
    keys = [key for key in MESSAGES_KEYS if key in fields][:1]
    is_prompt_record, prompt = not keys, "".join(contents[-2:-1])
    if is_prompt_record:
        keys = ["history", *(next(k for k in x if k in fields) for x in (PROMPT_KEYS, REPLY_KEYS))]
        keys = [key for key in keys if isinstance(fields.get(key), list)]
    texts = {
        key: parse_content(fields[key]) for key in _TEXT_KEYS if isinstance(fields.get(key), str)
    }
    for key, text in texts.items():
        if text in contents or (is_prompt_record and key in PROMPT_KEYS and text in prompt):
            keys.append(key)
        elif key in ("text", "prompt"):  # It can be the conversation in a template.
            for part in sorted({*contents, *texts.values()} - {text}, key=len, reverse=True):
                text = text.replace(part, " ") if part else text
            keys += [key] * (not _TEMPLATE_TEXT.sub("", text))
    return keys


def _convert_value(key: str, value: Any) -> Any:
    if not isinstance(value, list) or key not in _TEXT_KEYS + _LIST_KEYS:
        return value
    if key == "history" and all(isinstance(item, list) for item in value):
        return [list(map(_convert_content, item)) for item in value]
    first = normalize_record(value[0]) if isinstance(value[0], dict) else {}
    if key in _TEXT_KEYS and "role" not in first and "from" not in first:
        return _convert_content(value)
    messages = list(map(_convert_message, value))
    if len({(item["role"], item["name"]) for item in messages if item["name"]}) > len(
        {item["role"] for item in messages if item["name"]}
    ):
        raise UnusableError("has several names for one role")
    originals = list(map(normalize_record, value))
    for name in (*_TIME_KEYS, "index", "idx", "turn", "seq_no"):
        texts = [str(item[name]).partition(".")[0] for item in originals if item.get(name)]
        if texts != sorted(texts, key=lambda text: (len(text), text)):
            raise UnusableError(f"its messages are not in the order of their field {name!r}")
    for name in ("conversation_id", "session_id", "model"):
        if len({str(item[name]) for item in originals if item.get(name)}) > 1:
            raise UnusableError(f"its messages differ in their field {name!r}")
    return messages


def _convert_message(message: Any) -> dict[str, Any]:
    fields = normalize_record(message)
    role_key = "role" if "role" in fields else "from"
    content_key = "content" if "content" in fields else "value"
    role = str(fields.get(role_key)).strip().lower()
    if role_key in fields:  # Otherwise the parser's reason is more precise.
        _require_fields(message, role_key, content_key, "name", *_TOOL_KEYS)
    return {key: fields[key] for key in _TOOL_KEYS if not is_empty(fields.get(key))} | {
        "role": "assistant" if role in _ASSISTANT_NAMES else role,
        "content": _convert_content(fields.get(content_key)),
        "weight": "0" if find_mask(fields) else "1",
        "name": str(fields.get("name", "")),
    }


def _convert_content(content: Any) -> Any:
    """Programs join parts with different separators, and strings can be alternative replies."""
    if not isinstance(content, list):
        return content
    texts: list[str] = []
    for part in content:
        fields = normalize_record(part) if isinstance(part, dict) else {"text": part}
        key = "text" if "text" in fields else "content"
        if not isinstance(text := fields.get(key), str) or find_mask(fields):
            raise UnusableError("has a message that is not text, or is trained only in part")
        _require_fields(fields, key, "cache_control")
        if (
            text
            and texts
            and (isinstance(part, str) or not re.search(r"\s", texts[-1][-1] + text[0]))
        ):
            raise UnusableError("has a list of several texts; join them to one string")
        texts += [text] * bool(text)
    return "".join(texts)


def _require_fields(record: Mapping[str, Any], *keys: str) -> None:
    neutral_keys = [key for key, values in _NEUTRAL_VALUES.items() if record.get(key) in values]
    require_known_fields(record, (*keys, *neutral_keys, "start_time", "end_time"))


def _list_chatgpt_messages(conversation: Mapping[str, Any]) -> list[Any]:
    """`mapping` is a tree of edits. ChatGPT shows the path from its root to `current_node`."""
    if get_first_value(conversation, "gizmo_id", "conversation_template_id"):
        raise UnusableError("is from a custom GPT or a project, whose instructions are missing")
    nodes, messages = normalize_record(conversation["mapping"]), []
    node_id = conversation.get("current_node", "")
    while node_id is not None:
        node = normalize_record(nodes.pop(str(node_id).lower(), None))  # That also ends a cycle.
        node_id = node.get("parent")
        if "message" not in node:
            continue
        message = normalize_record(node["message"])
        author, content, metadata = (
            normalize_record(message.pop(key, {})) for key in ("author", "content", "metadata")
        )
        if content.get("content_type") != "text" or any(map(metadata.get, _CHATGPT_INPUT_KEYS)):
            raise UnusableError("has attachments, citations or a message that is not text")
        ending = normalize_record(metadata.get("finish_details", {})).get("type", "stop")
        if content.get("parts") != [""]:
            if ending != "stop" or metadata.get("is_visually_hidden_from_conversation"):
                raise UnusableError("has a hidden or interrupted message")
            messages.append(message | {"role": author.get("role"), "content": content.get("parts")})
    return messages[::-1]
