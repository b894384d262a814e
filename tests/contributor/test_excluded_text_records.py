"""An exclusion of plain text covers its copies in both files and records (F2050)."""

import textwrap
from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.review.session import Decision
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.worker import Worker
from mirelay.tasks.data.selection import DataSelection, Exclusion, Review
from tests.support.contributor.edited_copies import chat, list_usable_texts  # noqa: F401
from tests.support.contributor.review import list_keys, start_session
from tests.support.contributor.used_text import create_text
from tests.support.known_bugs import expect_failure
from tests.tasks.sequence_models import create_conversation, write_records


def write_note(path, text):
    """Return the name of its item."""
    path.parent.mkdir(exist_ok=True)
    if path.suffix == ".txt":
        path.write_text(text)
        return path.name
    write_records(path, {"text": text})
    return f"{path.name}:1"


@pytest.mark.parametrize("uses_pattern", [False, True])
@pytest.mark.parametrize("word_count", [3, 20, 400])
@pytest.mark.parametrize("names", ["a.jsonl b.jsonl", "a.jsonl b.txt", "a.txt b.jsonl"])
async def test_exclusion_covers_a_wrapped_copy(chat, tmp_path, names, word_count, uses_pattern):  # noqa: F811
    root, note = tmp_path / "data", create_text(0, 1, word_count)
    original, copy = (root / name for name in names.split())
    name = write_note(original, note)
    write_note(copy, textwrap.fill(note, 16))
    write_records(root / "c.jsonl", {"text": "\ud800"}, [], {"text": create_text(1, 1)})
    if uses_pattern:
        (state := StateDirectory(tmp_path / "state")).path.mkdir()
        confirm_selection(state, chat, root, exclude=[original.name])
    session = await start_session(tmp_path, chat)
    if not uses_pattern:
        session.apply_decision(Decision(excluded_keys={list_keys(session)[name]}))
    original.unlink()
    await session.load_items()
    assert list(list_keys(session)) == ["c.jsonl:3"]


async def test_exclusion_covers_a_conversation_in_an_export_of_several(chat, tmp_path):  # noqa: F811
    """F2174"""
    root, texts = tmp_path / "data", [create_text(seed, 1, 30) for seed in range(12)]
    root.mkdir()
    write_records(root / "a.jsonl", create_conversation(*texts[:2]))
    labelled = (f"**{('User', 'Assistant')[i % 2]}:** {text}" for i, text in enumerate(texts))
    (root / "export.md").write_text("\n\n".join(labelled))
    (root / "other.md").write_text(create_text(20, 1))
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    confirm_selection(state, chat, root, exclude=["a.jsonl"])
    assert list(list_keys(await start_session(tmp_path, chat))) == ["other.md"]


@pytest.mark.parametrize("name", ["state", ".state"])
def test_exclusion_does_not_read_the_state_directory(chat, tmp_path, name):  # noqa: F811
    """F2172"""
    write_note((root := tmp_path / "data") / "a.txt", create_text(0, 1))
    (state := StateDirectory(root / name)).path.mkdir()
    write_note(state.path / "b.txt", create_text(1, 1))
    confirm_selection(state, chat, root, exclude=[name])
    assert not refresh_selection(state, chat, root).review.excluded_fingerprints


async def test_running_contributor_reloads_for_new_fingerprints():
    """F2171: no id and no stamp has changed."""
    exclusion = Exclusion(b"omit", frozenset(), fingerprints=bytes(8))
    worker, selection = AsyncMock(), DataSelection(review=Review(exclusions=(exclusion,)))
    worker._get_example_check.return_value.refresh_selection = lambda _: selection
    worker.trainer = Mock(selection=DataSelection(), data_stamps=frozenset())
    worker.trainer.read_data_stamps.return_value = frozenset()
    worker.run_computation.side_effect = lambda function: function()
    worker._is_reload_unfinished = False
    await Worker.refresh_dataset(worker)
    worker.trainer.load_dataset.assert_called_once()


async def list_items_after_exclusion(specification, tmp_path, records):
    """Exclude the first of `records`."""
    write_records(tmp_path / "a.jsonl", *records)
    session = await start_session(tmp_path, specification, "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:1"]}))
    await session.load_items()
    return list_keys(session)


async def test_exclusion_spares_records_with_the_same_template(chat, tmp_path):  # noqa: F811
    template = create_text(0, 1, 20)
    records = [{"text": f"{create_text(seed, 1, seed)}\n{template}"} for seed in range(40, 60)]
    assert len(await list_items_after_exclusion(chat, tmp_path, records)) == 19


@pytest.mark.parametrize(
    "word_count", [20, pytest.param(120, marks=expect_failure("F2052: it counts as a quotation"))]
)
async def test_exclusion_spares_conversations_with_the_same_template(chat, tmp_path, word_count):  # noqa: F811
    template = create_text(0, 1, word_count)
    replies = (f"{create_text(seed, 1)}\n{template}" for seed in range(1, 21))
    records = [create_conversation("Go", reply) for reply in replies]
    assert len(await list_items_after_exclusion(chat, tmp_path, records)) == 19


@expect_failure("F2053: replies to one prompt count as regenerated in any number")
async def test_exclusion_spares_many_replies_to_one_prompt(chat, tmp_path):  # noqa: F811
    prompt = "Write a booking number, any one."
    records = [create_conversation(prompt, str(index)) for index in range(91)]
    assert len(await list_items_after_exclusion(chat, tmp_path, records)) == 90


@expect_failure("F2052: 750 shared letters, or half of a file, are a quotation")
@pytest.mark.parametrize(("body_count", "footer_count"), [(200, 30), (2, 3)])
def test_exclusion_spares_files_with_a_long_footer(tmp_path, body_count, footer_count):
    footer = create_text(0, footer_count)
    texts = {f"book{seed}": create_text(seed, body_count) + footer for seed in range(1, 14)}
    excluded_text = texts.pop("book1")
    assert len(list_usable_texts(tmp_path, excluded_text, **texts)) == 12


@pytest.mark.parametrize(
    "length", [1000, pytest.param(400, marks=expect_failure("F1937: it can be a footer"))]
)
def test_exclusion_covers_a_short_quotation(tmp_path, length):
    text = create_text(0)
    assert list_usable_texts(tmp_path, text, letter=create_text(1) + text[:length]) == []


@pytest.mark.parametrize("is_whole", [False, True])
def test_quotations_do_not_release_an_edited_copy(tmp_path, is_whole):
    """F2054"""
    letter = create_text(0, 8)
    quotation = letter if is_whole else letter[40:]
    replies = {f"reply{seed}": create_text(seed) + quotation for seed in range(1, 7)}
    paths = list_usable_texts(tmp_path, letter, copy=quotation + create_text(9, 1), **replies)
    assert b"copy.txt" not in paths


@pytest.mark.parametrize(
    ("paragraph_count", "start"),
    [
        (1, 0),
        (8, 0),
        (8, 40),
        pytest.param(1, 40, marks=expect_failure("F2054: it can be a footer")),
    ],
)
def test_exclusion_covers_many_replies_that_quote_it(tmp_path, paragraph_count, start):
    letter = create_text(0, paragraph_count)
    quotation = textwrap.indent(textwrap.fill(letter[start:]), "> ")
    replies = {f"reply{seed}": f"{create_text(seed)}\n{quotation}\nAnn" for seed in range(1, 7)}
    assert list_usable_texts(tmp_path, letter, other=create_text(9), **replies) == [b"other.txt"]
