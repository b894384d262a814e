"""An exported chat template works in other engines, and keeps the base model's other modes."""

import jinja2

from mirelay.tasks.chat.export_template import wrap_template
from tests.support.tasks.chat import import_chat
from tests.tasks.backbone_models import import_library
from tests.tasks.sequence_models import TEMPLATE, export_weights

MINIJINJA_METHODS = {"count", "endswith", "find", "lstrip", "replace", "rstrip", "split", "strip"}


def test_wrapper_calls_only_methods_of_minijinja():
    calls = jinja2.Environment().parse(wrap_template("", {}, "")).find_all(jinja2.nodes.Call)
    names = {call.node.attr for call in calls if isinstance(call.node, jinja2.nodes.Getattr)}
    assert names and names <= MINIJINJA_METHODS


def test_tools_and_variables_reach_the_base_templates(tmp_path):
    default = TEMPLATE + "{% generation %}{{ effort if add_generation_prompt }}{% endgeneration %}"
    templates = {"default": default, "tool_use": "{{ tools[0].name }}" + default}
    runner, weights, _ = import_chat(tmp_path, {"template": templates})
    tokenizer = import_library("transformers").AutoTokenizer.from_pretrained(
        export_weights(runner, weights, tmp_path / "export")
    )

    def render_prompt(**arguments):
        messages = [{"role": "user", "content": " Hi"}]
        return tokenizer.apply_chat_template(
            messages, tokenize=False, add_generation_prompt=True, **arguments
        )

    assert render_prompt() == "<s>[user]Hi<end>\n[assistant]"
    assert render_prompt(effort="high") == "<s>[user] Hi<end>\n[assistant]high"
    assert render_prompt(tools=[{"name": "search"}]).startswith("search<s>")
