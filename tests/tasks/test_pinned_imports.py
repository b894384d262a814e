"""The pin of a custom task covers the operator's own modules that it imports."""

import importlib
import shutil
import sys
from dataclasses import replace
from unittest.mock import Mock

import msgspec
import pytest

from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis import directories
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.custom.pinning import find_trusted_task_file, load_pinned_task
from mirelay.tasks.custom.source_imports import compute_import_hashes
from mirelay.tasks.registry import find_task_source
from mirelay.tasks.task import TaskError
from tests.support.models import create_specification, create_stub_model

FILES = {
    "own_package/__init__.py": "open('executed', 'w').close()\n",
    "own_package/task.py": (
        "import json, numpy\nfrom .models.linear import WIDTH\n"
        "from mirelay.tasks.synthetic.images import create_task\n"
    ),
    "own_package/models/linear.py": "from .. import sizes\nWIDTH = 1\n",
    "own_package/sizes.py": "def load_size():\n    import own_helper\nfrom .layers import *\n",
    "own_package/layers/__init__.py": "__all__ = ['activation']\n__all__.extend(['dense'])\n",
    "own_package/layers/dense.py": "",
    "own_package/layers/activation.py": "",
    "own_package/unused.py": "",
    "own_helper.py": "",
}
IMPORTED_FILES = [name for name in FILES if not name.endswith(("task.py", "unused.py"))]


@pytest.fixture(params=["own_package.task:create_task", "file"])
def arguments(request, tmp_path, monkeypatch):
    """The network's specification and `--task`, after the files moved to another machine."""
    for name, text in FILES.items():
        (path := tmp_path / "operator" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    (task_file := tmp_path / "file.py").write_text("from own_package.task import create_task")
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path / "operator")
    name = request.param
    source = find_task_source(name, task_file if name == "file" else None)
    hashes = compute_import_hashes(name, source)
    assert hashes.keys() == {"own_package", "own_helper"}
    shutil.move(tmp_path / "operator", tmp_path / "site-packages")
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    unload_modules()
    (tmp_path / "executed").unlink(missing_ok=True)
    specification = TaskSpecification(
        name, "{}", "{}", "0" * 64, source_hash=source.compute_hash(), import_hashes=hashes
    )
    yield specification, str(task_file) if name == "file" else name
    unload_modules()


def unload_modules():
    for name in [name for name in sys.modules if name.startswith(("own_package", "own_helper"))]:
        del sys.modules[name]
    importlib.invalidate_caches()


def test_same_sources_run(tmp_path, arguments):
    (tmp_path / "site-packages/own_package/unused.py").write_text("#")
    for name in IMPORTED_FILES:
        (tmp_path / "site-packages" / name).write_text(FILES[name], newline="\r\n")
    assert load_pinned_task(arguments[0], find_trusted_task_file(*arguments)).create_model()


@pytest.mark.parametrize("name", IMPORTED_FILES)
@pytest.mark.parametrize("is_deleted", [False, True])
def test_changed_import_is_not_run(tmp_path, arguments, name, is_deleted):
    (path := tmp_path / "site-packages" / name).write_text(FILES[name] + "#")
    if is_deleted:
        path.unlink()
    with pytest.raises(TaskError, match=f"imports .*{name[:8]}.*not run"):
        find_trusted_task_file(*arguments)
    assert not (tmp_path / "executed").exists()


def test_earlier_pin_keeps_its_encoding_and_ignores_imports(tmp_path, arguments):
    specification = msgspec.structs.replace(arguments[0], import_hashes=msgspec.UNSET)
    assert b"import_hashes" not in msgspec.json.encode(specification)
    (tmp_path / "site-packages/own_helper.py").write_text("#")
    assert load_pinned_task(specification, find_trusted_task_file(specification, arguments[1]))


def test_new_network_records_the_hashes(tmp_path, monkeypatch):
    (tmp_path / "own_helper.py").touch()
    (task_file := tmp_path / "file.py").write_text("import own_helper")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(directories, "initialize_data_directory", write_genesis := Mock())
    replicas = (ReplicaSpecification(port=1, internal_port=2),)
    specification = create_specification(tmp_path, replicas, task="file", task_file=task_file)
    model = replace(create_stub_model(), source_hash="1" * 64)
    directories.write_network(specification, model, tmp_path / "network")
    assert write_genesis.call_args.args[1].task.import_hashes.keys() == {"own_helper"}


@pytest.fixture(params=["task file", "imported module"])
def extending_arguments(request, tmp_path, monkeypatch):
    """The pin and the file of a task that finds `own_helper` only after it extends `sys.path`."""
    (library := tmp_path / "library").mkdir()
    (library / "own_helper.py").touch()
    statement = f"import sys\nsys.path.insert(0, {str(library)!r})\n"
    (tmp_path / "own_package.py").write_text(statement)
    (task_file := tmp_path / "file.py").write_text(
        (statement if request.param == "task file" else "import own_package\n")
        + "import own_helper\nfrom mirelay.tasks.synthetic.images import create_task\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    (source := find_task_source("file", task_file)).load_factory()  # As `network init` does.
    hashes = compute_import_hashes("file", source)
    sys.path.remove(str(library))
    unload_modules()
    specification = TaskSpecification(
        "file", "{}", "{}", "0" * 64, source_hash=source.compute_hash(), import_hashes=hashes
    )
    yield specification, str(task_file)
    unload_modules()


@pytest.mark.parametrize("has_installed_copy", [False, True])
def test_task_may_extend_the_search_path(tmp_path, extending_arguments, has_installed_copy):
    if has_installed_copy:
        (tmp_path / "own_helper.py").write_text("# The task imports another copy.")
        importlib.invalidate_caches()
    task_file = find_trusted_task_file(*extending_arguments)
    assert load_pinned_task(extending_arguments[0], task_file).create_model()


def test_changed_import_on_an_extended_search_path_is_refused(tmp_path, extending_arguments):
    (tmp_path / "library/own_helper.py").write_text("#")
    with pytest.raises(TaskError, match="imports own_helper, whose source files"):
        load_pinned_task(extending_arguments[0], tmp_path / "file.py")
