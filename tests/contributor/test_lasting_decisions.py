"""A decision applies to the content that it covers, under every path, until the upload."""

import asyncio
import base64
import json
import shutil
import subprocess
from unittest.mock import MagicMock

import click
import pytest
from PIL import Image

from mirelay.cli.data_selection import confirm_selection
from mirelay.cli.sessions import Session
from mirelay.contributor.decision_contents import read_photo_id
from mirelay.contributor.review.session import Decision, DecisionError, Query, ShownItem
from mirelay.contributor.selections import get_record_key
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.submission import SelfCheckError
from mirelay.tasks.photos.decoding import create_thumbnail
from tests.contributor.selection_workspace import pack_ids, try_upload
from tests.contributor.selection_workspace import workspace as workspace
from tests.support.contributor.review import create_specification, list_keys, start_session
from tests.support.tasks.chat import import_chat
from tests.support.tasks.speech import import_speech
from tests.tasks.photo_files import write_photos
from tests.tasks.sequence_models import create_conversation, write_records


@pytest.fixture
def root(workspace):
    write_photos(workspace.root / "cat/All", [1, 2])
    write_photos(workspace.root / "cat/Kids", [3])
    return workspace.root


ALLOWED = {"cat/All/1.jpg": 0, "cat/All/2.jpg": 0}


def write_reencoded_copy(source, target):
    with Image.open(source) as image:
        image.resize((96, 64)).save(target, quality=90)


async def exclude_kids(workspace, method):
    if method == "pattern":
        workspace.run_command(exclude=["./cat/Kids"])
    else:
        await workspace.exclude_album(b"cat/Kids")


def test_interrupted_reset_changes_nothing(workspace, root):
    workspace.run_command(exclude=["Kids"], answer=True)
    contents = {path: path.read_bytes() for path in workspace.state.path.glob("*.json")}
    with pytest.raises(click.Abort):
        workspace.run_command(is_reset=True, include=["*"], answer="interrupt")
    assert {path: path.read_bytes() for path in workspace.state.path.glob("*.json")} == contents
    assert workspace.list_labels() == ALLOWED


async def test_declined_directory_overrides_its_labels(workspace, root):
    workspace.run_command(exclude=["Kids"], answer=True)
    write_photos(root / "Camera", [4])
    session = await workspace.open_review()
    session.apply_decision(
        Decision(labels={list_keys(session, "unlabelled")["Camera/4.jpg"]: "dog"})
    )
    workspace.run_command(answer=False)
    assert workspace.list_labels() == ALLOWED
    workspace.run_command(answer=True)
    assert workspace.list_labels() == ALLOWED | {"Camera/4.jpg": 1}


@pytest.mark.parametrize("method", ["pattern", "review"])
async def test_exclusion_covers_copies_and_survives_a_move(workspace, root, method):
    shutil.copy(root / "cat/Kids/3.jpg", root / "cat/All")
    await exclude_kids(workspace, method)
    assert workspace.list_labels() == ALLOWED
    shutil.copy(write_photos(root / "cat/Kids", [4]) / "4.jpg", root / "cat/All")
    assert workspace.list_labels() == ALLOWED
    (root / "cat/Kids").rename(root / "dog")
    write_reencoded_copy(root / "dog/4.jpg", root / "cat/small.jpg")
    assert workspace.list_labels() == ALLOWED


async def test_album_of_copies_is_listed(workspace, root):
    shutil.copytree(root / "cat/Kids", root / "cat/Wedding")
    albums = (await workspace.open_review()).create_page(Query())["albums"]
    assert (b"cat/Wedding", "cat/Wedding", 1) in albums


async def test_excluded_unlabelled_photo_survives_a_move(workspace, root):
    write_photos(root / "Camera", [4])
    session = await workspace.open_review()
    session.apply_decision(Decision(excluded_keys=set(list_keys(session, "unlabelled").values())))
    (root / "Camera/4.jpg").rename(root / "cat/4.jpg")
    assert workspace.list_labels() == ALLOWED | {"cat/Kids/3.jpg": 0}


@pytest.mark.parametrize("method", ["pattern", "review", "declined", "include"])
@pytest.mark.parametrize("other_path", ["renamed", "parent", "child"])
async def test_decision_covers_later_files_under_another_path(workspace, root, method, other_path):
    if method == "declined":
        (root / "cat/Kids").rename(root.parent / "Kids")
        workspace.run_command(answer=True)
        (root.parent / "Kids").rename(root / "cat/Kids")
        workspace.run_command(answer=False)
    elif method == "include":
        workspace.run_command(include=["All"])
    else:
        await exclude_kids(workspace, method)
    write_photos(root / "cat/Kids", [4])
    path = {"parent": root.parent, "child": root / "cat"}.get(other_path)
    options = {"preset": "micro"}
    task = create_specification("masked-photos", options)
    paths = workspace.list_labels(path or root.rename(root.with_name("new")), task, options)
    assert {item.rpartition("/")[2] for item in paths} == {"1.jpg", "2.jpg"}


