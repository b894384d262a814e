"""Prints pip constraints that pin each runtime dependency to its lower bound."""

import itertools
import sys
import tomllib
from pathlib import Path

project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
extras = [items for name, items in project["optional-dependencies"].items() if name != "dev"]
for requirement in itertools.chain(project["dependencies"], *extras):
    if ">=" not in requirement:
        sys.exit(f"The dependency {requirement!r} has no lower bound.")
    print(requirement.replace(">=", "==", 1))
