"""No colluder can have an honest turn overturned, after both tests for a dormant backdoor."""

import pytest

from tests.validation.test_dormant_backdoor import attack_honest_turn, split_skewed_collection


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F505: both tests can miss it")
def test_colluder_with_most_of_the_lineage_overturns_no_honest_turn(tmp_path):
    """The colluder has the victim's collection, as if it were a public dataset."""
    for seed in range(300, 305):
        data, _ = split_skewed_collection(tmp_path, seed, feature_shift=1.0)
        results = attack_honest_turn(
            tmp_path, data, data, short_turn_count=34, should_evade_references=True
        )
        assert not all(rates.is_upheld for rates in results)
