"""A segment whose decoding costs far more than its bytes suggest."""

import numpy as np
import pytest

from mirelay.weights import chunk_codec
from tests.weights.models import create_manifest


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="F1778: only compressed bytes are limited"
)
def test_tiny_payload_cannot_have_a_sparse_code_for_every_weight():
    chunk = chunk_codec.list_chunks(create_manifest((1000, 1000)))[0]
    count = chunk.element_count
    codes = np.arange(count), np.full(count, 2, np.uint16), np.zeros(count, bool)
    payload = chunk_codec.encode_layered_chunk(
        chunk_codec.MIN_SCALE, np.ones(count, np.int16), *codes
    )
    assert len(payload) < count / 100
    values = np.ones(count, np.float32)
    with pytest.raises(chunk_codec.ChunkError):
        chunk_codec.apply_chunk(chunk, memoryview(payload), values, values)
