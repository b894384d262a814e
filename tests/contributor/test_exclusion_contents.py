"""Which files and records `refresh_selection` reads for an exclusion, and what it stores."""

import gzip
import json
import random
from unittest.mock import AsyncMock, Mock, create_autospec

import pytest
from blake3 import blake3
from msgspec.structs import replace

from mirelay.cli.data_selection import confirm_selection
from mirelay.client.task_files import find_downloaded_task
from mirelay.contributor import decision_contents
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.review.session import ReviewSession
from mirelay.contributor.selections import get_record_key, load_selection, update_review
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.turn_examples import TurnExampleCheck
from mirelay.contributor.worker import Worker
from mirelay.protocol.types import BlobReference
from mirelay.tasks.chat.conversations import list_record_texts
from mirelay.tasks.chat.reader import ChatReader
from mirelay.tasks.data.selection import EXAMPLE_ID_BYTES, DataSelection, Exclusion, Review
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.sequences.readers import create_reader
from mirelay.tasks.text.excluded_files import compute_file_fingerprints, read_excluded_text
from mirelay.tasks.text.files import TEXT_SUFFIXES, scan_text_files
from tests.support.contributor.edited_copies import chat as chat
from tests.support.contributor.exclusion_rule import draw_letters, list_excluded_items
from tests.support.contributor.used_text import create_text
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
        *(("diary.txt.bak", "*.bak"), ("Kids/diary", "Kids"), ("diary.org", "*.org")),  # F2197
        *(("Hidden/Kids/diary.txt", "Kids"), (".notes/diary.txt", ".notes/d*")),  # F2198
        *(("Trash/a/.notes/diary.txt", ".notes"), ("Trash/diary.txt~", "*~")),
    ],
)
def test_excluded_file_covers_its_copy(chat, state, root, path, pattern):
    (root / "Kids").mkdir()
    (root / "Kids/other.txt").write_text(create_text(1, 1))
    (root / path).parent.mkdir(parents=True, exist_ok=True)
    for name in (path, "copy.txt"):
        (root / name).write_text(create_text(0, 1))
    assert apply_patterns(state, chat, root, pattern) == {b"copy.txt"}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-16-be"])
def test_excluded_backup_covers_a_short_conversation(chat, state, root, encoding):
    """F2197: its system prompt does not count."""
    system = {"system": create_text(0, 1, 20)}
    records = [create_conversation("Who is ill?", name) | system for name in ("Anna", "Nobody")]
    (root / "chats.bak").write_text(json.dumps(records[0]), encoding)
    write_records(root / "chats.jsonl", *records)
    assert apply_patterns(state, chat, root, "*.bak") == {b"chats.jsonl:1"}


@pytest.mark.parametrize(
    "name",
    ["Private", pytest.param("Private/disk", marks=expect_failure("F2210: it is not followed"))],
)
def test_excluded_link_to_a_directory_covers_its_copies(chat, state, root, tmp_path, name):
    """F2210"""
    (target := tmp_path / "disk").mkdir()
    (root / name).parent.mkdir(exist_ok=True)
    (root / name).symlink_to(target)
    (target / "loop").symlink_to(root)
    (root / "all").symlink_to(tmp_path)
    for path, seed in ((target / "a.txt", 0), (root / "copy.txt", 0), (root / "other.txt", 1)):
        path.write_text(create_text(seed, 1))
    assert apply_patterns(state, chat, root, "Private", "all") == {b"copy.txt"}


def test_excluded_link_does_not_read_the_state_directory(chat, root, tmp_path):
    """F2210: the selection would otherwise grow with each refresh."""
    (state := StateDirectory(tmp_path / "disk/state")).path.mkdir(parents=True)
    (root / "Private").symlink_to(tmp_path / "disk")
    (root / "Private/a.txt").write_text(create_text(0, 1))
    confirm_selection(state, chat, root, exclude=["Private"])
    assert refresh_selection(state, chat, root) == refresh_selection(state, chat, root)


@pytest.mark.parametrize("fields", [{}, {"weight": 0}])
def test_system_prompt_in_a_formatted_field_does_not_count(chat, state, root, fields):
    """F2211"""
    system, reply = create_text(0, 1, 20), create_text(1, 1, 100)
    record = create_conversation("Go", reply) | {"system": system, "text": f"{system} Go {reply}"}
    write_records(root / "omit.jsonl", record | fields)
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes") | {"system": system})
    (root / "copy.md").write_text(reply)
    assert apply_patterns(state, chat, root, "omit.jsonl") == {b"copy.md"}


@pytest.mark.parametrize("schema", ["messages", "prompt"])
def test_unusable_conversation_covers_a_quotation_of_its_reply(chat, state, root, schema):
    """F2212: a shared prompt is no whole item."""
    prompt, reply, other = (draw_letters(random.Random(n), n) for n in (400, 300, 3000))
    records = {
        "messages": create_conversation(prompt, reply),
        "prompt": {"prompt": prompt, "completion": reply},
    }
    write_records(root / "omit.jsonl", records[schema] | {"tools": [{"name": "search"}]})
    for name, text in (("export.md", reply), ("other.md", prompt)):
        (root / name).write_text(f"{other} {text} {other}")
    assert apply_patterns(state, chat, root, "omit.jsonl") == {b"export.md"}


