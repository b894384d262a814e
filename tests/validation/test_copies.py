"""The limit on cosines follows the recent submissions."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.validation.calibration import MAX_COSINE_LIMIT, adapt_calibration
from mirelay.validation.copies import CopyDetector
from mirelay.validation.findings import ReasonCode
from mirelay.validation.gate import check_submission
from tests.validation.offline_chain import hash_weights


class RandomWalk:
    """Sixteen versions with independent deltas of a typical norm."""

    def __init__(self, chain):
        self.chain, self._generator = chain, np.random.default_rng(0)
        self.deltas = [self._draw_delta() for _ in range(16)]
        self.detector = CopyDetector(len(self.deltas[0]), self._generator)
        for index, offset in enumerate(itertools.accumulate(self.deltas)):
            self.head = chain.add_delta(offset)
            self.detector.record_version(str(index), self.head)

    def _draw_delta(self):
        delta = self._generator.normal(size=len(self.chain.head.parameters))
        return delta * self.chain.calibration.typical_norm / np.linalg.norm(delta)

    def create_child(self, cosine, norm_share=1, source_index=4):
        delta = cosine * self.deltas[source_index] + np.sqrt(1 - cosine**2) * self._draw_delta()
        return self.chain.add_delta(sum(self.deltas) + norm_share * delta)


@pytest.mark.parametrize(
    ("cosine", "norm_share", "is_copy_expected"),
    [(0.03, 1, False), (0.15, 1, True), (-0.15, 1, True), (0.15, 0.1, False), (0.9, 0.01, True)],
)
def test_weak_correlation_is_a_copy_unless_the_delta_is_small(
    chain, cosine, norm_share, is_copy_expected
):
    walk = RandomWalk(chain)
    child = walk.create_child(cosine, norm_share)
    assert bool(walk.detector.find_copy(chain.calibration, walk.head, child)) is is_copy_expected


def test_limit_rises_only_if_most_submissions_exceed_it(chain):
    walk, cache = RandomWalk(chain), chain.create_cache()
    cache.copy_detector, parent = walk.detector, hash_weights(walk.head)._replace(weights_hash="15")

    def is_refused_as_copy(cosine):
        child = hash_weights(walk.create_child(cosine))
        finding = check_submission(cache, chain.calibration, parent, child)
        return finding is not None and finding.reason_code is ReasonCode.COPIED_DELTA

    assert [is_refused_as_copy(0.3) for _ in range(16)] == [True] * 14 + [False] * 2
    assert all(is_refused_as_copy(0.99) for _ in range(32))


def test_similarity_to_the_newest_delta_refuses_at_most_three_turns_in_a_row(chain):
    walk, refusals = RandomWalk(chain), []
    for cosine in (0.3, 0.3, 0.3, 0.3, 0.99):
        child = walk.create_child(cosine, source_index=-1)
        if finding := walk.detector.find_copy(chain.calibration, walk.head, child):
            walk.detector.record_refusal(finding.value, finding.has_recent_source)
        refusals.append(bool(finding))
    assert refusals == [True, True, True, False, True]


def test_lower_learning_rate_raises_the_limit_but_not_above_a_copy(chain):
    recipe = replace(chain.recipe, learning_rate=0.00003)
    calibration = replace(chain.initial_calibration, learning_rate=0.003)
    calibration, walk = adapt_calibration(calibration, recipe, 0), RandomWalk(chain)
    detector = walk.detector.with_samples(walk.detector._samples)
    children = [walk.create_child(cosine) for cosine in (0.85, 0.96)]
    findings = [detector.find_copy(calibration, walk.head, child) for child in children]
    assert chain.calibration.max_cosine < 0.85
    assert list(map(bool, findings)) == [False, True]


@pytest.mark.parametrize(("cosine", "is_near_limit"), [(0.12, True), (0.3, False)])
def test_only_a_cosine_near_the_limit_is_inconclusive(chain, cosine, is_near_limit):
    walk = RandomWalk(chain)
    finding = walk.detector.find_copy(chain.calibration, walk.head, walk.create_child(cosine))
    assert finding.is_near_limit is is_near_limit


def test_replay_is_conclusive_under_the_highest_limit(chain):
    walk, calibration = RandomWalk(chain), replace(chain.calibration, max_cosine=MAX_COSINE_LIMIT)
    detector = walk.detector.with_samples(walk.detector._samples)
    assert not detector.find_copy(calibration, walk.head, walk.create_child(0.99)).is_near_limit
