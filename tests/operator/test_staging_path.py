"""`network init` loads the secret dataset from its staging directory."""

from mirelay.storage.directories import stage_directory


def test_staging_path_has_no_hidden_component(tmp_path):
    with stage_directory(tmp_path / "network") as directory:
        parts = directory.relative_to(tmp_path.resolve()).parts
    assert not any(part.startswith(".") for part in parts)


def test_hidden_staging_directory_of_an_earlier_release_is_deleted(tmp_path):
    (tmp_path / ".network.mirelay-staging-1234").mkdir()
    with stage_directory(tmp_path / "network"):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["network"]
