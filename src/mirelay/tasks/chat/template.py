"""Converts a chat template, which is a Jinja program, to data. Only the operator runs it."""

import re
from contextlib import suppress
from typing import Any

from mirelay.tasks.chat.conversations import list_separator_keys
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.sequences.examples import compile_special_tokens

DEFAULT_TEMPLATE = (
    "{{ bos_token or '' }}{% for message in messages %}"
    "{{ message.role | capitalize + ':\\n' + message.content }}"
    "{{ (eos_token if message.role == 'assistant' else '') + '\\n' }}{% endfor %}"
    "{{ 'Assistant:\\n' if add_generation_prompt else '' }}"
)
"""For a base model, which has none."""

_EXCHANGE = ("user", "assistant")
_OPTIONAL_ROLE_ORDERS = (
    ("system", *_EXCHANGE),
    _EXCHANGE * 3,
    ("system", *_EXCHANGE * 2),
    ("assistant", *_EXCHANGE),
    ("system", "assistant", *_EXCHANGE),
    ("user", *_EXCHANGE),
    (*_EXCHANGE, "assistant", "assistant"),
)


def derive_separators(tokenizer: Any) -> dict[str, str]:
    """Return the text between each pair of roles that the template formats consistently."""
    separators = dict(_render_separators(tokenizer, _EXCHANGE))
    for roles in _OPTIONAL_ROLE_ORDERS:
        with suppress(ValueError, import_extra("jinja2").TemplateError):
            pairs = _render_separators(tokenizer, roles)
            if (merged := dict(pairs) | separators).items() >= set(pairs):
                separators = merged
    return separators


def find_end_token_id(tokenizer: Any, separators: dict[str, str]) -> int:
    pattern = compile_special_tokens(tokenizer.backend_tokenizer)
    if not (match := pattern.search(separators[list_separator_keys(_EXCHANGE)[-1]])):
        raise ValueError("its chat template ends a reply with no special token; add eos_token")
    return int(tokenizer.convert_tokens_to_ids(match[0]))


def _render_separators(tokenizer: Any, roles: tuple[str, ...]) -> list[tuple[str, str]]:
    messages = [{"role": role, "content": f"MIRELAY{index}"} for index, role in enumerate(roles)]
    parts = re.split(r"(MIRELAY\d)", tokenizer.apply_chat_template(messages, tokenize=False))
    if parts[1::2] != [message["content"] for message in messages]:
        raise ValueError("its chat template omits, repeats or reorders messages")
    return list(zip(list_separator_keys(roles), parts[::2], strict=True))
