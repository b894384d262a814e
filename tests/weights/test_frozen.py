"""Frozen tensors are hashed once, and stored apart from snapshots."""

import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3

from mirelay.weights.frozen import map_file, view_frozen_tensors, write_frozen_blobs
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import create_weights, narrow_tensor
from mirelay.weights.snapshot import SnapshotError, load_weights, save_weights
from tests.weights.frozen_models import (
    HUB_FILE,
    assert_equal_tensors,
    create_frozen_weights,
    write_hub_file,
)


def test_hashes_follow_the_documented_format():
    specs = (
        TensorSpec("f", (2,), "float32", TensorRole.FROZEN),
        TensorSpec("w", (1,), "float32", TensorRole.PARAMETER),
    )
    tensors = {"f": np.array([1, -2], "bfloat16"), "w": np.array([0.5], "float32")}
    frozen_hash = blake3(bytes.fromhex("0000803f 000000c0")).hexdigest()
    manifest_json = (
        '{"tensors":[{"name":"f","shape":[2],"dtype":"float32","role":"frozen","aliases":[],'
        '"is_non_negative":false},{"name":"w","shape":[1],"dtype":"float32","role":"parameter",'
        f'"aliases":[],"is_non_negative":false}}],"format_version":2,"frozen_hash":"{frozen_hash}"}}'
    )
    expected = blake3(blake3(manifest_json.encode()).digest() + bytes.fromhex("0000003f"))
    assert create_weights(Manifest(specs), tensors).compute_hash() == expected.hexdigest()


@pytest.mark.parametrize(
    ("last_value", "dtype"),
    [(2.0**100, "bfloat16"), (1 + 2**-10, "float16"), (1 + 2**-11, "float32")],
)
def test_tensor_is_narrowed_only_without_loss(last_value, dtype):
    (tensor := np.ones(100_000, np.float32))[-1] = last_value
    narrowed = narrow_tensor(tensor)
    assert narrowed.dtype == dtype
    assert np.array_equal(narrowed.astype(np.float32), tensor)


@pytest.mark.parametrize("dtype", ["bfloat16", "float32"])
def test_whole_file_and_snapshot_have_one_hash(tmp_path, dtype):
    weights, expected_hash = create_frozen_weights(dtype), create_frozen_weights().compute_hash()
    for saved in (weights, weights.omit_frozen()):
        save_weights(saved, path := tmp_path / "weights")
        loaded = load_weights(path)
        assert loaded.compute_hash() == expected_hash
        assert_equal_tensors(loaded.get_tensors(), saved.get_tensors())
    assert safetensors.numpy.load_file(path).keys() == {"weight", "mean"}


def test_whole_file_with_another_frozen_value_is_refused(tmp_path):
    (weights := create_frozen_weights()).frozen["positions"][3, 3] += 1
    save_weights(weights, path := tmp_path / "weights")
    with pytest.raises(SnapshotError, match="differ from its manifest's frozen_hash"):
        load_weights(path)


@pytest.mark.parametrize("defect", [None, "misaligned", "other value", "mostly unused"])
def test_hub_file_becomes_a_blob_only_if_it_is_usable(tmp_path, defect):
    weights, path = create_frozen_weights("float32"), write_hub_file(tmp_path)
    embedding = weights.frozen["embedding"].astype("bfloat16")
    if defect == "misaligned":
        stop = 8 + int.from_bytes((data := path.read_bytes())[:8], "little")
        path.write_bytes((stop - 7).to_bytes(8, "little") + data[8:stop] + b" " + data[stop:])
    elif defect == "other value":
        embedding[-1, -1] *= 2
        safetensors.numpy.save_file({"embedding": embedding}, path)
    elif defect:
        safetensors.numpy.save_file({"a": embedding, "b": np.ones(embedding.shape)}, path)
    blobs = write_frozen_blobs(weights, tmp_path, {HUB_FILE: path})
    assert [blob.hub_file for blob in blobs] == ([None] if defect else [HUB_FILE, None])
    mappings = {blob: map_file(blob_path) for blob, blob_path in blobs.items()}
    tensors = view_frozen_tensors(weights.manifest, mappings)
    assert_equal_tensors(tensors, weights.frozen)
    assert all(tensor.flags.aligned for tensor in tensors.values())
