"""F1711: other accounts cannot return an undone delta to the lineage."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from mirelay.tasks.metric.factor import create_diagonal_factor
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.validation.public_limits import GateLimits
from mirelay.validator.copies import CopySources
from tests.support.validator import audits as shared_audits

chain = shared_audits.chain


async def is_refused(chain, delta, *, is_author=False, reference_cosine=0.0):
    """Ask a validator that has just started."""
    author_id = chain.state.turns[1].account_id
    turn = SimpleNamespace(
        parent_version=chain.state.head.version,
        account_id=author_id if is_author else "other",
    )
    sources = CopySources(chain, chain, chain, chain.create_recorder())
    min_limits = GateLimits.min_copy_cosines.fget(
        SimpleNamespace(sibling_cosines=[reference_cosine] * 2)
    )
    return await sources.is_undone_copy(turn, chain.metric, delta, min_limits)


@pytest.mark.slow
async def test_deep_revert_keeps_undone_versions(chain):
    deltas = chain.append_versions(400)
    chain.revert_version(21)
    for delta in deltas[20], deltas[399], 0.1 * sum(deltas[30:40]), deltas[50] + chain.draw_delta():
        assert await is_refused(chain, delta)
        assert not await is_refused(chain, delta, is_author=True)
    assert not await is_refused(chain, chain.draw_delta())


async def test_inverted_delta_is_refused_after_many_versions(chain):
    (delta,) = chain.append_versions(1)
    chain.append_delta(-delta)
    chain.append_versions(40)
    chain.inverted_versions[2] = 1
    assert await is_refused(chain, delta + chain.draw_delta())
    assert not await is_refused(chain, delta, is_author=True)


async def test_honest_deltas_that_resemble_each_other_raise_the_limit(chain):
    shared_delta = 1.2 * chain.draw_delta()
    deltas = [shared_delta + chain.draw_delta() for _ in range(8)]
    for delta in deltas:
        chain.append_delta(delta)
    chain.revert_version(3)
    assert not await is_refused(chain, shared_delta + chain.draw_delta())
    assert await is_refused(chain, deltas[4])


@pytest.mark.parametrize("gradient_scale", [1.5, 3, 6])
async def test_honest_sibling_of_an_undone_turn_is_accepted(chain, gradient_scale):
    """F1960: only the children of the restored parent share its gradient."""
    gradient = gradient_scale * chain.draw_delta()

    def train_delta():
        return gradient + chain.draw_delta()

    chain.append_versions(8)
    chain.append_delta(delta := train_delta())
    chain.revert_version(9)
    cosine = float(np.corrcoef(train_delta(), train_delta())[0, 1])
    assert not await is_refused(chain, train_delta(), reference_cosine=cosine)
    assert await is_refused(chain, delta + 0.2 * chain.draw_delta(), reference_cosine=cosine)
    assert await is_refused(chain, train_delta())


async def test_padding_in_flat_directions_hides_no_copy(chain):
    curvatures = np.ones(len(chain.draw_delta()), np.float32)
    curvatures[::16] = 1e-4
    columns = create_diagonal_factor(torch.from_numpy(curvatures))
    chain.metric = Metric(chain.runner.manifest, {"weight": TensorMetric(columns=columns)})
    *_, delta = chain.append_versions(8)
    chain.revert_version(8)
    padding = chain.draw_delta() / np.sqrt(curvatures)
    assert await is_refused(chain, delta + padding)
    assert not await is_refused(chain, chain.draw_delta() + padding)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1711: enough padding lowers every cosine"
)
async def test_copy_inside_three_times_as_much_noise_is_refused(chain):
    *_, delta = chain.append_versions(8)
    chain.revert_version(8)
    assert await is_refused(chain, delta + 3 * chain.draw_delta())
