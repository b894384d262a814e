"""A weight of 0 exempts a reply in every format (F1745)."""

import pytest

from tests.support.tasks.chat import task  # noqa: F401
from tests.tasks.sequence_models import create_conversation, read_examples, write_records


@pytest.mark.parametrize(
    "record",
    [
        {"prompt": "Hi", "completion": "No"},
        {"instruction": "Hi", "output": "No"},
        {"text": "Plain text"},
        create_conversation("Hi", "No"),
    ],
)
def test_record_with_weight_0_is_skipped_and_listed(task, tmp_path, record):  # noqa: F811
    weights = (0, 0.0, "0.00", "0e0", False, 1)
    path = write_records(tmp_path / "a.jsonl", *(record | {"weight": item} for item in weights))
    texts, reasons = read_examples(task, path)
    assert len(texts) == 1
    assert reasons == {f"a.jsonl:{number}": "its weight is 0" for number in range(1, 6)}
