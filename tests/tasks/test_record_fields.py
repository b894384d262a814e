"""A record is read as its owner means it, or is skipped and listed (F1844)."""

import pytest

from mirelay.operator.secret_data.used_examples import UsedExamples
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.data.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.data.selection import DataSelection, Exclusion, Review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.text.formats import TextFormat, use_text_format
from tests.support.tasks.chat import task  # noqa: F401
from tests.tasks.sequence_models import create_conversation, read_examples, write_records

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
    assert (len(texts), list(reasons)) == (1, ["a.jsonl:1", "a.jsonl:3"])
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


@pytest.mark.parametrize("choices", ["Anna or Mina", "A) Anna B) Mina", "A: Anna\nB: Mina"])
def test_prompt_whose_last_choice_is_the_reply_is_kept(task, tmp_path, choices):  # noqa: F811
    """F1932."""
    record = {"question": "Who?", "answer": "Mina", "prompt": (prompt := f"Who? {choices}")}
    path = write_records(tmp_path / "a.jsonl", record, create_conversation(prompt, "Mina"))
    assert read_examples(task, path)[1] == {"a.jsonl:2": "a copy of another conversation"}


@pytest.mark.parametrize("fields", [{}, {"system": "Be brief"}])
def test_exchange_that_0_4_0_excluded_is_not_read_from_a_history(task, tmp_path, fields):  # noqa: F811
    """F1931."""
    exchanges = [["Hi", "Hello"], ["I am Mina", "Noted"], ["Who?", "Mina"]]
    records = [
        {"prompt": prompt, "response": reply, "history": exchanges[:index]} | fields
        for index, (prompt, reply) in enumerate(exchanges)
    ]
    with use_text_format(TextFormat.CREDENTIALS):
        ids = list_example_ids(task.load_dataset(write_records(tmp_path / "a.jsonl", records[1])))
    review = Review((Exclusion(b"old.jsonl:2", frozenset([ids.tobytes()])),))
    with DataSelection(review=review).activate():
        reasons = read_examples(task, write_records(tmp_path / "b.jsonl", *records))[1]
    assert reasons == dict.fromkeys(["b.jsonl:2", "b.jsonl:3"], SkipReason.REVIEWED)


def test_rotation_knows_the_ids_of_the_released_format(task, tmp_path):  # noqa: F811
    """F1934."""
    records = (
        {"system_prompt": "Be brief", "question": f"Who is {index}?", "response": "Mina"}
        for index in range(200)
    )
    path, used = write_records(tmp_path / "a.jsonl", *records), UsedExamples(tmp_path)
    with use_text_format(TextFormat.CREDENTIALS):
        used.save_record("first", task.load_dataset(path))
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(task.load_dataset(path), "second")
