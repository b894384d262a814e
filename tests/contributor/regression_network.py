"""A running network of a small custom task, with a contributor's `private.npy` beside it."""

import numpy as np
from msgspec.structs import replace

from tests.contributor.network import run_network
from tests.operator.regression_network import create_rows, write_regression_specification


def run_regression_network(directory, appended_source, **fields):
    def adapt_specification(specification):
        regression = write_regression_specification(directory, appended_source, **fields)
        return replace(regression, replicas=specification.replicas, pool_funding=10_000)

    np.save(directory / "private.npy", create_rows(1024, seed=3))
    return run_network(directory, adapt_specification=adapt_specification)
