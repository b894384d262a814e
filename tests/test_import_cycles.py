"""`lint-imports` orders the top-level packages. This test covers the modules inside them."""

import re
from graphlib import TopologicalSorter
from pathlib import Path

import grimp


def test_modules_have_no_import_cycle() -> None:
    """Imports inside functions and below `TYPE_CHECKING` count too."""
    graph = grimp.build_graph("mirelay", cache_dir=None)
    imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}

    assert "mirelay.tasks.task" in imports["mirelay.tasks.registry"]
    TopologicalSorter(imports).prepare()  # Raises a CycleError that lists the modules.


def test_no_module_imports_a_test_module() -> None:
    """Otherwise deleting one test breaks others. Shared code belongs in `tests/support`."""
    pattern = re.compile(r"^\s*(from|import) tests\b.*\btest_\w+", re.MULTILINE)
    paths = list(Path(__file__).parent.rglob("*.py"))

    assert Path(__file__) in paths
    assert [path for path in paths if pattern.search(path.read_text())] == []
