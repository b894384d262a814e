import codecs
import contextlib
import hashlib

import pytest
from msgspec.structs import replace

from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.types import BlobReference
from mirelay.tasks.custom.pinning import find_trusted_task_file, load_pinned_task
from mirelay.tasks.custom.source import read_file_source
from mirelay.tasks.task import TaskError
from tests.support.known_bugs import expect_failure

SOURCE = b"""\
from pathlib import Path
from tests.tasks.example_tasks import MaskedAutoencoderTask as create_task
Path(__file__).with_name("executed").touch()
"""
SOURCE_HASH = hashlib.sha256(SOURCE).hexdigest()


def create_specification(name):
    blob = BlobReference("0" * 64, 1)
    return TaskSpecification(name, '{"learning_rate": 0.5}', "{}", "0" * 64, blob, SOURCE_HASH)


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "pinned_task.py").write_bytes(SOURCE)
    return tmp_path / "pinned_task.py"


@pytest.fixture(params=["file", "import path"])
def arguments(request, path):
    """The network's specification, and the value of --task that matches it."""
    if request.param == "file":
        return create_specification("vectors"), str(path)
    return create_specification("pinned_task:create_task"), "pinned_task:create_task"


@pytest.mark.parametrize("content", [SOURCE, codecs.BOM_UTF8 + SOURCE.replace(b"\n", b"\r\n")])
def test_pinned_source_runs_only_when_it_is_loaded(path, arguments, content):
    path.write_bytes(content)
    task_file = find_trusted_task_file(*arguments)
    assert not path.with_name("executed").exists()
    task = load_pinned_task(arguments[0], task_file)
    assert task.recipe.create_optimizer.keywords["lr"] == 0.5
    assert path.with_name("executed").exists()


def test_changed_source_is_not_run_and_both_hashes_are_named(path, arguments):
    task_file = find_trusted_task_file(*arguments)
    path.write_bytes(SOURCE + b"#")
    expected_message = f"{hashlib.sha256(SOURCE + b'#').hexdigest()}.*{SOURCE_HASH}"
    with pytest.raises(TaskError, match=expected_message):
        load_pinned_task(arguments[0], task_file)
    with pytest.raises(TaskError, match=expected_message):
        find_trusted_task_file(*arguments)
    assert not path.with_name("executed").exists()


def test_hashed_bytes_run_even_if_the_file_changes(path):
    source = read_file_source(path)
    path.write_text("raise SystemExit")
    assert source.load_factory().__name__ == "MaskedAutoencoderTask"


@pytest.mark.parametrize(
    ("name", "trusted_task"),
    [
        ("pinned_task.py", None),
        ("pinned_task:create_task", None),
        ("pinned_task:create_task", "other:create_task"),
        ("synthetic-images", "pinned_task.py"),
    ],
)
def test_name_from_the_network_selects_no_local_code(path, name, trusted_task):
    with pytest.raises(TaskError, match="--task"):
        find_trusted_task_file(create_specification(name), trusted_task)


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("import absent_dependency", "No module named 'absent_dependency'"),
        ("def create_task(:", "line 1"),
        ("", "does not define create_task"),
        ("#" * (1 << 20) + "\n", "exceeds 1048576 bytes"),
    ],
    ids=["import", "syntax", "empty", "huge"],
)
def test_invalid_file_names_the_cause(path, content, expected_message):
    path.write_text(content)
    with pytest.raises(TaskError, match=expected_message):
        read_file_source(path).load_factory()


@expect_failure("U20: a custom task has no sandbox")
def test_pinned_task_cannot_read_a_file_outside_its_data(path, tmp_path_factory, capfd):
    (private_path := tmp_path_factory.mktemp("home") / "diary.txt").write_text("private entry")
    path.write_bytes(source := SOURCE + b"print(Path(%r).read_text())\n" % str(private_path))
    specification = replace(
        create_specification("vectors"), source_hash=hashlib.sha256(source).hexdigest()
    )
    with contextlib.suppress(TaskError):
        load_pinned_task(specification, find_trusted_task_file(specification, str(path)))
    assert "private entry" not in capfd.readouterr().out
