"""Memory is reused, but only after its last reader has gone."""

import numpy as np
import pytest
import torch

from mirelay.weights.allocation import MIN_RECYCLED_BYTES, allocate_parameters

COUNT = MIN_RECYCLED_BYTES // 4


@pytest.mark.parametrize("wrap", [np.asarray, memoryview, torch.from_numpy, torch.from_dlpack])
def test_view_prevents_reuse_until_it_is_freed(wrap):
    view = wrap(allocate_parameters(COUNT)[:8].reshape(2, 4)[0])
    view[0] = 7.0
    others = [allocate_parameters(COUNT) for _ in range(3)]
    for other in others:
        other[0] = 0
    assert view[0] == 7
    del view
    assert allocate_parameters(COUNT)[0] == 7


def test_buffer_of_another_size_is_not_reused():
    allocate_parameters(COUNT)
    assert len(allocate_parameters(COUNT + 1)) == COUNT + 1
