"""Runs the certificate renewal loop of docs/deployment.md, with shell functions as its commands."""

import os
import re
import subprocess
from pathlib import Path

import pytest

_RENEWED_TEXT = "-----END CERTIFICATE-----\n"
_FUNCTIONS_SOURCE = """
ssh() { shift; eval "$*"; }
systemctl() { :; }
mirelay() { echo '-----END CERTIFICATE-----' > "$3"; }
"""


@pytest.mark.skipif(os.name != "posix", reason="It needs a POSIX shell.")
@pytest.mark.parametrize(
    ("fault_source", "expected_text"),
    [
        ("", _RENEWED_TEXT),
        ('ssh() { shift; [ "$1" != cat ] && eval "$*"; }; mirelay() { false; }', "old"),
        ('ssh() { shift; eval "$*" < /dev/null; }', "old"),
    ],
    ids=["success", "failed-download", "interrupted-upload"],
)
def test_loop_installs_only_a_complete_certificate(tmp_path, fault_source, expected_text):
    text = (Path(__file__).parents[2] / "docs/deployment.md").read_text()
    loop = re.search(r"index=0 host=\S+\n +for role in .*?done\n", text, re.DOTALL)[0]
    paths = [tmp_path / f"{role}-0/certificate.pem" for role in ("replica", "validator")]
    for path in paths:
        path.parent.mkdir()
        path.write_text("old")
    script = f"{_FUNCTIONS_SOURCE}{fault_source}\n{loop.replace('/var/lib/mirelay', '.')}"
    subprocess.run(["sh", "-c", script], cwd=tmp_path, check=False)
    assert [path.read_text() for path in paths] == [expected_text] * 2
