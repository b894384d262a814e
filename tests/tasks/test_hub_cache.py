"""A cache that may be incomplete never replaces the hub's files (F1914)."""

import json

import pytest
from huggingface_hub._tree_cache import TreeCacheEntry, write_tree_cache
from huggingface_hub.utils import filter_repo_objects

from mirelay.tasks.pretrained.sources import download_model
from mirelay.tasks.task import TaskError

COMMIT = "a" * 40


@pytest.mark.parametrize("reference", ["owner/name", f"owner/name@{COMMIT}"])
def test_cache_requires_a_listing(tmp_path, monkeypatch, reference):
    monkeypatch.delenv("SSL_CERT_FILE", raising=False)  # The library loads it also offline.
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    repository = tmp_path / "models--owner--name"
    for name, text in {"refs/main": COMMIT, f"snapshots/{COMMIT}/config.json": "{}"}.items():
        (repository / name).parent.mkdir(parents=True)
        (repository / name).write_text(text)
    with pytest.raises(TaskError, match="may lack files"):
        download_model(reference)
    write_tree_cache(str(repository), COMMIT, {"config.json": TreeCacheEntry(2, "b" * 40)})
    assert download_model(reference).revision == COMMIT


def test_read_only_cache_is_compared_with_the_hub(tmp_path, monkeypatch):
    """The library ignores that it cannot store the listing."""
    (snapshot := tmp_path / COMMIT).mkdir()
    (snapshot / "config.json").touch()
    names = ["config.json", "README.md"]
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr("huggingface_hub.snapshot_download", lambda *_, **__: snapshot)
    monkeypatch.setattr("huggingface_hub.list_repo_files", lambda *_, **__: names)
    assert download_model("owner/name").revision == COMMIT
    names.append("chat_template.jinja")
    with pytest.raises(TaskError, match="may lack files"):
        download_model("owner/name")


@pytest.mark.parametrize("weights_name", ["model.safetensors", "shard[1].safetensors"])
def test_only_one_copy_of_the_weights_is_downloaded(tmp_path, monkeypatch, weights_name):
    index = json.dumps({"weight_map": {"a": "shard[1].safetensors"}})
    names = {weights_name, "shard[1].safetensors", "model.safetensors.index.json"}
    names |= {"consolidated.safetensors", "original/model.safetensors", "model.fp16.safetensors"}

    def download_snapshot(_, revision, allow_patterns):
        for name in filter_repo_objects(names, allow_patterns=allow_patterns):
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(index)
        return tmp_path

    monkeypatch.setattr("huggingface_hub.snapshot_download", download_snapshot)
    monkeypatch.setattr("huggingface_hub.list_repo_files", lambda *_, **__: names)
    directory = download_model("owner/name").directory
    assert list(directory.rglob("*.safetensors")) == [tmp_path / weights_name]
