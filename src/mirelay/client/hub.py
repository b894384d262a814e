"""Locates files on the Hugging Face hub and in its local cache. Its library is optional."""

import contextlib
import importlib
from pathlib import Path
from typing import Any

from mirelay.protocol.network import FrozenBlob, HubFile


def list_cached_paths(blob: FrozenBlob, revision: str = "*") -> list[Path]:
    """Return the unverified files with the name and size of `blob`."""
    if blob.hub_file is not None:
        with contextlib.suppress(OSError):  # A service can lack access to its home directory.
            paths = _glob_cache(blob.hub_file.repository, f"{revision}/{blob.hub_file.name}")
            return [path for path in paths if path.stat().st_size == blob.blob.size_bytes]
    return []


def is_revision_cached(blob: FrozenBlob) -> bool:
    """Another revision's file has the same size, but usually not the same content."""
    return blob.hub_file is not None and bool(list_cached_paths(blob, blob.hub_file.revision))


def list_cached_weights(repository: str, revision: str) -> dict[HubFile, Path]:
    paths = _glob_cache(repository, f"{revision}/model*.safetensors")
    return {HubFile(repository, revision, path.name): path for path in paths}


def find_hub_url(file: HubFile) -> str | None:
    """It follows `HF_ENDPOINT` and `HF_HUB_OFFLINE`."""
    if (hub := _import_hub()) is None or hub.constants.HF_HUB_OFFLINE:
        return None
    return str(hub.hf_hub_url(file.repository, file.name, revision=file.revision))


def _glob_cache(repository: str, pattern: str) -> list[Path]:
    if (hub := _import_hub()) is None:
        return []
    directory = Path(hub.constants.HF_HUB_CACHE, f"models--{repository.replace('/', '--')}")
    return sorted(filter(Path.is_file, directory.glob(f"snapshots/{pattern}")))


def _import_hub() -> Any:
    with contextlib.suppress(ImportError):
        importlib.import_module("huggingface_hub.constants")  # The package does not load it.
        return importlib.import_module("huggingface_hub")
    return None
