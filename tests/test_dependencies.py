import re
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

import grimp


def parse_package_name(requirement):
    return re.match(r"[\w-]+", requirement)[0].lower().replace("_", "-")


def test_source_imports_exactly_the_declared_dependencies():
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    extras = project["optional-dependencies"]
    requirements = project["dependencies"] + extras["heic"] + extras["s3"] + extras["privacy"]
    graph = grimp.build_graph("mirelay", include_external_packages=True, cache_dir=None)
    modules = {name.partition(".")[0] for name in graph.modules} - sys.stdlib_module_names
    distributions = packages_distributions()
    imported = {distributions.get(name, [name])[0] for name in modules - {"mirelay"}}
    assert set(map(parse_package_name, imported)) == set(map(parse_package_name, requirements))
