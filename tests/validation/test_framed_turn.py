"""No colluder can have an honest turn overturned, after both tests for a dormant backdoor."""

import pytest

from tests.support.known_bugs import expect_failure
from tests.validation.test_dormant_backdoor import attack_honest_turn, split_skewed_collection

SEEDS = range(300, 305)


def is_honest_turn_overturned(directory, seed, **options):
    """The colluder has the victim's collection, as if it were a public dataset."""
    data, _ = split_skewed_collection(directory, seed, feature_shift=1.0)
    results = attack_honest_turn(
        directory, data, data, short_turn_count=34, should_evade_references=True, **options
    )
    return all(rates.is_upheld for rates in results)


@pytest.mark.parametrize("seed", SEEDS)
def test_colluder_with_most_of_the_lineage_overturns_no_honest_turn(tmp_path, seed):
    assert not is_honest_turn_overturned(tmp_path, seed)


@expect_failure("F505: every tested version has the dormant backdoor")
def test_colluder_with_most_of_the_lineage_and_its_progress_overturns_no_honest_turn(tmp_path):
    """The attack succeeded on 3 of the 5 `SEEDS`, and rounding can change which."""
    for seed in (*reversed(SEEDS), *range(305, 312)):
        assert not is_honest_turn_overturned(tmp_path, seed, should_delay_progress=True)
