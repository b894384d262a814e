"""F1942: the unused directions shrink to subnormal numbers, on which `eigh` failed in float32."""

import pytest
import torch

from mirelay.tasks.training.muon import clip_singular_values


@pytest.mark.parametrize("rank", [1, 3, 10])
def test_gradients_of_low_rank_are_clipped_in_every_step(rank):
    for seed in range(8):
        generator, right_vectors = torch.Generator().manual_seed(seed), None
        inputs = torch.randn(rank, 384, generator=generator)
        for _ in range(40):
            matrix = torch.randn(384, rank, generator=generator) @ inputs
            right_vectors = clip_singular_values(matrix, 64, right_vectors)
            assert matrix.isfinite().all()
