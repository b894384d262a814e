"""`lint-imports` orders the top-level packages. This test covers the modules inside them."""

from graphlib import TopologicalSorter

import grimp


def test_modules_have_no_import_cycle() -> None:
    """Imports inside functions and below `TYPE_CHECKING` count too."""
    graph = grimp.build_graph("mirelay", cache_dir=None)
    imports = {module: graph.find_modules_directly_imported_by(module) for module in graph.modules}

    assert "mirelay.tasks.task" in imports["mirelay.tasks.registry"]
    TopologicalSorter(imports).prepare()  # Raises a CycleError that lists the modules.
