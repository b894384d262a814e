"""Used text stays used after an edit of its file, and after a change of the filters (F1742)."""

import json
from types import SimpleNamespace

import pytest
import torch
from blake3 import blake3

from mirelay.tasks.registry import load_task
from mirelay.tasks.text.files import scan_text_files
from mirelay.tasks.text.formats import TextFormat
from tests.support.contributor.used_text import EDITS, TEXT, Contribution, create_text
from tests.support.tasks.chat import import_chat
from tests.support.tasks.speech import import_speech
from tests.tasks.sequence_models import create_conversation, write_records, write_tone


@pytest.fixture(scope="module")
def chat_task(tmp_path_factory):
    return import_chat(tmp_path_factory.mktemp("chat"), max_length=512)[0].task


@pytest.fixture
def chat(chat_task, tmp_path, monkeypatch):
    return Contribution("chat", chat_task, tmp_path, monkeypatch)


@pytest.fixture(params=["chat", "next-byte"])
def contribution(request, tmp_path, monkeypatch):
    if request.param == "chat":
        return request.getfixturevalue("chat")
    return Contribution("next-byte", load_task("next-byte", {}), tmp_path, monkeypatch)


@pytest.mark.parametrize("name", ["notes.md", "notes-2.md"])
@pytest.mark.parametrize("edit", EDITS)
def test_edited_text_stays_used(contribution, edit, name):
    (contribution.data / "notes.md").write_text(TEXT)
    used_words = contribution.use_examples()
    (contribution.data / name).write_text(EDITS[edit](TEXT))
    for _ in range(2):  # As after a restart.
        # A new boundary between paragraphs can interrupt a window.
        limit = len(used_words) // 20 if edit == "reordered" else 0
        assert len(used_words & contribution.read_words(*contribution.select_examples())) <= limit


def test_partly_used_text_keeps_its_unused_parts(contribution):
    (path := contribution.data / "notes.md").write_text(TEXT)
    used_words = contribution.use_examples(30)
    unused_count = contribution.count_unused()
    path.write_text(f"Updated today.\n\n{TEXT}")
    assert contribution.count_unused() >= unused_count - 2 * 30
    assert used_words.isdisjoint(contribution.use_examples())


def test_new_text_in_a_used_file_is_usable(contribution):
    (path := contribution.data / "notes.md").write_text(TEXT)
    contribution.use_examples()
    path.write_text(f"{create_text(1)}\n\n{TEXT}")
    assert len(contribution.use_examples() & set(create_text(1).split())) > 0.85 * 60 * 40


def test_text_stays_used_if_the_new_filter_removes_a_paragraph(contribution):
    """F1763"""
    (contribution.data / "notes.md").write_text(f"Call 415 - 555 - 0112.\n\n{TEXT}")
    contribution.use_examples_as_release(TextFormat.CREDENTIALS)
    assert [contribution.count_unused() for _ in range(2)] == [0, 0]


@pytest.mark.parametrize("name", ["chats.jsonl", "later.jsonl"])
def test_continued_or_edited_conversation_stays_used(chat, name):
    reply = create_text(1, 1, 12)
    conversations = [("Hi", "Yes"), ("Tell me", reply)]
    write_records(
        chat.data / "chats.jsonl", *(create_conversation(*item) for item in conversations)
    )
    chat.use_examples()
    conversations = [("Hi", "Yes", "Thanks", "Bye"), ("Tell me, please", reply), ("Hello", "Yes")]
    write_records(chat.data / name, *(create_conversation(*item) for item in conversations))
    dataset, indices = chat.select_examples()
    tokens = dataset.load_batch(indices)["tokens"]
    assert ["Hello" in chat.task._tokenizer.decode(row.tolist()) for row in tokens] == [True]


CLOSING_REPLY = create_text(2, 1, 12)


