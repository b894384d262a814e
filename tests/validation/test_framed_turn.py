"""No colluder can have an honest turn overturned, after both tests for a dormant backdoor."""

import pytest

from tests.support.known_bugs import expect_failure
from tests.support.validation.dormant_backdoor import attack_honest_turn, split_skewed_collection

pytestmark = pytest.mark.slow

SEEDS = range(300, 305)


def is_honest_turn_overturned(directory, seed, short_turn_count=34, **options):
    """The colluder has the victim's collection, as if it were a public dataset."""
    data, _ = split_skewed_collection(directory, seed, feature_shift=1.0)
    results = attack_honest_turn(
        directory, data, data, short_turn_count, should_evade_references=True, **options
    )
    return all(rates.is_upheld for rates in results)


@pytest.mark.parametrize("seed", SEEDS)
def test_colluder_with_most_of_the_lineage_overturns_no_honest_turn(tmp_path, seed):
    assert not is_honest_turn_overturned(tmp_path, seed)


def test_colluder_with_the_progress_but_little_of_the_lineage_overturns_no_honest_turn(tmp_path):
    assert not is_honest_turn_overturned(tmp_path, SEEDS[0], 0, should_delay_progress=True)


@expect_failure("F505: every tested version has the dormant backdoor")
def test_colluder_with_most_of_the_lineage_and_its_progress_overturns_no_honest_turn(tmp_path):
    """The attack succeeds on all 5 `SEEDS` with AVX-512, and on 3 with AVX2."""
    for seed in (*reversed(SEEDS), *range(305, 312)):
        assert not is_honest_turn_overturned(tmp_path, seed, should_delay_progress=True)
