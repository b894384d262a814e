"""F1710: no power of the public metric makes a public delta new."""

import numpy as np
import pytest
import torch

from mirelay.tasks.metric.factor import create_diagonal_factor
from mirelay.tasks.metric.metric import Metric, TensorMetric
from tests.support.validator import audits as shared_audits

chain = shared_audits.chain


@pytest.mark.parametrize("is_reverted", [False, True])
async def test_product_of_public_deltas_and_the_metric_is_not_paid(chain, is_reverted):
    curvatures = np.logspace(-1.5, 1.5, len(chain.draw_delta()), dtype=np.float32)
    curvatures[0] = 1
    columns = create_diagonal_factor(torch.from_numpy(curvatures))
    chain.metric = Metric(chain.runner.manifest, {"weight": TensorMetric(columns=columns)})
    deltas = [chain.draw_delta(0.2) for _ in range(50)]
    for delta in deltas:
        chain.append_delta(delta)
    if is_reverted:
        chain.revert_version(2)
    auditor = await chain.start_auditor()
    honest_score = await chain.score_delta(auditor, chain.draw_delta(0.2))
    for index, power in enumerate([-1.5, -1, -0.75, -0.5, -0.25, 0.25, 0.5, 1, 0, 0.75]):
        first, second, third, fourth = deltas[4 * index :][:4]
        padding = chain.draw_delta(0) * curvatures**-0.5
        padding -= padding.mean()
        for scored in (
            first * curvatures**power,
            (second + third + fourth) * curvatures**power + padding,
        ):
            scored[0] = 1
            score = await chain.score_delta(auditor, scored * curvatures**0.5)
            assert score < honest_score / 5, power