@pytest.mark.parametrize(("branch_count", "expected_count"), [(1, 1), (30, 0)])
def test_branch_after_a_short_prompt_is_excluded(chat, state, root, branch_count, expected_count):
    """F2216: with many different continuations, the reply is a common greeting."""
    start = "I am ill.", draw_letters(random.Random(0), 60)
    write_records(root / "omit.jsonl", create_conversation(*start, "Thanks", "Take care"))
    branches = (create_conversation(*start, f"Day {n}?", "Yes") for n in range(branch_count))
    write_records(root / "chats.jsonl", *branches)
    assert len(apply_patterns(state, chat, root, "omit.jsonl")) == expected_count


@pytest.mark.parametrize("name", ["log.jsonl", "log.txt"])
def test_growing_excluded_file_is_not_tokenized_again(chat, state, root, monkeypatch, name):
    """F2213: that outlasted each turn."""
    generator = random.Random(0)
    texts = [draw_letters(generator, 1000) for _ in range(100)]
    lines = [json.dumps({"text": text}) if name == "log.jsonl" else text for text in texts]
    (root / name).write_text("\n".join(lines[:-1]))
    (root / "first.md").write_text(texts[0])
    (root / "last.md").write_text(texts[-1])
    assert apply_patterns(state, chat, root, name) == {b"first.md"}
    (root / name).write_text("\n".join(lines))
    check_text = create_autospec(ChatReader._check_text, side_effect=ChatReader._check_text)
    monkeypatch.setattr(ChatReader, "_check_text", check_text)
    refresh_selection(state, chat, root, is_partial=True)
    assert sum(len(call.args[1]) for call in check_text.call_args_list) <= len(texts[-1])
    assert list_excluded_items(chat, root.parent) == {b"first.md", b"last.md"}


@expect_failure("F2213: each new fingerprint makes the contributor load all of DATA")
async def test_unrelated_excluded_record_causes_no_load_during_a_turn(chat, state, root):
    records = [{"text": create_text(seed, 1)} for seed in range(3)]
    write_records(root / "used.jsonl", records[0])
    write_records(root / "log.jsonl", records[1])
    confirm_selection(state, chat, root, exclude=["log.jsonl"])
    worker, check = AsyncMock(_is_reload_unfinished=False), TurnExampleCheck(state, chat, root)
    worker._get_example_check.return_value = check
    worker.trainer = Mock(selection=check.refresh_selection(), data_stamps=frozenset())
    worker.trainer.read_data_stamps.return_value = frozenset()
    worker.run_computation.side_effect = lambda function: function()
    write_records(root / "log.jsonl", *records[1:])
    await Worker.refresh_dataset(worker, ignores_new_files=True)
    assert worker.trainer.load_dataset.call_count == 0


def test_selection_with_a_scan_time_opens(chat, state, root):
    """F2199 replaced `label_scan_ns`."""
    (root / "a.txt").write_text(create_text(0, 1))
    confirm_selection(state, chat, root, exclude=["a.txt"])
    path = state.path / f"selection-{get_record_key(root)}.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"label_scan_ns": 1}))
    assert refresh_selection(state, chat, root).exclude_patterns == {b"a.txt"}


@expect_failure("F2197: no archive or binary document is unpacked")
def test_excluded_archive_covers_its_copy(chat, state, root):
    (root / "copy.txt").write_text(text := create_text(0, 1))
    (root / "diary.txt.gz").write_bytes(gzip.compress(text.encode()))
    assert apply_patterns(state, chat, root, "*.gz") == {b"copy.txt"}


def test_other_formats_add_a_bounded_size(chat, state, root, monkeypatch):
    """F2197: the smallest files are read first, and a backup of a usable format always is."""
    monkeypatch.setattr(decision_contents, "MAX_OTHER_FORMAT_BYTES", 5000)
    (path := root / "project").mkdir()
    generator = random.Random(0)
    for index in range(20):
        (path / f"{index}.log").write_text(draw_letters(generator, 4000))
    (path / "image.bin").write_bytes(generator.randbytes(500))
    for name, length in (("diary", 1000), ("book.txt.bak", 5000)):
        for target in (path / name, root / f"{name}.md"):
            target.write_text(draw_letters(random.Random(length), length))
    assert apply_patterns(state, chat, root, "project") == {b"diary.md", b"book.txt.bak.md"}
    assert len(refresh_selection(state, chat, root).review.excluded_fingerprints) < 8000


