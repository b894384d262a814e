"""F71: pay must continue while most turns are much shorter than the reference turn."""

import pytest

from tests.validation.growing_chain import GrowingChain


@pytest.mark.slow
def test_most_short_turns_are_paid():
    """A member with a small collection waits for its slot, and each rebase shrinks its delta."""
    chain, results = GrowingChain(0), []
    for _ in range(48):
        delta = chain.train_honest_child(size=384).parameters - chain.versions[-1].parameters
        results.append(chain.submit_delta(0.25 * delta))
    assert sum(result.credits > 0 for result in results[16:]) >= 0.6 * 32
