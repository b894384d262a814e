"""Signatures of deltas that the ledger stores for validators that have not read a version."""

import base64
from collections.abc import Callable

import numpy as np
from blake3 import blake3

from mirelay.tasks.metric.metric import Metric
from mirelay.validation.delta_history import METRIC_POWERS, DeltaHistory, Sketch
from mirelay.validation.signature_table import SignatureTable
from mirelay.weights.model_weights import FloatArray

_KEY_CHECK = bytes(4)  # Another secret dataset decrypts it to other bytes.
_MAX_PREPARED_COUNT = 1024


class SharedSignatures:
    """Their seed and key follow from the secret dataset, so all validators have the same.

    They are encrypted, because signatures of public deltas would reveal the secret projections.
    """

    def __init__(
        self, parameter_count: int, create_generator: Callable[..., np.random.Generator]
    ) -> None:
        seed = int(create_generator("signature seed").integers(1 << 63))
        self._projections = DeltaHistory(parameter_count, seed)
        self._key = create_generator("signature key").bytes(32)
        self._table = SignatureTable(parameter_count, len(METRIC_POWERS))
        self._prepared: dict[int, tuple[int, list[bytes]]] = {}  # A ring buffer of versions.

    def create_sketch(
        self, history: DeltaHistory, metric: Metric, delta: FloatArray, version: int
    ) -> Sketch:
        """Return that of `history`. The audit of `version` then needs no products of its own."""
        signatures, sign = list[bytes](), self._projections.create_signature
        sketch = history.create_sketch(
            metric, delta, on_product=lambda item: signatures.append(sign(item))
        )
        self._prepared[version % _MAX_PREPARED_COUNT] = version, signatures
        return sketch

    def add_signature(self, version: int, weights_hash: str, text: str) -> bool:
        """Return False, and add nothing, if `text` is empty or of another secret dataset."""
        data = self._apply_keystream(weights_hash, base64.b64decode(text))
        if is_usable := data.startswith(_KEY_CHECK):
            self._table.add_signatures(version, data.removeprefix(_KEY_CHECK))
        return is_usable

    def sign_delta(
        self, metric: Metric, delta: FloatArray, parent_version: int, weights_hash: str
    ) -> tuple[str, float]:
        """Return its encrypted signature, and its largest cosine with an earlier added one.

        `weights_hash` is that of the delta's version, and selects the keystream.
        """
        version = parent_version + 1
        prepared_version, signatures = self._prepared.get(version % _MAX_PREPARED_COUNT, (0, []))
        if prepared_version != version:
            products = (
                metric.multiply_vector(delta, power).numpy() if power else delta
                for power in METRIC_POWERS
            )
            signatures = [*map(self._projections.create_signature, products)]
        data = self._apply_keystream(weights_hash, b"".join([_KEY_CHECK, *signatures]))
        cosine = self._table.estimate_max_cosine(signatures[0], parent_version)
        return base64.b64encode(data).decode(), cosine

    def _apply_keystream(self, weights_hash: str, data: bytes) -> bytes:
        keystream = blake3(weights_hash.encode(), key=self._key).digest(len(data))
        return (int.from_bytes(data) ^ int.from_bytes(keystream)).to_bytes(len(data))