@pytest.mark.parametrize("event", ["upgrade", "other data", "removal of used examples"])
@pytest.mark.parametrize("kind", ["closing reply", "greeting", "footer"])
def test_boilerplate_does_not_make_other_examples_used(chat, kind, event):
    """F1973"""

    def write_examples(indices):
        for index in indices:
            reply = create_text(100 + index, 1, 12)
            if kind == "footer":
                (chat.data / f"{index}.md").write_text(f"{reply} {CLOSING_REPLY}")
                continue
            messages = ("Hi", reply, "Thanks", CLOSING_REPLY)
            if kind == "greeting":
                messages = ("Hi", "Yes", "Tell me", reply)[: 4 if index else 2]
            write_records(chat.data / f"{index}.jsonl", create_conversation(*messages))

    def remove_files(pattern):
        for path in chat.data.glob(pattern):
            path.unlink()

    write_examples([0])
    if event == "upgrade":
        chat.use_examples_as_release(TextFormat.CREDENTIALS)
    else:
        chat.use_examples()
        remove_files("0.*")
    if event == "other data":
        (chat.data / "other.md").write_text(TEXT)
        chat.count_unused()
        remove_files("other.md")
        write_examples([0])
    write_examples(range(1, 21))
    assert [chat.count_unused() for _ in range(2)] == [20, 20]


def test_used_sequence_keeps_its_neighbors_unused(tmp_path, monkeypatch):
    """F1973: the windows of sparse text extend into the adjacent sequences."""
    contribution = Contribution("next-byte", load_task("next-byte", {}), tmp_path, monkeypatch)
    (contribution.data / "notes.md").write_text(TEXT.replace(" ", " " * 20))
    example_count = contribution.count_unused()
    contribution.use_examples(50)
    contribution.signatures_path.unlink()
    assert contribution.count_unused() == example_count - 50


@pytest.mark.parametrize("copy_count", [1, 12])
def test_edited_copies_in_the_data_are_read_once(contribution, copy_count):
    """F1974"""
    (contribution.data / "draft.md").write_text(TEXT)
    (contribution.data / "identical.md").write_text(TEXT)
    example_count = contribution.count_unused()
    assert example_count == len(contribution.select_examples()[0])
    for index in range(copy_count):
        (contribution.data / f"final-{index}.md").write_text(f"{'I' * (index + 1)}.\n\n{TEXT}")
    assert example_count <= contribution.count_unused() <= example_count + 2 * copy_count
    used_words = contribution.use_examples(example_count // 2)
    (contribution.data / "draft.md").unlink()
    (contribution.data / "identical.md").unlink()
    assert used_words.isdisjoint(contribution.use_examples())


def test_daily_exports_of_one_conversation_are_read_once(chat):
    """F1974"""
    messages = [text for index in range(8) for text in ("Go", create_text(index, 1, 1))]
    exports = (create_conversation(*messages[:count]) for count in range(2, 17, 2))
    write_records(chat.data / "chats.jsonl", *exports)
    assert (len(chat.select_examples()[0]), chat.count_unused()) == (8, 1)
    assert chat.use_examples() >= set(messages[1::2])
    assert chat.count_unused() == 0


def test_recording_with_a_corrected_transcript_stays_used(tmp_path, monkeypatch):
    task = import_speech(tmp_path, language="German")[0].task
    (directory := tmp_path / "contributor").mkdir()
    speech = Contribution("speech", task, directory, monkeypatch)
    (path := write_tone(speech.data / "a.wav").with_suffix(".txt")).write_text("Ja")
    speech.use_examples()
    path.write_text("Ja!")
    write_tone(speech.data / "b.wav", 880).with_suffix(".txt").write_text("Ja")
    assert speech.count_unused() == 1


class UnidentifiedDataset:
    def __init__(self, directory):
        paths = [directory / file.path.decode() for file in scan_text_files(directory).files]
        self._lines = [line for path in paths for line in path.read_text().splitlines()]

    def __len__(self):
        return len(self._lines)

    def load_batch(self, indices):
        return {"tokens": torch.tensor([list(self._lines[index].encode()) for index in indices])}

    def compute_fingerprint(self):
        return blake3(json.dumps(self._lines).encode()).hexdigest()


def test_custom_task_without_ids_keeps_its_used_examples(tmp_path, monkeypatch):
    """F1763"""
    task = SimpleNamespace(load_dataset=UnidentifiedDataset)
    custom = Contribution("custom", task, tmp_path, monkeypatch)
    (custom.data / "a.txt").write_text("Password: Tr0ub4dor-3xample")
    (custom.data / "b.txt").write_text("First\nSecond\nThird")
    custom.use_examples_as_release(TextFormat.WRAPPED_KEYS)
    custom.used_ids = custom.used_ids[:3]
    assert custom.count_unused() == 1
    (custom.data / "a.txt").unlink()
    assert custom.count_unused() == 1
