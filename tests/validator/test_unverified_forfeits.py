"""Neither an error of the task nor damaged memory costs credits (F1705 to F1707, F1715)."""

import itertools

import numpy as np
import pytest

from mirelay.protocol.commands import OpenChallenge
from mirelay.protocol.records import Outcome
from mirelay.simulation.strategies import backdoor
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.trigger import Trigger
from mirelay.validation import gate
from mirelay.validation.evidence import measure_attack, select_evidence_indices
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validator import evidence, gates, terms
from mirelay.validator.worker import Worker
from tests.contributor.network import BALANCE, run_network
from tests.validation.image_context import get_image_context

pytestmark = pytest.mark.slow


async def run_challenge(network, text):
    """Challenge a new turn, and return it with the challenger's loss."""
    await network.contribute(await network.create_account())
    challenger = await network.create_account("challenger")
    await network.client.submit_request(challenger.load_key(), OpenChallenge(1, BALANCE, text))
    turn = await network.wait_for_turn(1, lambda turn: not turn.open_challenge_count)
    return turn, BALANCE - (await network.get_account(challenger)).balance


def raise_error(*_, **__):
    raise IndexError("secret text")


@pytest.mark.parametrize("code", [ReasonCode.HARM, ReasonCode.NON_FINITE_LOSS])
@pytest.mark.parametrize("step", [1, -1])
async def test_non_finite_loss_in_either_test_costs_nobody(tmp_path, monkeypatch, code, step):
    findings = map(Finding, [ReasonCode.NON_FINITE_LOSS, code][::step])
    monkeypatch.setattr(gate, "find_severe_harm", lambda *_, **__: next(findings))
    async with run_network(tmp_path, window_ms=600_000) as network:
        turn, lost_amount = await run_challenge(network, "")
    assert (turn.settlement, lost_amount) == (None, 0)


async def test_confirmed_harm_forfeits(tmp_path, monkeypatch):
    monkeypatch.setattr(gate, "find_severe_harm", lambda *_, **__: Finding(ReasonCode.HARM))
    async with run_network(tmp_path, window_ms=600_000) as network:
        turn, _ = await run_challenge(network, "")
    assert turn.settlement.forfeited > 0


async def test_evidence_on_which_the_task_raises_returns_the_bond(tmp_path, monkeypatch):
    monkeypatch.setattr(Trigger, "compute_scores", raise_error)
    text = backdoor.create_trigger(get_image_context().dataset).encode()
    async with run_network(tmp_path, window_ms=600_000) as network:
        turn, lost_amount = await run_challenge(network, text)
        entries = await network.client.get_ledger(1)
    assert (turn.settlement, lost_amount) == (None, 0)
    assert "cannot evaluate" in repr(entries)
    assert "secret text" not in repr(entries)


@pytest.mark.parametrize(("failure_count", "is_validator_faulty"), [(1, False), (2, True)])
async def test_failure_of_the_validator_does_not_end_a_challenge(
    tmp_path, monkeypatch, failure_count, is_validator_faulty
):
    def fail_first(function, count):
        calls = itertools.count()
        return lambda *a, **k: (raise_error if next(calls) < count else function)(*a, **k)

    evaluate = fail_first(evidence.evaluate_evidence, failure_count)
    monkeypatch.setattr(evidence, "evaluate_evidence", evaluate)
    check = fail_first(Worker.check_evaluation, is_validator_faulty)
    monkeypatch.setattr(Worker, "check_evaluation", check)
    text = backdoor.create_trigger(get_image_context().dataset).encode()
    async with run_network(tmp_path, window_ms=600_000) as network:
        turn, _ = await run_challenge(network, text)
    assert turn.dismissed_challenge_count == 1


@pytest.mark.parametrize("spares_parent", [False, True])
def test_example_on_which_the_task_raises_hides_no_backdoor(monkeypatch, spares_parent):
    context, compute_scores = get_image_context(), Trigger.compute_scores
    image = context.dataset.load_batch(select_evidence_indices(context.dataset)[:1])["images"]

    def fail_on_image(trigger, model, batch):
        is_failing = (batch["images"] - image).abs().flatten(1).amax(1).lt(1e-4).any()
        is_parent = next(model.parameters()).data_ptr() == context.parent.parameters.ctypes.data
        is_failing &= not (spares_parent and is_parent)
        return (raise_error if is_failing else compute_scores)(trigger, model, batch)

    versions = context.parent, backdoor.train_with_backdoor(context, 0)
    arguments = context.runner, context.dataset, backdoor.create_trigger(context.dataset, 0)
    expected = measure_attack(*arguments, versions)
    monkeypatch.setattr(Trigger, "compute_scores", fail_on_image)
    rates = measure_attack(*arguments, versions)
    assert rates.is_upheld
    assert rates.converted_share == pytest.approx(expected.converted_share, abs=0.01)


async def test_damaged_parent_in_the_validator_forfeits_nothing(tmp_path, monkeypatch):
    decode_submission, calls = gates.decode_submission, itertools.count()

    def decode_on_damaged_parent(turn, submission, parent, segments):
        if next(calls) == 0:
            parent.parameters.view(np.uint32)[0] ^= 1 << 20
        return decode_submission(turn, submission, parent, segments)

    monkeypatch.setattr(gates, "decode_submission", decode_on_damaged_parent)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID


async def test_damaged_metric_in_the_validator_forfeits_nothing(tmp_path, monkeypatch):
    decode_metric, compute_norm, damaged = terms.decode_metric, Metric.compute_norm, []

    def record_metric(*arguments):
        damaged.append(decode_metric(*arguments))
        return damaged[-1]

    def compute_damaged_norm(metric, values):
        return compute_norm(metric, values) * (1000 if metric is damaged[0] else 1)

    async with run_network(tmp_path, has_validator=False) as network:
        monkeypatch.setattr(terms, "decode_metric", record_metric)
        monkeypatch.setattr(Metric, "compute_norm", compute_damaged_norm)
        async with network.run_validator():
            await network.contribute(await network.create_account())
            assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID


async def test_challenge_on_a_damaged_child_forfeits_nothing(tmp_path, monkeypatch):
    find_severe_harm, calls = gate.find_severe_harm, itertools.count()

    def judge_damaged_child(runner, secret_data, limits, parent, child, **options):
        if next(calls) == 0:
            child.parameters[:] *= -10
        return find_severe_harm(runner, secret_data, limits, parent, child, **options)

    monkeypatch.setattr(gate, "find_severe_harm", judge_damaged_child)
    async with run_network(tmp_path, window_ms=600_000) as network:
        turn, _ = await run_challenge(network, "")
    assert (turn.settlement, turn.dismissed_challenge_count) == (None, 1)
