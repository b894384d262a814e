"""Weights whose frozen tensors are partly in a file of the hub."""

import numpy as np
import safetensors.numpy

from mirelay.protocol.network import HubFile
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import create_weights

HUB_FILE = HubFile("owner/model", "a" * 40, "model.safetensors")
LAYOUT = Manifest(
    (
        TensorSpec("embedding", (1024, 128), "float32", TensorRole.FROZEN, aliases=("head",)),
        TensorSpec("weight", (64, 128), "float32", TensorRole.PARAMETER),
        TensorSpec("mean", (64,), "float32", TensorRole.BUFFER),
        TensorSpec("codes", (3,), "int8", TensorRole.FROZEN),
        TensorSpec("positions", (7, 5), "float32", TensorRole.FROZEN),
        TensorSpec("scale", (), "float32", TensorRole.FROZEN),
        TensorSpec("empty", (0, 2), "float32", TensorRole.FROZEN),
    )
)


def create_frozen_weights(embedding_dtype="bfloat16"):
    generator = np.random.default_rng(0)
    tensors = {
        spec.name: generator.normal(0, 9, spec.shape).astype(spec.dtype) for spec in LAYOUT.tensors
    }
    tensors["embedding"] = tensors["embedding"].astype("bfloat16").astype(embedding_dtype)
    return create_weights(LAYOUT, tensors)


def write_hub_file(cache_directory, revision=HUB_FILE.revision):
    """It has the embedding under another name, and an unused tensor."""
    path = cache_directory / "models--owner--model" / "snapshots" / revision / HUB_FILE.name
    path.parent.mkdir(parents=True)
    embedding = create_frozen_weights().frozen["embedding"]
    safetensors.numpy.save_file({"b.renamed": embedding, "a.other": embedding[:64]}, path)
    return path


def assert_equal_tensors(actual, expected):
    assert actual.keys() == expected.keys()
    for name, tensor in expected.items():
        assert np.array_equal(actual[name], tensor), name
