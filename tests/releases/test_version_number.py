"""pip installs a wheel only if its version differs from the installed one."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
# Of commits 4cd41ba, 6b06b76, 2ed6c393, b5408f5b and cf149dd0.
RELEASED_VERSIONS = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"}


def test_version_is_new_and_heads_the_changelog():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert version not in RELEASED_VERSIONS
    assert re.search(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.M)[1] == version
