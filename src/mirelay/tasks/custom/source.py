"""The source of a custom task. It is read once, so the bytes that run are the hashed ones."""

import codecs
import hashlib
import importlib.util
import operator
import sys
from dataclasses import dataclass
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

from mirelay.tasks.task import TaskError

MAX_SOURCE_BYTES = 1 << 20

_FILE_ATTRIBUTE = "create_task"


@dataclass(frozen=True)
class TaskSource:
    path: Path
    content: bytes
    attribute: str = _FILE_ATTRIBUTE
    package: str = ""  # Resolves relative imports.

    def compute_hash(self) -> str:
        """SHA-256, so that `sha256sum` confirms it for a file with LF line endings."""
        return hashlib.sha256(self.content).hexdigest()

    def load_factory(self) -> Any:
        """Execute `content`. The import system could load other bytes, such as a cached .pyc."""
        module = ModuleType(f"mirelay_task_{self.compute_hash()}")
        module.__file__, module.__package__ = str(self.path), self.package
        # `dataclasses` and `typing` look up the module of a class by its name.
        sys.modules[module.__name__] = module
        try:
            if self.package:
                importlib.import_module(self.package)
            exec(compile(self.content, self.path, "exec", dont_inherit=True), vars(module))
        except (ImportError, SyntaxError) as error:
            raise TaskError(f"cannot load the task in {self.path}: {error}") from error
        try:
            return operator.attrgetter(self.attribute)(module)
        except AttributeError:
            raise TaskError(f"{self.path} does not define {self.attribute}") from None


def read_file_source(path: Path) -> TaskSource:
    return TaskSource(path, _read_content(path))


def read_module_source(import_path: str) -> TaskSource:
    """Read "module:attribute". Its parent packages run only if finding the module requires it."""
    module_name, _, attribute = import_path.partition(":")
    try:
        spec = find_module(module_name) or importlib.util.find_spec(module_name)
    except (ImportError, ValueError) as error:
        raise TaskError(f"cannot import task {import_path!r}: {error}") from error
    if spec is None or not (spec.origin or "").endswith(".py"):
        raise TaskError(
            f"cannot import task {import_path!r}: no Python source file is installed for "
            f"the module {module_name!r}"
        )
    path = Path(str(spec.origin))
    return TaskSource(path, _read_content(path), attribute, spec.parent or "")


def find_module(name: str) -> ModuleSpec | None:
    """For a dotted name, `importlib.util.find_spec` would run the parent packages."""
    parent_name, _, child_name = name.rpartition(".")
    if not parent_name:
        return None if name == "__main__" else importlib.util.find_spec(name)
    parent = find_module(parent_name)
    if parent is None or not parent.submodule_search_locations:
        return None
    directories = list(parent.submodule_search_locations)
    spec = PathFinder.find_spec(child_name, directories)
    if spec is not None and spec.origin is not None:
        return importlib.util.spec_from_file_location(name, spec.origin)
    # The path of a namespace package would be recomputed from its imported parent.
    paths = [str(path) for item in directories if (path := Path(item, child_name)).is_dir()]
    spec = ModuleSpec(name, None)
    spec.submodule_search_locations = paths
    return spec if paths else None


def _read_content(path: Path) -> bytes:
    """Remove what editors and Git add on Windows. Python itself ignores both."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_SOURCE_BYTES + 1)
    except OSError as error:
        raise TaskError(f"cannot read the task file {path}: {error.strerror}") from error
    if len(content) > MAX_SOURCE_BYTES:
        raise TaskError(f"the task file {path} exceeds {MAX_SOURCE_BYTES} bytes")
    return content.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")
