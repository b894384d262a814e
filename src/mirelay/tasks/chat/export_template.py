"""Makes an exported chat template end a prompt as the network's examples do.

A template's generation prompt can differ from the text before a trained reply: by a space, a
reasoning tag or the current date. The template is only parsed and wrapped here, and never run.
The wrapper calls only string methods that MiniJinja has too, since inference servers use that.
"""

import json
import re
from collections.abc import Mapping

from mirelay.tasks.chat.conversations import list_separator_keys
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra

# What every caller or the engine defines. A caller passes any other variable to change the prompt.
_STANDARD_NAME = re.compile(
    r"messages|add_generation_prompt|\w+_tokens?|raise_exception|strftime_now"
    r"|namespace|range|dict|lipsum|cycler|joiner|loop|self|caller|varargs|kwargs|tools|documents"
)
_GENERATION_TAG = re.compile(r"\{%[-+]?\s*(?:end)?generation\s*[-+]?%\}")  # Of transformers.
_WRAPPER = """\
{#- Prompts have the format of the fine-tuning. All else uses the base model's template. -#}
{%- set trained = namespace(role='start', text='',
    ARGUMENTS) -%}
{%- for message in messages -%}
    {%- set key = trained.role + ' ' + message.role -%}
    {%- if key in trained.separators and message.content is string and not message.tool_calls -%}
        {%- set text = message.content | trim -%}
        {%- set margin = message.content.split(text or ' ')[0] -%}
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
    conditions = ["add_generation_prompt and not tools and not documents"]
    conditions += [f"({name} is undefined or {name} is none)" for name in _list_variables(template)]
    arguments = "separators={}, ending={},\n    applies=".format(*literals)
    wrapper = _WRAPPER.replace("ARGUMENTS", arguments + "\n    and ".join(conditions))
    return wrapper + template.removesuffix("\n") + "{% endif %}"


def _list_variables(template: str) -> list[str]:
    """The result includes the template's own variables, which are undefined before it runs."""
    jinja2 = import_extra("jinja2")
    with report_library_errors("Cannot parse the network's chat template"):
        environment = jinja2.Environment(extensions=["jinja2.ext.loopcontrols"])
        nodes = environment.parse(_GENERATION_TAG.sub("", template)).find_all(jinja2.nodes.Name)
    names = {"enable_thinking", *(node.name for node in nodes)}
    return sorted(name for name in names if not _STANDARD_NAME.fullmatch(name))
