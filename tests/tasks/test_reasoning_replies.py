"""No reply is trained in a form that the model's chat template never produces (F1836)."""

import pytest

from tests.support.tasks.chat import import_chat
from tests.tasks.sequence_models import create_conversation, read_examples, write_records


@pytest.mark.parametrize(
    ("content", "example_count"), [("item.content.split('</think>')[-1]", 1), ("item.content", 2)]
)
def test_reasoning_is_skipped_if_the_template_rewrites_it(tmp_path, content, example_count):
    template = f"{{% for item in messages %}}<s>{{{{ {content} }}}}<end>{{% endfor %}}"
    task = import_chat(tmp_path, {"template": template}, max_length=64)[0].task
    records = (create_conversation("Hi", reply) for reply in ("Yes", "<think>Hm</think>No"))
    texts, reasons = read_examples(task, write_records(tmp_path / "a.jsonl", *records))
    assert len(texts) == example_count
    assert ["</think>" in reason for reason in reasons.values()] == [True] * (2 - example_count)
