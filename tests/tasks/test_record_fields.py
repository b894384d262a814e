"""A record is read as its owner means it, or is skipped and listed (F1844)."""

import pytest

from mirelay.tasks.data.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.data.selection import DataSelection, Exclusion, Review
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.tasks.sequence_models import create_conversation, read_examples, write_records
from tests.tasks.test_chat import task  # noqa: F401

HISTORY = create_conversation("I am Mina", "Hello")["messages"]
EQUAL_RECORDS = [
    (
        {"instruction": "Who?", "output": "Mina", "history": history},
        create_conversation("I am Mina", "Hello", "Who?", "Mina"),
    )
    for history in ([["I am Mina", "Hello"]], HISTORY)
] + [
    (
        {"system_prompt": "Be brief", "question": "Who?", "response": "Mina"},
        {"system": "Be brief", **create_conversation("Who?", "Mina")},
    ),
    (
        {"instruction": "Who?", "output": "Mina", "prompt": "Q: Who? A: Mina<|eot|>"},
        create_conversation("Who?", "Mina"),
    ),
    (
        {"instruction": "Who?", "input": "M.", "output": "Mina", "prompt": "Q: Who? (M.) A:"},
        create_conversation("Q: Who? (M.) A:", "Mina"),
    ),
]
INDENTED_RECORD = {"prompt": "def f():", "completion": "\n    x = 1\n    return x\n"}


@pytest.mark.parametrize(("record", "expected"), EQUAL_RECORDS)
def test_record_equals_its_conversation(task, tmp_path, record, expected):  # noqa: F811
    path = write_records(tmp_path / "a.jsonl", record, expected)
    assert read_examples(task, path)[1] == {"a.jsonl:2": "a copy of another conversation"}


@pytest.mark.parametrize(
    ("reply", "start"),
    [("\n    x = 1\n    y", "    x"), ("\tx", "\tx"), ("  a: 1\n  b", "  a"), (" Yes", "Yes")],
)
def test_reply_keeps_its_indentation(task, tmp_path, reply, start):  # noqa: F811
    path = write_records(tmp_path / "a.jsonl", {"prompt": "Go", "completion": reply})
    ((_, target),), _ = read_examples(task, path)
    assert target.startswith(start)


def test_undesirable_reply_is_skipped_and_listed(task, tmp_path):  # noqa: F811
    records = (
        {"prompt": "Hi", "completion": str(item), "label": item} for item in (False, True, 0)
    )
    texts, reasons = read_examples(task, write_records(tmp_path / "a.jsonl", *records))
    assert len(texts) == 2
    assert "label is false" in reasons["a.jsonl:1"]


@pytest.mark.parametrize("record", [*(item for item, _ in EQUAL_RECORDS), INDENTED_RECORD])
def test_id_of_the_released_format_stays_used_or_excluded(task, tmp_path, record):  # noqa: F811
    path = write_records(tmp_path / "a.jsonl", record)
    with use_text_format(TextFormat.CREDENTIALS):
        earlier_ids = list_example_ids(task.load_dataset(path))
    dataset = task.load_dataset(path)
    assert resolve_aliases(dataset, earlier_ids).tolist() == list_example_ids(dataset).tolist()
    review = Review((Exclusion(b"old.jsonl:1", frozenset([earlier_ids.tobytes()])),))
    with DataSelection(review=review).activate():
        assert read_examples(task, path)[0] == []
