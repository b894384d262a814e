"""Prints pip constraints that pin each runtime dependency to its lower bound."""

import sys
import tomllib
from pathlib import Path

project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
for requirement in project["dependencies"] + project["optional-dependencies"]["heic"]:
    if ">=" not in requirement:
        sys.exit(f"The dependency {requirement!r} has no lower bound.")
    print(requirement.replace(">=", "==", 1))
