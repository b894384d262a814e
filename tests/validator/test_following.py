"""The tests for copies depend on the ledger alone. The versions are a random walk."""

from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.protocol import commands
from mirelay.validation.copies import CopyDetector
from mirelay.validation.output_cache import HashedWeights
from mirelay.validator import history
from mirelay.validator.findings import convert_finding
from mirelay.validator.following import ChainFollower
from tests.ledger.driver import OPERATOR, VALIDATORS, WINDOW_MS, LedgerDriver

PARAMETER_COUNT = 8192
CALIBRATION = SimpleNamespace(max_cosine=0.5, typical_norm=PARAMETER_COUNT**0.5)


class RandomChain:
    """Serves as the follower's client and readers."""

    def __init__(self):
        self.driver, self._generator = LedgerDriver.create_funded(), np.random.default_rng(0)
        self.state = self.driver.state
        self.author, self.other = (self.driver.add_account(100_000) for _ in range(2))
        self._parameters = {self.state.head.weights_hash: np.zeros(PARAMETER_COUNT, np.float32)}
        self.read_versions = []

    async def get_versions(self, start, count):
        return self.state.versions[start : start + count]

    async def get_turn(self, turn_id):
        return self.state.turns[turn_id]

    async def get_weights(self, version, weights_hash):
        self.read_versions.append(version)
        parameters = self._parameters[self.state.versions[version].weights_hash]
        return HashedWeights(weights_hash, SimpleNamespace(parameters=parameters))

    async def start_follower(self):
        detector = CopyDetector(PARAMETER_COUNT, np.random.default_rng(0))
        follower = ChainFollower(history.HistoryReader(self), self, self, detector)
        await follower.advance_to(self.state.head.version)
        return follower

    def draw_delta(self):
        return self._generator.standard_normal(PARAMETER_COUNT, np.float32)

    def submit_delta(self, key, delta):
        self.driver.submit_turn(key, turn_id := self.driver.start_turn(key))
        turn = self.state.turns[turn_id]
        self._parameters[turn.submission.weights_hash] = self._parameters[turn.parent_hash] + delta
        return turn

    def accept_turn(self, turn):
        self.driver.report_gate(turn.turn_id)
        self.driver.report_audit(turn.turn_id, 0)
        self.driver.advance_time(WINDOW_MS)

    def append_versions(self, count, has_new_accounts=False):
        deltas = [self.draw_delta() for _ in range(count)]
        for delta in deltas:
            key = self.driver.add_account() if has_new_accounts else self.author
            self.accept_turn(self.submit_delta(key, delta))
        return deltas

    def revert_version(self, version):
        self.driver.send(OPERATOR, commands.RevertVersion(version, ""))

    async def judge_delta(self, follower, key, delta):
        turn = self.submit_delta(key, delta)
        hashes = turn.parent_hash, turn.submission.weights_hash
        parent, child = (SimpleNamespace(parameters=self._parameters[item]) for item in hashes)
        finding = (await follower.create_detector(turn)).find_copy(CALIBRATION, parent, child)
        if finding := finding or await follower.find_undone_copy(turn, CALIBRATION, child):
            subject_hash = self.driver.hash_turn(turn.turn_id)
            report = commands.ReportGate(turn.turn_id, subject_hash, convert_finding(None, finding))
            self.driver.send(VALIDATORS[0], report)
            return "refused"
        self.accept_turn(turn)
        is_repeated = await follower.repeats_undone_turns(turn, CALIBRATION, self.state.head, self)
        is_repeated |= await follower.repeats_ancestors(turn, CALIBRATION, self.state.head)
        return "unpaid" if is_repeated else "paid"


