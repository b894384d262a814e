import msgspec
import numpy as np
import pytest
from blake3 import blake3

from mirelay.weights import parallel
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights, average_weights
from tests.weights.models import MANIFEST, create_manifest, create_weights


def test_hashes_follow_the_documented_layout():
    manifest_json = (
        b'{"tensors":[{"name":"n","shape":[],"dtype":"int16","role":"buffer","aliases":[],'
        b'"is_non_negative":false},{"name":"w","shape":[1,2],"dtype":"float32","role":"parameter",'
        b'"aliases":["v"],"is_non_negative":false}],"format_version":1}'
    )
    manifest = msgspec.json.decode(manifest_json, type=Manifest)
    tensors = {"n": np.array(258, np.int16), "w": np.array([[1, -2]], np.float32)}
    preimage = blake3(manifest_json).digest() + bytes.fromhex("0000803f 000000c0 0201")
    assert Weights.from_tensors(manifest, tensors).compute_hash() == blake3(preimage).hexdigest()


@pytest.mark.parametrize("name", [spec.name for spec in MANIFEST.tensors if spec.element_count])
def test_hash_covers_every_tensor(name):
    weights = create_weights(0)
    original_hash = weights.compute_hash()
    weights.get_tensors()[name][...] = 0
    assert weights.compute_hash() != original_hash


def test_hash_does_not_depend_on_threads(monkeypatch):
    weights = create_weights(0, create_manifest((500, 500)))
    serial_hash = weights.compute_hash()
    monkeypatch.setattr(parallel, "MIN_THREADED_ELEMENT_COUNT", 0)
    assert weights.compute_hash() == serial_hash


def test_copies_are_independent():
    weights = create_weights(0)
    original_hash = weights.compute_hash()
    tensors = weights.get_tensors()
    for copy in weights.copy(), Weights.from_tensors(MANIFEST, tensors | {"head": tensors["bias"]}):
        assert copy.compute_hash() == original_hash
        copy.parameters += 1
        copy.buffers["step_count"][...] += 1
        assert weights.compute_hash() == original_hash


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"bias": np.zeros(1, np.float32)}, r"'bias' has shape \(1,\)"),
        ({"bias": np.zeros(5)}, "dtype float64"),
        ({"extra": np.zeros(1)}, r"unexpected \['extra'\]"),
    ],
)
def test_tensors_must_match_the_manifest(tensors, message):
    with pytest.raises(ValueError, match=message):
        Weights.from_tensors(MANIFEST, create_weights(0).get_tensors() | tensors)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"dtype": "complex64"}, "expected one of"),
        ({"dtype": "float64"}, "expected float32"),
        ({"shape": (-1,)}, "invalid shape"),
        ({"aliases": ("w",)}, "duplicate"),
        ({"name": "__metadata__"}, "reserved"),
        ({"is_non_negative": True}, "for buffers"),
    ],
)
def test_invalid_manifest_is_refused(fields, message):
    valid = {"name": "w", "shape": (2,), "dtype": "float32", "role": TensorRole.PARAMETER}
    with pytest.raises(ValueError, match=message):
        Manifest((TensorSpec(**valid | fields),))


def test_average_accepts_one_object_that_is_updated_in_place():
    versions = [create_weights(seed) for seed in range(5)]

    def iterate_in_place():
        shared = versions[0].copy()
        for version in versions:
            for name, tensor in shared.get_tensors().items():
                tensor[...] = version.get_tensors()[name]
            yield shared

    mean = average_weights(iterate_in_place()).get_tensors()
    for name in "embedding", "variance":
        expected = np.mean([version.get_tensors()[name] for version in versions], axis=0)
        np.testing.assert_allclose(mean[name], expected, rtol=1e-5, atol=1e-6)
    assert mean["step_count"] == versions[-1].buffers["step_count"]


def test_average_requires_versions_of_one_model():
    with pytest.raises(ValueError, match="at least one"):
        average_weights([])
    with pytest.raises(ValueError, match="different manifest"):
        average_weights([create_weights(0), create_weights(0, create_manifest((3005,)))])
