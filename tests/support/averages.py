import numpy as np


def compute_expected_average(versions):
    """The closed form: the k-th of the versions after version 0 has a weight of k (k+1) (k+2)."""
    positions = np.arange(1, len(versions) + 1)
    return np.average(versions, axis=0, weights=positions * (positions + 1) * (positions + 2))
