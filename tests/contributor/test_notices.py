import sys

import pytest

from mirelay.cli.indexing import index_with_progress
from mirelay.cli.privacy_text import list_privacy_notices
from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from mirelay.tasks.task import TaskError
from tests.tasks.photo_files import write_photos


async def test_privacy_notice_precedes_the_first_ticket(network, capsys):
    state = await network.create_account()
    with state.lock_device() as device:
        await Session(device, state.path, None, Limits()).verify_contribution(None)
    text = " ".join(capsys.readouterr().err.split())
    assert "reveals your mix of classes" in text and "whether you trained on it" in text
    assert (await network.get_account(state)).ticket is None


@pytest.mark.parametrize(
    ("task_name", "expected_topics"),
    [
        ("masked-photos", {"photos"}),
        ("photo-classes", {"photos", "mix of classes"}),
        ("chat", {"conversations", "test a guess"}),
        ("speech", {"recordings", "test a guess"}),
        ("next-byte", {"passages", "test a guess"}),
        ("custom", {"mix of classes", "test a guess"}),
    ],
)
def test_privacy_notice_fits_the_task(task_name, expected_topics):
    text = " ".join(list_privacy_notices(task_name))
    topics = ("photos", "mix of classes", "conversations", "recordings", "passages", "test a guess")
    assert {topic for topic in topics if topic in text} == expected_topics
    assert "can reveal more" in text


def test_privacy_notice_names_only_a_recorded_epsilon():
    assert "epsilon 8" in list_privacy_notices("chat", '{"epsilon": 8.0}')[-1]
    assert list_privacy_notices("chat", '{"epsilon": null}') == list_privacy_notices("chat")


def test_index_summary_counts_the_distinct_photos_of_each_class(tmp_path, capsys):
    write_photos(tmp_path / "cat", [1, 2, 3])
    write_photos(tmp_path / "cat" / "copies", [1])
    write_photos(tmp_path / "fox", [4])
    index_with_progress("photo-classes", {"class_names": ["cat", "dog", "fox"]}, tmp_path)
    assert "By class: cat 3, dog 0, fox 1.\n" in capsys.readouterr().err


def test_indexing_refuses_fewer_photos_than_the_minimum(tmp_path):
    write_photos(tmp_path, [1, 2])
    index_with_progress("masked-photos", {}, tmp_path, min_photo_count=2)
    with pytest.raises(TaskError, match=r"2 usable photos\. A turn needs at least 3"):
        index_with_progress("masked-photos", {}, tmp_path, min_photo_count=3)


@pytest.mark.parametrize(
    ("torch_version", "pip_options"),
    [("2.13.0", ""), ("2.13.0+cpu", "--extra-index-url https://download.pytorch.org/whl/cpu ")],
)
def test_missing_extras_are_named_before_indexing(
    tmp_path, monkeypatch, capsys, torch_version, pip_options
):
    monkeypatch.setattr("importlib.metadata.version", {"torch": torch_version}.get)
    for name in ("timm", "peft"):
        monkeypatch.setitem(sys.modules, name, None)
    backbone = {"name": "resnet", "library": "timm"}
    options = {"class_names": ["cat", "dog"], "backbone": backbone, "lora_rank": 2}
    with pytest.raises(TaskError, match=f"`pip install {pip_options}timm peft`"):
        index_with_progress("photo-classes", options, tmp_path)
    assert not capsys.readouterr().err