@pytest.fixture
def chain(monkeypatch):
    monkeypatch.setattr(
        "mirelay.validation.copies.compute_delta_norm",  # These weights have no manifest.
        lambda parent, child: np.linalg.norm(child.parameters - parent.parameters),
    )
    return RandomChain()


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_no_combination_of_undone_deltas_is_paid(chain, is_restarted):
    deltas = chain.append_versions(40)[8:]
    follower = await chain.start_follower()
    chain.revert_version(9)
    follower = await chain.start_follower() if is_restarted else follower
    for key, delta, expected in [
        (chain.other, 0.1 * deltas[0], "refused"),
        (chain.other, sum(deltas), "refused"),
        (chain.other, deltas[1] + 4 * chain.draw_delta(), "unpaid"),
        (chain.other, sum(deltas[7:]) / 5 + chain.draw_delta(), "unpaid"),
        (chain.author, deltas[0], "unpaid"),
        (chain.author, sum(deltas[2:7]), "unpaid"),
        (chain.author, chain.draw_delta(), "paid"),
        (chain.other, chain.draw_delta(), "paid"),
    ]:
        assert await chain.judge_delta(follower, key, delta) == expected


async def test_deltas_that_were_undone_twice_are_not_paid(chain):
    deltas, follower = chain.append_versions(4), await chain.start_follower()
    for version in (1, 6):
        chain.revert_version(version)
        results = {await chain.judge_delta(follower, chain.author, delta) for delta in deltas}
        assert results == {"unpaid"}
    chain.revert_version(11)
    delta = sum(deltas) + chain.draw_delta()
    assert await chain.judge_delta(follower, chain.other, delta) != "paid"


async def test_sibling_of_an_undone_first_version_is_paid(chain):
    follower, gradient = await chain.start_follower(), chain.draw_delta()
    for _ in range(4):
        delta = 1.2 * gradient + chain.draw_delta()
        assert await chain.judge_delta(follower, chain.driver.add_account(), delta) == "paid"
        chain.revert_version(chain.state.head.version)


async def test_deep_revert_keeps_surviving_and_undone_versions(chain):
    deltas, follower = chain.append_versions(400), await chain.start_follower()
    chain.revert_version(21)
    await follower.advance_to(chain.state.head.version)
    for index in (0, 19, 20, 399):
        assert await chain.judge_delta(follower, chain.other, deltas[index]) == "refused"
    assert await chain.judge_delta(follower, chain.other, chain.draw_delta()) == "paid"


async def test_nearest_undone_versions_of_every_revert_are_kept(chain, monkeypatch):
    monkeypatch.setattr(history, "MAX_UNDONE_COUNT", 4)
    for version in (1, 12):
        chain.append_versions(10)
        chain.revert_version(version)
    ancestry = await history.HistoryReader(chain).fetch_ancestry(22)
    assert [record.version for record in ancestry.list_versions()] == [0, 1, 2, 12, 13]


async def test_refusals_raise_the_limit_of_a_validator_that_starts_after_them(chain):
    *_, newest = chain.append_versions(16)
    results = [
        await chain.judge_delta(
            await chain.start_follower(), chain.other, 0.3 * newest + chain.draw_delta()
        )
        for _ in range(4)
    ]
    assert results == ["refused", "refused", "refused", "unpaid"]


@pytest.mark.parametrize(
    "has_new_accounts",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="F291: one of two accounts moves the limit",
            ),
        ),
    ],
)
async def test_refusals_of_one_account_do_not_get_reused_examples_paid(chain, has_new_accounts):
    deltas, follower = chain.append_versions(34, has_new_accounts), await chain.start_follower()
    for _ in range(3):
        await chain.judge_delta(follower, chain.other, deltas[-1])
    reused = [0.4 * delta + chain.draw_delta() for delta in deltas[:24]]
    assert "paid" not in {await chain.judge_delta(follower, chain.other, item) for item in reused}


@pytest.mark.parametrize("refusal_count", [3, 5])
async def test_refusals_of_one_account_do_not_admit_reused_examples(chain, refusal_count):
    deltas, follower = (
        chain.append_versions(34, has_new_accounts=True),
        await chain.start_follower(),
    )
    for _ in range(refusal_count):
        await chain.judge_delta(follower, chain.other, deltas[-1])
    for delta in deltas[:10]:
        reused = 0.4 * delta + chain.draw_delta()
        assert await chain.judge_delta(follower, chain.other, reused) == "refused"


