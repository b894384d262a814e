"""Locates the operator's pretrained model. Importing this module does not import torch."""

import glob
import json
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.task import TaskError

_WEIGHTS_NAME = "model.safetensors"
_FILE_PATTERNS = ["*.json", _WEIGHTS_NAME, "*.jinja", "merges.txt", "tokenizer.model"]


class ModelSource(NamedTuple):
    directory: Path
    name: str
    revision: str = ""
    """The commit on the hub."""


def download_model(reference: str) -> ModelSource:
    """Download `OWNER/NAME[@REVISION]` to the hub's cache, without code or pickles."""
    try:
        hub = import_extra("huggingface_hub")
    except TaskError as error:
        raise TaskError(
            f"pretrained_model={reference!r} requires Mirelay's extra `timm` or `transformers`."
        ) from error
    name, _, revision = reference.partition("@")
    with report_library_errors(f"Cannot download pretrained_model={reference!r}"):
        path = hub.snapshot_download(name, revision=revision or None, allow_patterns=_FILE_PATTERNS)
        if shard_patterns := _list_shard_patterns(Path(path)):
            hub.snapshot_download(name, revision=Path(path).name, allow_patterns=shard_patterns)
        # While the hub fails, that returns the cache, and checks it only against a cached listing.
        if not _is_complete(hub, name, Path(path), _FILE_PATTERNS + shard_patterns):
            raise TaskError(
                f"Cannot get the list of files of pretrained_model={reference!r} from the hub, so "
                f"its cache {path} may lack files, such as the chat template. Try again when the "
                "hub is reachable, or give a complete model directory as checkpoint."
            )
    return ModelSource(Path(path), name, Path(path).name)


def _list_shard_patterns(directory: Path) -> list[str]:
    """Return the shards that transformers loads. A repository can have further copies."""
    index_path = directory / f"{_WEIGHTS_NAME}.index.json"
    if (directory / _WEIGHTS_NAME).exists() or not index_path.exists():
        return []
    names = set(json.loads(index_path.read_bytes())["weight_map"].values())
    return sorted(glob.escape(name) for name in names if name.endswith(".safetensors"))


def _is_complete(hub: Any, name: str, path: Path, patterns: list[str]) -> bool:
    with suppress(hub.errors.CachedRepoTreeNotFoundError):
        hub.get_cached_repo_tree(name, revision=path.name)
        return True
    with suppress(Exception):  # A read-only cache stores no listing. Any error can be an outage.
        names = hub.list_repo_files(name, revision=path.name)
        names = hub.utils.filter_repo_objects(names, allow_patterns=patterns)
        return all((path / item).exists() for item in names)
    return False
