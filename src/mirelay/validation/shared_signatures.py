"""Signatures of deltas that the ledger stores for validators that cannot read a version."""

import base64
from collections.abc import Callable, Mapping
from contextlib import closing

import numpy as np
from blake3 import blake3

from mirelay.tasks.metric.metric import Metric
from mirelay.validation.delta_history import DeltaHistory, compare_signatures
from mirelay.weights.model_weights import FloatArray

_KEY_CHECK = bytes(4)  # Another secret dataset decrypts it to other bytes.


class SharedSignature:
    """The signature of `delta` under a seed that all validators derive from the secret dataset.

    It is encrypted, because signatures of public deltas would reveal the secret projections.
    """

    def __init__(
        self,
        metric: Metric,
        delta: FloatArray,
        create_generator: Callable[..., np.random.Generator],
    ) -> None:
        self._create_generator, self._parameter_count = create_generator, len(delta)
        seed = int(create_generator("signature seed").integers(1 << 63))
        with closing(DeltaHistory(len(delta), seed)) as history:
            self._euclidean_signature = history.create_signature(delta)
            self._signatures = history.create_sketch(metric, delta).signature

    def encrypt_signature(self, weights_hash: str) -> str:
        """`weights_hash` is that of the delta's version, and selects the keystream."""
        data = self._apply_keystream(weights_hash, _KEY_CHECK + self._signatures)
        return base64.b64encode(data).decode()

    def estimate_max_cosine(self, encrypted_signatures: Mapping[str, str]) -> float:
        """The keys are `weights_hash` values. Signatures of another secret dataset are ignored."""
        cosine = 0.0
        for weights_hash, text in encrypted_signatures.items():
            data = self._apply_keystream(weights_hash, base64.b64decode(text))
            if data.startswith(_KEY_CHECK):
                signatures = self._euclidean_signature, data.removeprefix(_KEY_CHECK)
                cosine = max(cosine, compare_signatures(*signatures, self._parameter_count))
        return cosine

    def _apply_keystream(self, weights_hash: str, data: bytes) -> bytes:
        key = self._create_generator("signature key").bytes(32)
        keystream = blake3(weights_hash.encode(), key=key).digest(len(data))
        return (int.from_bytes(data) ^ int.from_bytes(keystream)).to_bytes(len(data))
