"""Makes an exported chat template end a prompt as the network's examples do.

A template's generation prompt can differ from the text before a trained reply: by a space, a
reasoning tag or the current date. The template is only wrapped here, and never run.
"""

import json
from collections.abc import Mapping

from mirelay.tasks.chat.conversations import list_separator_keys

_WRAPPER = """\
{#- Prompts have the format of the fine-tuning. All else uses the base model's template. -#}
{%- set trained = namespace(role='start', text='', LITERALS,
    applies=add_generation_prompt and not tools and not documents
    and enable_thinking is undefined) -%}
{%- for message in messages -%}
    {%- set key = trained.role + ' ' + message.role -%}
    {%- if key in trained.separators and message.content is string and not message.tool_calls -%}
        {%- set text = message.content | trim -%}
        {%- set margin = message.content.partition(text or ' ')[0] -%}
        {%- set indentation = margin.split('\\n')[-1] -%}
        {%- if message.role == 'assistant' and not margin.replace('\\r\\n', '').strip(' \\t\\n')
            and ('\\t' in indentation
            or indentation | length >= (2 if '\\n' in text else 4)) -%}
            {%- set text = indentation + text -%}
        {%- endif -%}
        {%- set trained.text = trained.text + trained.separators[key] + text -%}
    {%- else -%}
        {%- set trained.applies = false -%}
    {%- endif -%}
    {%- set trained.role = message.role -%}
{%- endfor -%}
{%- if trained.applies and trained.role == 'user' -%}
    {{- trained.text + trained.ending -}}
{%- else %}
"""


def get_prompt_ending(separators: Mapping[str, str]) -> str:
    return separators[list_separator_keys(["user", "assistant"])[1]]


def wrap_template(template: str, separators: Mapping[str, str], prompt_ending: str) -> str:
    literals = (json.dumps(item, ensure_ascii=False) for item in (separators, prompt_ending))
    wrapper = _WRAPPER.replace("LITERALS", "separators={}, ending={}".format(*literals))
    return wrapper + template.removesuffix("\n") + "{% endif %}"
