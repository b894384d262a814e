"""F1801: scores read as many secret examples as the outlook for pay requires."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.records import Audit, Version
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation import scoring
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validation.secret_gradient import compute_secret_gradient
from mirelay.validator.gradients import GradientCache
from mirelay.validator.sample_size import fetch_min_example_count
from tests.support.known_bugs import expect_failure
from tests.validation.offline_chain import ClusterDataset, get_chain
from tests.validator.random_chain import RandomChain


class AuditedChain:
    """Serves as the client, the reader and the worker. Its turns have `example_counts`."""

    def __init__(self, example_counts, outlook=None, rules_version=5):
        self.example_counts, self.outlook = example_counts, outlook
        self.rules_version, self.model = rules_version, get_chain("classifier")
        self.runner, self.secret_data = self.model.runner, ClusterDataset(2, 16_384)
        self.secret_data_hash = "hash"

    async def get_status(self, allows_overtaking):
        return SimpleNamespace(pay=self.outlook)

    async def get_versions(self, start, count):
        return [Version(item, item - 1, "", item or None) for item in range(start, start + count)]

    async def get_turn(self, turn_id):
        count = self.example_counts[turn_id - 1]
        return SimpleNamespace(
            rules_version=self.rules_version, audit=count and Audit(0, 0, 0, count)
        )

    async def list_lineage(self, version, count):
        return (await self.get_versions(0, version + 1))[-count:]

    async def get_average(self, version):
        return SimpleNamespace(weights=self.model.head)

    async def run_function(self, function, *arguments, **keywords):
        return function(*arguments, **keywords)

    def create_generator(self, *labels):
        return np.random.default_rng(0)

    def create_cache(self):
        return GradientCache(self, partial(fetch_min_example_count, self))


async def test_gradient_grows_to_the_required_count_and_stays_on_a_new_validator():
    chain = AuditedChain([4096] * 40)
    cache = chain.create_cache()
    assert (await cache.get_audit_gradient(chain, 40)).example_count == 4096
    chain.outlook = PayOutlook(True, 4096, 12_288)
    assert (await cache.get_audit_gradient(chain, 40)).example_count == 12_288
    chain.outlook = None
    chain.example_counts += [12_288, None, None]
    assert (await chain.create_cache().get_audit_gradient(chain, 43)).example_count == 12_288


async def audit_long_turn(tmp_path, chain, versions, is_outdated=False, turn_rules_version=5):
    """The turn has 1,024 examples."""
    tmp_path.mkdir(exist_ok=True)
    ledger = RandomChain(tmp_path)
    ledger.metric = chain.model.metric
    auditor = await ledger.start_auditor()
    turn, _ = ledger.append_delta(ledger.draw_delta())
    gradient = await chain.create_cache().get_audit_gradient(chain, 4)
    return await auditor.audit_turn(
        replace(turn, rules_version=turn_rules_version),
        chain,
        versions,
        replace(chain.model.limits, step_count=16),
        chain.model.metric,
        gradient._replace(calibrated=0 * gradient.calibrated) if is_outdated else gradient,
        RecipeSettings(optimizer="adamw", learning_rate=0.01, batch_size=64),
    )


@pytest.fixture
def own_counts(monkeypatch):
    """The example counts of the gradients that audits compute."""
    counts = []

    def compute_gradient(*arguments, example_count):
        counts.append(example_count)
        return compute_secret_gradient(*arguments, example_count=example_count)

    monkeypatch.setattr(scoring, "compute_secret_gradient", compute_gradient)
    return counts


@pytest.mark.parametrize(
    ("outlook", "rules_version", "expected_count"),
    [
        (None, 5, 1024),
        (PayOutlook(True, 256, 2048), 4, 2048),
        (PayOutlook(True, 256, 8192), 5, 8192),
    ],
)
async def test_score_of_a_long_turn_reports_the_examples_that_it_used(
    tmp_path, own_counts, outlook, rules_version, expected_count
):
    chain = AuditedChain([256 if rules_version == 5 else 4096] * 4, outlook, rules_version)
    report = await audit_long_turn(tmp_path, chain, (chain.model.head, chain.model.head))
    assert report.example_count == own_counts[-1] == expected_count


async def test_long_turn_that_its_own_gradient_measures_ignores_an_outdated_large_one(
    tmp_path, own_counts
):
    """F1962: it scored 0. F2010: its smaller count then discarded the scale of pay."""
    chain = AuditedChain([256] * 4, PayOutlook(True, 256, 8192))
    parent = chain.runner.create_initial_weights(0)
    versions = parent, interpolate_weights(parent, chain.model.head, 0.25)
    report = await audit_long_turn(tmp_path, chain, versions, is_outdated=True)
    assert (report.score_micros > 0, report.example_count, own_counts) == (True, 8192, [1024])


async def test_weak_long_turn_is_not_scored_on_an_outdated_gradient(tmp_path):
    chain = AuditedChain([256] * 4, PayOutlook(True, 256, 8192))
    versions = chain.model.head, chain.model.train_child()
    current = await audit_long_turn(tmp_path / "current", chain, versions)
    outdated = await audit_long_turn(tmp_path / "outdated", chain, versions, is_outdated=True)
    assert outdated.score_micros == current.score_micros > 0
    assert outdated.example_count == current.example_count == 8192


async def test_size_is_reported_under_rules_5_and_lowers_the_score_under_rules_4(tmp_path):
    chain = AuditedChain([1024] * 4)
    parent = chain.runner.create_initial_weights(0)
    versions = parent, interpolate_weights(parent, chain.model.head, 0.01)
    old, new = [
        await audit_long_turn(tmp_path / str(item), chain, versions, turn_rules_version=item)
        for item in (4, 5)
    ]
    assert old.size_percent is UNSET and new.size_percent < 50
    assert old.score_micros < new.score_micros


@expect_failure("F1946: under rules 4, an exact count looks like one that 0.4.0 overstated")
async def test_larger_sample_stays_under_rules_4():
    chain = AuditedChain([1024, 1024, 1024, 20_480], rules_version=4)
    assert await fetch_min_example_count(chain, 4) == 20_480
