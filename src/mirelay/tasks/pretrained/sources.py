"""Locates the operator's pretrained model. Importing this module does not import torch."""

from pathlib import Path
from typing import NamedTuple

from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.task import TaskError

_FILE_PATTERNS = ["*.json", "*.safetensors", "*.jinja", "merges.txt", "tokenizer.model"]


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
        # While the hub fails, that returns the cache, and checks it only against a cached listing.
        try:
            hub.get_cached_repo_tree(name, revision=Path(path).name)
        except hub.errors.CachedRepoTreeNotFoundError as error:
            raise TaskError(
                f"Cannot get the list of files of pretrained_model={reference!r} from the hub, so "
                f"its cache {path} may lack files, such as the chat template. Try again when the "
                "hub is reachable, or give a complete model directory as checkpoint."
            ) from error
    return ModelSource(Path(path), name, Path(path).name)
