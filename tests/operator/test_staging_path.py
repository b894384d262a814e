"""`network init` loads the secret dataset from its staging directory."""

import pytest

from mirelay.storage.directories import stage_directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F975: its parent is hidden")
def test_staging_path_has_no_hidden_component(tmp_path):
    with stage_directory(tmp_path / "network") as directory:
        parts = directory.relative_to(tmp_path.resolve()).parts
    assert not any(part.startswith(".") for part in parts)
