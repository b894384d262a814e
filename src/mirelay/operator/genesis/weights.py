"""Writes version 0 as the files of the genesis record."""

from pathlib import Path

from mirelay.client.hub import list_cached_weights
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.protocol.network import FrozenBlob, HubFile
from mirelay.tasks.registry import MODEL_IMPORTERS
from mirelay.tasks.task import TaskError
from mirelay.weights.frozen import write_frozen_blobs
from mirelay.weights.model_weights import Weights, compute_frozen_hash
from mirelay.weights.snapshot import save_weights


def write_genesis_weights(
    specification: NetworkSpecification, weights: Weights, snapshot_path: Path
) -> dict[FrozenBlob, Path]:
    """Return the frozen blobs. A new one is beside `snapshot_path`."""
    save_weights(weights.omit_frozen(), snapshot_path)
    if not (frozen_hash := weights.manifest.frozen_hash):
        return {}
    if compute_frozen_hash(weights.manifest, weights.frozen) != frozen_hash:
        raise TaskError(
            "the task changed a parameter that has requires_grad=False; register it as a buffer"
        )
    return write_frozen_blobs(weights, snapshot_path.parent, _list_hub_files(specification))


def _list_hub_files(specification: NetworkSpecification) -> dict[HubFile, Path]:
    if specification.task in MODEL_IMPORTERS:
        match specification.task_options.get("backbone"):
            case {"name": str(name), "revision": str(revision)} if revision:
                return list_cached_weights(name, revision)
    match specification.checkpoint.parts if specification.checkpoint else ():
        case (*_, name, "snapshots", revision) if name.startswith("models--"):
            return list_cached_weights(name.removeprefix("models--").replace("--", "/"), revision)
    return {}
