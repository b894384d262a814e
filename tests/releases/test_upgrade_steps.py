"""The documented upgrades replace no file of a running process, and omit no machine."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
CHANGELOG_HEADINGS = re.findall(r"# (Upgrading a network.*)", (ROOT / "CHANGELOG.md").read_text())


def list_steps(file_name, heading):
    section = (ROOT / file_name).read_text().partition(f"# {heading}")[2].partition("\n#")[0]
    steps = re.findall(r"^\d+\. (.*(?:\n   .*)*)", section, re.M)
    return [" ".join(re.sub(r"\]\(.*?\)", "", step).lower().split()) for step in steps]


@pytest.fixture(
    params=[
        *(("CHANGELOG.md", heading) for heading in CHANGELOG_HEADINGS),
        ("docs/operating.md", "Upgrading"),
    ],
    ids=" ".join,
)
def text(request):
    return " ".join(list_steps(*request.param))


def test_changelog_has_steps_for_both_ledger_formats():
    assert all(version in " ".join(CHANGELOG_HEADINGS) for version in ("0.1.0", "0.2.0"))


def test_services_stop_before_the_install_and_start_after_it(text):
    """A running replica would load its child processes and late imports from the new release."""
    assert re.findall(r"\b(stop|install|start|restart)\b", text)[:3] == ["stop", "install", "start"]


def test_operator_machine_is_upgraded_before_the_activation(text):
    """An earlier release activates only its own rules version, and exits with 0."""
    assert "your own" in text.partition("activate-rules")[0]
