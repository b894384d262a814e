"""Which files and records `refresh_selection` reads for an exclusion, and what it stores."""

import json
from unittest.mock import Mock

import pytest
from blake3 import blake3
from msgspec.structs import replace

from mirelay.cli.data_selection import confirm_selection
from mirelay.client.task_files import find_downloaded_task
from mirelay.contributor import decision_contents
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.selections import get_record_key, update_review
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.types import BlobReference
from mirelay.tasks.data.selection import EXAMPLE_ID_BYTES, Exclusion, Review
from mirelay.tasks.sequences.readers import create_reader
from tests.contributor.test_edited_copies import chat as chat
from tests.contributor.test_exclusion_rule import list_excluded_items
from tests.contributor.test_used_text import create_text
from tests.support.known_bugs import expect_failure
from tests.tasks.sequence_models import create_conversation, write_records


@pytest.fixture
def root(tmp_path):
    (path := tmp_path / "data").mkdir()
    return path


@pytest.fixture
def state(tmp_path):
    (directory := StateDirectory(tmp_path / "state")).path.mkdir()
    return directory


def apply_patterns(state, task, root, *patterns):
    """Return the items that are skipped for their content."""
    confirm_selection(state, task, root, exclude=patterns)
    refresh_selection(state, task, root)
    return list_excluded_items(task, root.parent)


@pytest.mark.parametrize("line_index", [0, 1])
def test_record_that_was_excluded_by_its_id_covers_its_export(chat, state, root, line_index):
    """F2190: version 0.4.0 stored only the id. An edit may have moved the record since."""
    excluded, other = create_text(0, 1, 100), create_text(1, 1, 100)
    write_records(root / "chats.jsonl", record := create_conversation("Go", excluded))
    (reader := create_reader("chat", json.loads(chat.options_json))).read_path(root)
    ids = frozenset(digest[:EXAMPLE_ID_BYTES] for digest in reader.examples)
    update_review(
        state, get_record_key(root), lambda _: Review((Exclusion(b"chats.jsonl:1", ids),))
    )
    records = [create_conversation("Again", other)]
    records.insert(line_index, record)
    write_records(root / "chats.jsonl", *records)
    (root / "export.md").write_text(f"**User:** Go\n**Assistant:** {excluded}")
    (root / "other.md").write_text(other)
    assert apply_patterns(state, chat, root) == {b"chats.jsonl:%d" % (line_index + 1), b"export.md"}


@pytest.mark.parametrize(
    "name",
    ["Trash", "Hidden", pytest.param("Build", marks=expect_failure("F2191: each file is matched"))],
)
def test_check_does_not_match_each_excluded_file(chat, state, root, monkeypatch, name):
    """F2191: the pattern was matched with each file before each upload, which outlasted a turn."""
    (path := root / "project" / name).mkdir(parents=True)
    for index in range(200):
        (path / str(index)).touch()
    for parent in (root, path):
        (parent / "note.txt").write_text(create_text(0, 1))
    assert apply_patterns(state, chat, root, "project") == {b"note.txt"}
    match_path = Mock(wraps=decision_contents.matches_any_pattern)
    monkeypatch.setattr(decision_contents, "matches_any_pattern", match_path)
    refresh_selection(state, chat, root)
    assert 0 < match_path.call_count < 20


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("schema", ["role first", "role last", "field"])
def test_system_prompt_of_a_truncated_file_does_not_count(chat, state, root, schema, encoding):
    """F2192"""
    system, reply = f'Say "yes". {create_text(0, 1, 20)}', create_text(1, 1, 100)
    messages, role = create_conversation("Go", reply)["messages"], {"role": "system"}
    record = {
        "role first": {"messages": [role | {"content": system}, *messages]},
        "role last": {"messages": [{"content": system} | role, *messages]},
        "field": {"system": system, "messages": messages},
    }[schema]
    (root / "broken.json").write_text(json.dumps(record, indent=2)[:-20], encoding)
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes") | {"system": system})
    (root / "copy.md").write_text(reply)
    assert apply_patterns(state, chat, root, "broken.json") == {b"copy.md"}


def test_damaged_processor_needs_a_download(chat, tmp_path):
    """F2196"""
    task = replace(chat, processor=BlobReference(blake3(b"{}").hexdigest(), 2))
    for content in (b"{}", b"{", b"[]"):
        (tmp_path / "processor.json").write_bytes(content)
        assert (find_downloaded_task(task, tmp_path) is not None) == (content == b"{}")


@pytest.mark.parametrize(
    ("path", "pattern"),
    [
        ("Kids/diary.txt", "Kids"),
        pytest.param("diary.txt.bak", "*.bak", marks=expect_failure("F2197: it is not read")),
        pytest.param("Hidden/Kids/diary.txt", "Kids", marks=expect_failure("F2198: no match")),
    ],
)
def test_excluded_file_covers_its_copy(chat, state, root, path, pattern):
    (root / "Kids").mkdir()
    (root / "Kids/other.txt").write_text(create_text(1, 1))
    (root / path).parent.mkdir(parents=True, exist_ok=True)
    for name in (path, "copy.txt"):
        (root / name).write_text(create_text(0, 1))
    assert apply_patterns(state, chat, root, pattern) == {b"copy.txt"}
