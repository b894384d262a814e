"""F1801: scores read as many secret examples as the outlook for pay requires."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.records import Audit, Version
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validator.gradients import GradientCache
from mirelay.validator.sample_size import fetch_min_example_count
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

    async def average_versions(self, records):
        return self.model.head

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


@pytest.mark.parametrize(
    ("outlook", "rules_version", "expected_count"),
    [(None, 5, 256), (PayOutlook(True, 256, 512), 4, 512), (PayOutlook(True, 256, 8192), 5, 8192)],
)
async def test_score_of_a_long_turn_reports_the_examples_that_it_used(
    tmp_path, outlook, rules_version, expected_count
):
    chain = AuditedChain([256 if rules_version == 5 else 4096] * 4, outlook, rules_version)
    model, ledger = chain.model, RandomChain(tmp_path)
    ledger.metric = model.metric
    auditor = await ledger.start_auditor()
    turn, _ = ledger.append_delta(ledger.draw_delta())
    report = await auditor.audit_turn(
        turn,
        chain,
        (model.head, model.train_child()),
        SimpleNamespace(slope_deviation=0, step_count=16),
        model.metric,
        await chain.create_cache().get_audit_gradient(chain, 4),
        RecipeSettings(optimizer="adamw", learning_rate=0.01, batch_size=64),
    )
    assert report.example_count == expected_count


async def test_long_turn_that_its_own_gradient_measures_ignores_an_outdated_large_one(tmp_path):
    """F1962: it scored 0, and the sample never became small again."""
    chain = AuditedChain([256] * 4, PayOutlook(True, 256, 8192))
    model, ledger = chain.model, RandomChain(tmp_path)
    ledger.metric = model.metric
    auditor = await ledger.start_auditor()
    turn, _ = ledger.append_delta(ledger.draw_delta())
    parent = model.runner.create_initial_weights(0)
    gradient = await chain.create_cache().get_audit_gradient(chain, 4)
    report = await auditor.audit_turn(
        turn,
        chain,
        (parent, interpolate_weights(parent, model.head, 0.25)),
        SimpleNamespace(slope_deviation=0, step_count=16),
        model.metric,
        gradient._replace(calibrated=0 * gradient.calibrated),
        RecipeSettings(optimizer="adamw", learning_rate=0.01, batch_size=64),
    )
    assert (report.score_micros > 0, report.example_count) == (True, 256)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1962: a weak turn uses the shared gradient"
)
async def test_weak_long_turn_is_not_scored_on_an_outdated_gradient(tmp_path):
    chain = AuditedChain([256] * 4, PayOutlook(True, 256, 8192))
    model, ledger = chain.model, RandomChain(tmp_path)
    ledger.metric = model.metric
    auditor = await ledger.start_auditor()
    turn, _ = ledger.append_delta(ledger.draw_delta())
    limits, versions = (
        SimpleNamespace(slope_deviation=0, step_count=16),
        (model.head, model.train_child()),
    )
    recipe = RecipeSettings(optimizer="adamw", learning_rate=0.01, batch_size=64)
    gradient = await chain.create_cache().get_audit_gradient(chain, 4)
    current, outdated = [
        await auditor.audit_turn(turn, chain, versions, limits, model.metric, item, recipe)
        for item in (gradient, gradient._replace(calibrated=0 * gradient.calibrated))
    ]
    if not current.score_micros:
        pytest.fail("The turn scores 0 on a current gradient too.")
    assert outdated.score_micros > 0