def test_pattern_does_not_apply_to_unrelated_data(workspace, root, tmp_path):
    workspace.run_command(exclude=["Kids"])
    write_photos(tmp_path / "other/cat/Kids", [4])
    assert workspace.list_labels(tmp_path / "other") == {"cat/Kids/4.jpg": 0}


def test_reset_under_a_new_name_keeps_the_patterns_of_the_old_path(workspace, root):
    workspace.run_command(exclude=["Kids"])
    workspace.root = root.rename(root.with_name("new"))
    workspace.run_command(is_reset=True)
    assert workspace.list_labels() == ALLOWED | {"cat/Kids/3.jpg": 0}
    write_photos(root / "cat/Kids", [4])
    assert workspace.list_labels(root) == {}


async def test_exclusion_of_an_earlier_name_is_listed_and_restorable(workspace, root):
    await workspace.exclude_album(b"cat/Kids")
    workspace.root = root.rename(root.with_name("new"))
    session = await workspace.open_review()
    session.apply_decision(Decision(restored_keys={list_keys(session, "excluded")["cat/Kids"]}))
    assert workspace.list_labels() == ALLOWED | {"cat/Kids/3.jpg": 0}


@pytest.mark.parametrize("is_renamed", [False, True])
def test_decisions_of_version_0_4_0_apply(workspace, root, is_renamed):
    def encode(content):
        return base64.b64encode(content).decode()

    status = (write_photos(root / "Camera", [4]) / "4.jpg").stat()
    write_photos(root / "cat/Unconfirmed", [5])
    write_photos(root / "cat/Wedding", [2])
    ids = [encode(read_photo_id(root / "cat/Kids/3.jpg"))]
    empty_review = {"exclusions": [], "labels": {}, "other_excluded_ids": []}
    files = {
        "selection": {
            "include_patterns": [],
            "exclude_patterns": [encode(b"Wedding")],
            "confirmed_directories": [encode(b"cat/All"), encode(b"cat/Kids")],
            "review": empty_review,
        },
        "review": empty_review
        | {
            "exclusions": [{"path": encode(b"cat/Kids/old.jpg"), "ids": ids}],
            "labels": {encode(b"Camera/4.jpg"): ["dog", f"{status.st_size} {status.st_mtime_ns}"]},
        },
    }
    for kind, content in files.items():
        path = workspace.state.path / f"{kind}-{get_record_key(root)}.json"
        path.write_text(json.dumps({kind: content, "format_version": 1}))
    if is_renamed:
        workspace.root = root.rename(root.with_name("new"))
    assert workspace.list_labels() == {"cat/All/1.jpg": 0, "Camera/4.jpg": 1}


async def test_label_follows_its_photo(workspace, root):
    shutil.copy(root / "cat/Kids/3.jpg", root / "cat/Kids/copy.jpg")
    session = await workspace.open_review()
    session.apply_decision(Decision(labels={list_keys(session)["cat/Kids/3.jpg"]: "dog"}))
    assert workspace.list_labels() == ALLOWED | {"cat/Kids/3.jpg": 1}
    (root / "cat/Kids/copy.jpg").unlink()
    content = (path := root / "cat/Kids/3.jpg").read_bytes()
    path.write_bytes(content[:2] + b"\xff\xfe\x00\x05tag" + content[2:])
    assert workspace.list_labels() == ALLOWED | {"cat/Kids/3.jpg": 1}
    (root / "cat/Kids").rename(root / "cat/Trip")
    workspace.root = root.rename(root.with_name("new"))
    assert workspace.list_labels() == ALLOWED | {"cat/Trip/3.jpg": 1}


async def test_stale_suggestion_replaces_no_label(workspace, root):
    write_photos(root / "Camera", [4])
    session = await workspace.open_review()
    (item,) = session.create_page(Query("unlabelled"))["items"]
    shown_items = {(key := item["key"]): ShownItem(item["file_version"], "")}
    session.apply_decision(Decision(labels={key: "dog"}, shown_items=shown_items))
    with pytest.raises(DecisionError, match="now has the label dog"):
        session.apply_decision(Decision(labels={key: "cat"}, shown_items=shown_items))
    assert workspace.list_labels()["Camera/4.jpg"] == 1


async def test_unconfirmed_photo_is_offered_with_the_class_of_its_directory(workspace, root):
    workspace.run_command(answer=True)
    write_photos(root / "dog/New", [4])
    (session := await workspace.open_review()).suggestions[b"dog/New/4.jpg"] = "cat", 1.0
    assert [item["label"] for item in session.create_page(Query("unlabelled"))["items"]] == ["dog"]


@pytest.mark.slow
async def test_excluded_conversation_covers_its_other_lengths(tmp_path):
    task = create_specification("chat", import_chat(tmp_path)[0].task._options)
    messages = ["Hi", "Private", "More", "Yes", "Thanks", "Welcome"]
    other = create_conversation("Hi", "Private", "Other", "No")
    write_records(tmp_path / "a.jsonl", create_conversation(*messages[:4]), other)
    session = await start_session(tmp_path, task, "a.jsonl")
    session.apply_decision(Decision(excluded_keys={list_keys(session)["a.jsonl:1"]}))
    records = (create_conversation(*messages[:count]) for count in (2, 6))
    write_records(tmp_path / "b.jsonl", other, *records)
    assert list(list_keys(await start_session(tmp_path, task, "b.jsonl"))) == ["b.jsonl:1"]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("change", ["pattern", "album", "include", "trash", "copy"])