async def test_reuse_below_the_limit_on_absolute_cosines_is_refused_inconclusively(chain):
    """Each honest turn partly reverts its parent, which raises that limit to about 0.5."""
    follower, deltas = await chain.start_follower(), [chain.draw_delta()]
    for _ in range(34):
        deltas.append(chain.draw_delta() - 0.2 * deltas[-1])
        assert await chain.judge_delta(follower, chain.author, deltas[-1]) == "paid"
    for delta in deltas[4:16]:
        reused = 0.4 * delta + chain.draw_delta()
        assert await chain.judge_delta(follower, chain.other, reused) == "refused"
        assert chain.state.turns[len(chain.state.turns)].is_inconclusive


async def test_new_examples_of_the_same_narrow_collection_are_paid(chain):
    follower, delta, skew = await chain.start_follower(), chain.draw_delta(), chain.draw_delta()
    for _ in range(5):
        for _ in range(8):
            delta = chain.draw_delta() - 0.15 * delta
            assert await chain.judge_delta(follower, chain.author, delta) == "paid"
        assert (
            await chain.judge_delta(follower, chain.other, 0.5 * skew + chain.draw_delta())
            == "paid"
        )


async def test_four_accounts_with_most_turns_do_not_get_reused_examples_paid(chain):
    deltas = chain.append_versions(64, has_new_accounts=True)
    follower, keys = (
        await chain.start_follower(),
        [chain.driver.add_account(10_000) for _ in "abcd"],
    )
    for key in keys[:3]:
        await chain.judge_delta(follower, key, deltas[-1])
    for key, delta in zip(keys * 16, deltas, strict=True):
        assert await chain.judge_delta(follower, key, 0.4 * delta + chain.draw_delta()) != "paid"
    assert await chain.judge_delta(follower, chain.author, chain.draw_delta()) == "paid"


async def test_account_with_most_turns_does_not_lower_the_limit(chain):
    follower, gradient = await chain.start_follower(), chain.draw_delta()

    async def run_honest_turn():
        delta = 0.4 * gradient + chain.draw_delta()
        return await chain.judge_delta(follower, chain.driver.add_account(), delta)

    assert {await run_honest_turn() for _ in range(24)} == {"paid"}
    chain.append_versions(40)
    assert await run_honest_turn() == "paid"


async def test_many_accounts_with_few_turns_do_not_lower_the_limit(chain):
    follower, gradient = await chain.start_follower(), chain.draw_delta()
    for _ in range(20):
        for _ in range(3):
            delta = 0.4 * gradient + chain.draw_delta()
            assert await chain.judge_delta(follower, chain.author, delta) == "paid"
        chain.append_versions(1, has_new_accounts=True)


async def test_limit_does_not_use_the_cosines_of_another_recipe(chain):
    chain.append_versions(40)
    follower, gradient = await chain.start_follower(), chain.draw_delta()
    chain.driver.change_recipe()
    deltas = [0.6 * gradient + chain.draw_delta() for _ in range(8)]
    assert {await chain.judge_delta(follower, chain.other, item) for item in deltas} == {"paid"}
    assert await chain.judge_delta(follower, chain.other, deltas[0]) == "refused"


async def test_follower_reads_each_version_once(chain):
    follower = await chain.start_follower()
    for _ in range(40):
        chain.append_versions(10)
        await follower.advance_to(chain.state.head.version)
    chain.revert_version(390)
    await follower.advance_to(401)
    assert chain.read_versions == [*range(401)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F262: validators forget a delta after 288 versions"
)
async def test_old_undone_delta_is_not_paid(chain):
    (delta,) = chain.append_versions(1)
    chain.revert_version(1)
    chain.append_versions(300)
    assert await chain.judge_delta(await chain.start_follower(), chain.other, delta) != "paid"