def test_growing_log_does_not_change_the_selection_during_a_turn(chat, state, root):
    """F2197: each change makes the contributor load DATA again."""
    (root / "app.log").write_text(create_text(0, 1))
    confirm_selection(state, chat, root, exclude=["*.log"])
    check = TurnExampleCheck(state, chat, root)
    selection = check.refresh_selection(DataSelection())
    assert (review := selection.review).excluded_fingerprints
    (root / "app.log").write_text(create_text(0, 1) + create_text(1, 1))
    assert check.refresh_selection(selection).review.has_same_contents(review)
    assert not check.refresh_selection().review.has_same_contents(review)


@pytest.mark.parametrize("role", ["system", "user"])
def test_record_that_is_truncated_before_its_role(chat, state, root, role):
    """F2240: its message counts, unless another record has it as a system prompt."""
    system, prompt = (draw_letters(random.Random(seed), 200) for seed in range(2))
    write_records(root / "omit.jsonl", create_conversation("Go", "No") | {"system": system})
    with (root / "omit.jsonl").open("a") as file:
        content = system if role == "system" else prompt
        file.write(f'\n{{"id": 2, "messages": [{{"content": "{content[:-10]}')
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes") | {"system": system})
    (root / "copy.md").write_text(prompt)
    expected = set() if role == "system" else {b"copy.md"}
    assert apply_patterns(state, chat, root, "omit.jsonl") == expected


@pytest.mark.parametrize("ending", ["", '"}, {"role": "assistant", "content": "It'])
def test_user_message_of_a_truncated_record_counts_although_it_is_a_prompt(
    chat, state, root, ending
):
    """F2240"""
    letter = draw_letters(random.Random(0), 200)
    write_records(root / "omit.jsonl", create_conversation("Go", "No") | {"system": letter})
    with (root / "omit.jsonl").open("a") as file:
        file.write(f'\n{{"messages": [{{"role": "user", "content": "{letter}{ending}')
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes"))
    (root / "copy.md").write_text(letter)
    assert apply_patterns(state, chat, root, "omit.jsonl") == {b"copy.md"}


@expect_failure("F2243: only 16 system prompts are removed from a record's other fields")
def test_no_system_prompt_of_an_export_counts():
    prompts = [f"{index:040}" for index in range(17)]
    chats = [{"system": prompt, "text": f"{prompt} Hi"} for prompt in prompts]
    assert set(list_record_texts({"chats": chats})) == {" Hi"}


@expect_failure("F2240: only JSON identifies a system prompt")
def test_system_prompt_in_an_excluded_log_does_not_count(chat, state, root):
    system = draw_letters(random.Random(0), 200)
    (root / "server.log").write_text(f"system: {system}\nuser: Go\nassistant: No\n")
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes") | {"system": system})
    assert apply_patterns(state, chat, root, "server.log") == set()


async def test_review_reload_does_not_store_a_growing_log(chat, state, root):
    """F2241: each change made the contributor load DATA again. A new exclusion is still read."""
    for seed, name in enumerate(("app.log", "diary.org", "copy.txt")):
        (root / name).write_text(create_text(min(seed, 1), 1))
    write_records(root / "other.jsonl", create_conversation("Hi", "Yes"))
    confirm_selection(state, chat, root, exclude=["*.log"])
    await (session := ReviewSession(state, chat, root)).load_items()
    selection = load_selection(state, root)
    (root / "app.log").write_text(create_text(0, 1) + create_text(2, 1))
    await session.load_items()
    assert load_selection(state, root) == selection
    assert b"copy.txt" in {item.path for item in session.items.values()}
    confirm_selection(state, chat, root, exclude=["*.log", "*.org"])
    await session.load_items()
    assert b"copy.txt" not in {item.path for item in session.items.values()}


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be", "utf-32"])
def test_copy_in_a_wide_encoding_is_excluded(root, encoding):
    """F2242"""
    generator, letters = random.Random(0), [*map(chr, range(0x430, 0x450)), *"     "]
    for name in ("copy.txt", "other.txt"):
        (root / name).write_text("".join(generator.choices(letters, k=2000)), encoding)
    fingerprints = compute_file_fingerprints(read_excluded_text(root / "copy.txt", TEXT_SUFFIXES))
    exclusion = Exclusion(b"diary.txt", frozenset(), fingerprints=fingerprints)
    with DataSelection(review=Review((exclusion,))).activate():
        assert scan_text_files(root).skipped_paths == [(b"copy.txt", SkipReason.REVIEWED)]


@pytest.mark.parametrize("prompt_count", [1, 1000])
def test_record_is_searched_for_a_bounded_number_of_prompts(prompt_count):
    """F2243: each system message caused a pass over all strings."""
    replace_calls = []

    class RecordingString(str):
        def replace(self, old, new):
            replace_calls.append(old)
            return self

    chats = [{"system": f"{index % prompt_count:040}"} for index in range(1000)]
    assert list_record_texts({"title": RecordingString("Export"), "chats": chats}) == ["Export"]
    assert len(replace_calls) == min(prompt_count, 16)