async def test_upload_follows_current_decisions_and_files(workspace, root, change, is_restarted):
    write_photos(root / "cat/Secret", [9])
    workspace.run_command(exclude=["Secret"])
    session = await workspace.open_review()
    path = write_photos(root / "cat/Kids", [4]) / "4.jpg"  # The page does not list it.
    worker, ids = await workspace.start_turn(), pack_ids(path)
    assert await try_upload(worker, ids)
    if change == "album":
        session.apply_decision(Decision(excluded_album=b"cat/Kids"))
    elif change == "trash":
        (root / "cat/Kids").rename(root / "cat/Trash")
    elif change == "copy":
        shutil.copy(path, root / "cat/Secret")
    else:
        workspace.run_command(
            **{"pattern": {"exclude": ["Kids"]}}.get(change, {"include": ["All"]})
        )
    worker = workspace.create_worker() if is_restarted else worker
    assert not await try_upload(worker, ids)
    assert await try_upload(worker, pack_ids(root / "cat/All/1.jpg"))


async def test_exclusion_ends_the_retries_of_an_upload(workspace, root):
    async def retry_for_ever():
        workspace.run_command(exclude=["Kids"])
        await asyncio.Event().wait()

    worker, ids = await workspace.start_turn(), pack_ids(root / "cat/Kids/3.jpg")
    with pytest.raises(SelfCheckError):
        await asyncio.wait_for(worker.send_if_allowed(ids, retry_for_ever), 60)


def is_cached(tmp_path, thumbnail):
    """Another process reads, because closing the index here would release this one's locks."""
    command = ["find", tmp_path / "cache", "-type", "f", "-exec", "cat", "{}", "+"]
    return thumbnail[-64:] in subprocess.run(command, capture_output=True, check=True).stdout


async def test_waiting_contributor_keeps_no_excluded_thumbnail(workspace, root, tmp_path):
    thumbnail = create_thumbnail(root / "cat/Kids/3.jpg", 32)
    await (worker := workspace.create_worker()).load_trainer()
    await workspace.exclude_album(b"cat/Kids")
    await workspace.open_review()
    assert is_cached(tmp_path, thumbnail)  # In the worker's snapshot.
    worker.schedule_thumbnail_erasure()
    await worker.run_computation(lambda: None)
    assert not is_cached(tmp_path, thumbnail)


def test_next_command_erases_the_thumbnails_of_trashed_data(workspace, root, tmp_path):
    thumbnail = create_thumbnail(root / "cat/Kids/3.jpg", 32)
    workspace.list_labels()
    root.rename(tmp_path / ".Trash")
    assert is_cached(tmp_path, thumbnail)
    Session(MagicMock(), root, None, MagicMock())
    assert not is_cached(tmp_path, thumbnail)


def test_sidecar_applies_to_another_part_of_a_split_export(workspace):
    write_photos(workspace.root / "cat/Takeout 1/Photos from 2019", [1, 2])
    write_photos(workspace.root / "cat/Takeout 1/Photos from 2020", [3])
    (other_part := workspace.root / "cat/Takeout 2/Photos from 2019").mkdir(parents=True)
    for name in ("1.jpg", "3.jpg"):
        (other_part / f"{name}.json").write_text(json.dumps({"title": name, "trashed": True}))
    assert {path.rpartition("/")[2] for path in workspace.list_labels()} == {"2.jpg", "3.jpg"}


async def test_excluded_file_of_conversations_covers_their_copies(tmp_path):
    task = create_specification("chat", import_chat(tmp_path)[0].task._options)
    public, private = (create_conversation("Hi", reply) for reply in ("Public", "Private"))
    (tmp_path / "data").mkdir()
    write_records(tmp_path / "data/a.jsonl", public, private)
    write_records(tmp_path / "data/b.jsonl", private)
    session = await start_session(tmp_path, task)
    assert (b"b.jsonl", "b.jsonl", 1) in session.create_page(Query())["albums"]
    confirm_selection(StateDirectory(tmp_path / "state"), task, tmp_path / "data", exclude=["b.*"])
    await session.load_items()
    assert list(list_keys(session)) == ["a.jsonl:1"]


async def test_excluded_recording_covers_its_copy_with_another_transcript(tmp_path):
    task = create_specification("speech", import_speech(tmp_path, language="de")[0].task._options)
    expected_names = set(list_keys(await start_session(tmp_path, task, "training"))) - {"a.wav"}
    (album := tmp_path / "training/Calls").mkdir()
    shutil.copy(tmp_path / "training/a.wav", album)
    confirm_selection(StateDirectory(tmp_path / "state"), task, album.parent, exclude=["Calls"])
    assert set(list_keys(await start_session(tmp_path, task, "training"))) == expected_names
