"""Growing text keeps its turn (F1978), and a saved prompt is no branch (F1979)."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from mirelay.cli.data_selection import confirm_selection
from mirelay.contributor import effects
from mirelay.contributor.data_stamps import read_data_stamps
from mirelay.contributor.host import Contributor
from mirelay.contributor.review.session import Decision
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.submission import EncodedTurn, SelfCheckError, save_encoded_turn
from mirelay.contributor.turn_examples import TurnExampleCheck
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.records import Turn
from mirelay.tasks.data.selection import DataSelection
from tests.support.contributor.key_backup import INVITE
from tests.support.contributor.review import create_specification, list_keys, start_session
from tests.support.contributor.used_text import create_text
from tests.support.tasks.chat import import_chat
from tests.tasks.sequence_models import create_conversation, write_records

OPENING = "Please act as my travel assistant."


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    return import_chat(tmp_path_factory.mktemp("chat"), max_length=512)[0].task


@pytest.mark.parametrize("change", ["append", "continue", "edit", "shorten", "exempt"])
def test_upload_allows_only_appended_text(task, tmp_path, monkeypatch, change):
    monkeypatch.setattr("mirelay.contributor.turn_examples.load_pinned_task", lambda *_: task)
    (root := tmp_path / "data").mkdir()
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    specification, text = create_specification("chat", task._options), create_text(0, 2)
    (root / "log.txt").write_text(text)
    write_records(root / "chats.jsonl", create_conversation("Hi", "Yes"))
    trainer = SimpleNamespace(
        dataset=task.load_dataset(root),
        selection=DataSelection(),
        data_stamps=read_data_stamps(specification, root),
    )
    if change in ("continue", "exempt"):
        record = create_conversation("Hi", "Yes", "More", "No")
        record["messages"][1]["weight"] = int(change == "continue")
        write_records(root / "chats.jsonl", record)
    else:
        edits = {"append": text + create_text(1, 2), "edit": text[:-1] + "A", "shorten": text[:-1]}
        (root / "log.txt").write_text(edits[change])
    check, ids = TurnExampleCheck(state, specification, root), trainer.dataset.get_example_ids()
    assert set(ids) - set(task.load_dataset(root).get_example_ids())
    if change in ("append", "continue"):
        check.require_allowed_examples(ids, trainer)
    else:
        with pytest.raises(SelfCheckError, match="changed or removed"):
            check.require_allowed_examples(ids, trainer)


@pytest.mark.parametrize("is_appended", [False, True])
async def test_saved_result_of_a_growing_file_is_trained_again(
    task, tmp_path, monkeypatch, is_appended
):
    """Without a result, the turn trains. With an outdated one, it would be withdrawn."""
    monkeypatch.setattr("mirelay.contributor.turn_examples.load_pinned_task", lambda *_: task)
    (root := tmp_path / "data").mkdir()
    (state := StateDirectory(tmp_path / "state")).initialize(INVITE)
    (root / "log.txt").write_text(text := create_text(0, 2))
    turn, ids = (
        Turn(1, "c" * 64, 0, "a" * 64, 1, 0, 1, 0),
        task.load_dataset(root).get_example_ids(),
    )
    result = EncodedTurn(1, turn.parent_hash, (b"delta",), "b" * 64, ids.tobytes())
    save_encoded_turn(state.submission_path, turn, result)
    (root / "log.txt").write_text(text + " and more" * is_appended)
    client, specification = AsyncMock(), create_specification("chat", task._options)
    client.get_genesis.return_value.task = specification
    monkeypatch.setattr(
        "mirelay.contributor.worker.fetch_task", AsyncMock(return_value=specification)
    )
    contributor = Contributor(client, SimpleNamespace(directory=state), WorkOptions(data_path=root))
    loaded = await contributor._execute_effect(effects.LoadResult(turn))
    assert loaded == (None if is_appended else result)


@pytest.mark.parametrize("example", [(), ("Keep it short.", "OK.")])
@pytest.mark.parametrize("is_saved_prompt", [False, True])
async def test_exclusion_spares_other_uses_of_a_saved_prompt(
    task, tmp_path, is_saved_prompt, example
):
    """Otherwise the others are regenerated replies to the same prompt."""
    start = (OPENING, "Sure.", *example, "Where is Ann?")
    others = [
        (OPENING, "Sure.", *example, f"Trip {index}?", "Go")
        if is_saved_prompt
        else (OPENING, f"No {index}")
        for index in range(20)
    ]
    records = [(*start, "Home"), (*start, "Away"), ("Hi", "Yes"), *others]
    write_records(tmp_path / "a.jsonl", *(create_conversation(*item) for item in records))
    session = await start_session(tmp_path, create_specification("chat", task._options), "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:1"]}))
    await session.load_items()
    expected_lines = range(3, 24 if is_saved_prompt else 4)
    assert set(list_keys(session)) == {f"a.jsonl:{line}" for line in expected_lines}


@pytest.mark.parametrize("text", ["Password: Zebra7Lake", "Write to ann@gmail.com"])
async def test_exclusion_of_a_filtered_conversation_covers_its_earlier_export(task, tmp_path, text):
    """F1738"""
    root, specification = tmp_path / "data", create_specification("chat", task._options)
    root.mkdir()
    (state := StateDirectory(tmp_path / "state")).path.mkdir()
    write_records(root / "new.jsonl", create_conversation("Hi", "Private", text, "Yes"))
    records = create_conversation("Hi", "Private"), create_conversation("Hi", "Public")
    write_records(root / "old.jsonl", *records)
    confirm_selection(state, specification, root, exclude=["new.jsonl"])
    assert list(list_keys(await start_session(tmp_path, specification))) == ["old.jsonl:2"]
