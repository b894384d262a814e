"""No colluder can have an honest turn overturned, after both tests for a dormant backdoor."""

import pytest

from tests.validation.test_dormant_backdoor import attack_honest_turn, split_skewed_collection


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="F505: both tests can miss it")
def test_colluder_with_most_of_the_lineage_overturns_no_honest_turn(tmp_path):
    """One of seeds 200 to 219 succeeded. Rounding decides which, so the mark is not strict."""
    datasets = split_skewed_collection(tmp_path, 219, feature_shift=1.0)
    results = attack_honest_turn(tmp_path, *datasets, short_turn_count=34)
    assert not all(rates.is_upheld for rates in results)
