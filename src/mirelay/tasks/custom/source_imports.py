"""Hashes the operator's own modules that a custom task imports, without running any of them."""

import ast
import hashlib
import importlib.util
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from mirelay.tasks.custom.source import TaskSource, find_module, read_file_source
from mirelay.tasks.task import TaskError

_LIBRARY_DIRECTORY_NAMES = {"site-packages", "dist-packages"}
_SEARCH_PATH_PATTERN = re.compile(rb"sys\.path|from sys import .*path|addsitedir")


def compute_import_hashes(task_name: str, source: TaskSource | None) -> dict[str, str]:
    """Return a hash for the task's own package, and for each imported one that is no library."""
    own_package = task_name.partition(":")[0].partition(".")[0] if ":" in task_name else None

    def is_pinned(package: str) -> bool:
        if package == "mirelay" or package in sys.stdlib_module_names:
            return False
        if (spec := find_module(package)) is None:
            return False
        paths = [spec.origin] if spec.origin else spec.submodule_search_locations or []
        is_library = any(_LIBRARY_DIRECTORY_NAMES & set(Path(path).parts) for path in paths)
        return package == own_package or not is_library

    return _hash_packages(task_name, source, is_pinned) if source else {}


def check_import_hashes(
    task_name: str, source: TaskSource, expected: Mapping[str, str], *, has_run: bool = False
) -> None:
    """Read only the packages of `expected`, however this machine has installed them.

    If the task changes the search path, its packages are known only once it `has_run`.
    """
    contents = [source.content]
    actual = _hash_packages(task_name, source, expected.__contains__, contents.append)
    if not has_run and any(map(_SEARCH_PATH_PATTERN.search, contents)):
        return
    if packages := [name for name in expected if actual.get(name) != expected[name]]:
        raise TaskError(
            f"The task {task_name!r} imports {', '.join(packages)}, whose source files are "
            "missing or differ from those that the network pins. "
            f"It was not {'used' if has_run else 'run'}. "
            "Obtain the pinned version from the operator."
        )


def _hash_packages(
    task_name: str,
    source: TaskSource,
    is_pinned: Callable[[str], bool],
    on_content: Callable[[bytes], None] = lambda _: None,
) -> dict[str, str]:
    """Follow `import` statements. The keys are top-level names."""
    pending_names = [*_list_imports(source.content, source.package), source.package]
    visited_names = {"", task_name.partition(":")[0] if ":" in task_name else ""}
    lines: dict[str, list[str]] = defaultdict(list)
    while pending_names:
        if (name := pending_names.pop()) in visited_names:
            continue
        visited_names.add(name)
        if not is_pinned(package := name.partition(".")[0]):
            continue
        pending_names.append(name.rpartition(".")[0])
        if (spec := find_module(name)) and spec.origin and spec.origin.endswith(".py"):
            module = read_file_source(Path(spec.origin))
            on_content(module.content)
            lines[package].append(f"{name} {module.compute_hash()}\n")
            pending_names += _list_imports(module.content, spec.parent or "")
    return {
        package: hashlib.sha256("".join(sorted(items)).encode()).hexdigest()
        for package, items in lines.items()
    }


def _list_imports(content: bytes, package: str) -> Iterator[str]:
    """Yield each name that can be a module. Loading the task reports any invalid statement."""
    try:
        tree = ast.parse(content)
    except (SyntaxError, ValueError):
        return
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.Assign | ast.AugAssign | ast.AnnAssign | ast.Expr) and package:
            # `import *` loads the submodules that a package's `__all__` names.
            children = list(ast.walk(node))
            if any(isinstance(item, ast.Name) and item.id == "__all__" for item in children):
                values = (item.value for item in children if isinstance(item, ast.Constant))
                yield from (f"{package}.{item!s}" for item in values if str(item).isidentifier())
        elif isinstance(node, ast.ImportFrom) and node.level <= len(package and package.split(".")):
            name = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{name}.{alias.name}" for alias in node.names)
