import numpy as np

from tests.validation.offline_chain import CLASS_COUNT, ClusterDataset


class NoisyDataset(ClusterDataset):
    """A fifth of the labels are random, so the loss soon reaches a plateau."""

    def __init__(self, seed, example_count):
        super().__init__(seed, example_count)
        generator = np.random.default_rng([seed, 2])
        is_random = generator.random(example_count) < 0.2
        self.labels[is_random] = generator.integers(CLASS_COUNT, size=is_random.sum())


def count_refusals(results):
    return sum(result.outcome != "accepted" for result in results)
