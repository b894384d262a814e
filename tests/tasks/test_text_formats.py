"""No change of a text filter changes the hash of a network's secret data (F1763)."""

import os
from types import SimpleNamespace

import pytest
from blake3 import blake3

from mirelay.operator.secret_data.secret_check import stage_committed_secret
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.data.selection import DataSelection, Exclusion, Review
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.text.files import scan_text_files
from mirelay.tasks.text.formats import TextFormat, use_text_format
from mirelay.validator.secret_data import load_secret_data
from tests.support.tasks.chat import import_chat
from tests.tasks.sequence_models import create_conversation, write_records

# Each format skips the text of its own key, and those of the smaller keys.
TEXTS = {
    2: "-----BEGIN PRIVATE KEY-----",
    3: f"PRIVATE_KEY=0x{'0a' * 32}",
    4: f"PRIVATE_KEY=0x{'0a' * 16}\n{'0a' * 16}",
    5: "Password: Tr0ub4dor-3xample",
    6: "The password is tulipfield.",
    7: "[1.2.24, 9:00] Ann: Hi\n[1.2.24, 9:01] Bo: Hello",
    8: "An essay.",
}


def hash_files(paths):
    return blake3(b"".join(path.read_bytes() for path in sorted(paths))).hexdigest()


class CustomTask:
    """It selects its files like examples/distilgpt2."""

    def load_dataset(self, path):
        digest = hash_files(path / os.fsdecode(file.path) for file in scan_text_files(path).files)
        return SimpleNamespace(compute_fingerprint=lambda: digest)


@pytest.fixture
def source(tmp_path):
    (source := tmp_path / "secret").mkdir()
    for number, text in TEXTS.items():
        (source / f"{number}.txt").write_text(text.ljust(128))
    return source


def require_committed_hash(task, source, directory, expected):
    for path in (source, stage_committed_secret(task, source, directory, expected)):
        assert load_secret_data(task, path, expected).compute_fingerprint() == expected
    with pytest.raises(ConfigError, match="but the ledger commits to"):
        load_secret_data(task, source, "0" * 64)


@pytest.mark.parametrize("text_format", TextFormat)
def test_custom_task_keeps_the_hash_of_each_format(source, tmp_path, text_format):
    expected = hash_files(source / f"{number}.txt" for number in TEXTS if number > text_format)
    require_committed_hash(CustomTask(), source, tmp_path, expected)


@pytest.mark.parametrize("text_format", TextFormat)
def test_next_byte_keeps_the_hash_of_each_format(source, tmp_path, text_format):
    (source / "contact.txt").write_text("Write to anna@example.org.".ljust(64))
    task = load_task("next-byte", {})
    with use_text_format(text_format):
        expected = task.load_dataset(source).compute_fingerprint()
    require_committed_hash(task, source, tmp_path, expected)


def test_chat_keeps_the_hash_of_its_source_file(tmp_path):
    task = import_chat(tmp_path, max_length=128)[0].task
    records = [create_conversation("Hi", reply) for reply in ("Yes", TEXTS[6], "0171 / 3920012")]
    records.append({"prompt": "Hi", "completion": "No", "weight": 0})
    source = write_records(tmp_path / "secret.jsonl", *records)
    with use_text_format(TextFormat.CREDENTIALS):
        dataset = task.load_dataset(source)
    assert len(dataset) == len(records) > len(task.load_dataset(source))
    require_committed_hash(task, source, tmp_path, dataset.compute_fingerprint())


def test_exclusion_survives_a_removed_paragraph(tmp_path):
    task = import_chat(tmp_path, max_length=128)[0].task
    text = " ".join(f"Line {number} is private." for number in range(40))
    (path := tmp_path / "notes.txt").write_text(f"Call 415 - 555 - 0112.\n\n{text}")
    with use_text_format(TextFormat.CREDENTIALS):
        excluded_id = task.load_dataset(path).get_example_ids()[:1].tobytes()
    selection = DataSelection(review=Review((Exclusion(b"other.txt", frozenset([excluded_id])),)))
    with selection.activate(), pytest.raises(TaskError, match="no usable example"):
        task.load_dataset(path)
