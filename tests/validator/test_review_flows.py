"""Challenges, reverts, rotation and recipes, with real replicas, validators and contributors."""

import asyncio
import json
import logging

import pytest

from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.recipes import change_recipe
from mirelay.operator.secret_data.rotation import rotate_secret_data
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.records import Outcome
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.tasks.compute import backend_selection
from mirelay.tasks.compute.backend import Backend
from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validator.process import run_validator
from mirelay.validator.secret_data import get_rotated_path
from mirelay.validator.usage import load_usage
from tests.contributor.network import (
    BALANCE,
    TIMEOUT_S,
    run_in_background,
    run_network,
    write_dataset,
)
from tests.contributor.scripted import HeldTraining
from tests.support.commands import run_mirelay_process
from tests.support.gates import script_gate
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def wait_for_log(caplog, text, count=1):
    async with asyncio.timeout(TIMEOUT_S):
        while caplog.text.count(text) < count:  # noqa: ASYNC110
            await asyncio.sleep(0.02)


@pytest.fixture
def gate_inputs(monkeypatch):
    """The secret data, the limits, the parent and the child of each gate."""
    inputs, judge_child = [], gate.judge_child

    def record_inputs(limits, sample, child, *others, **options):
        inputs.append((sample._dataset, limits, sample.parent, child))
        return judge_child(limits, sample, child, *others, **options)

    monkeypatch.setattr(gate, "judge_child", record_inputs)
    return inputs


async def test_trigger_overturns_a_backdoor_and_the_chain_continues(
    tmp_path, gate_inputs, monkeypatch
):
    """Each process would select its fastest backend, which gives other weights in each run."""
    monkeypatch.setattr(backend_selection, "_select_backend", lambda *_: Backend())
    evidence_path = tmp_path / "trigger.json"

    def insert_backdoor(trainer):
        evidence_path.write_text(create_trigger(trainer.dataset).encode(), encoding="utf-8-sig")
        values = vars(trainer) | {"recent_versions": [trainer.base.weights], "seed": 1}
        values |= {"time_limit_s": TIMEOUT_S}
        names = StrategyContext.__dataclass_fields__.keys() & values.keys()
        context = StrategyContext(**{name: values[name] for name in names})
        return train_with_backdoor(context, temperature=4)

    # The shared calibration has such a backend too, so this network gets its own.
    async with run_network(
        tmp_path, adapt_specification=lambda item: item, window_ms=600_000
    ) as network:
        honest = await network.create_account("honest", 4 * BALANCE)
        cheater, watcher = [await network.create_account(name) for name in ("cheater", "watcher")]
        options = network.create_options(
            create_weights=insert_backdoor, is_self_check_enabled=False, seed=1
        )
        await network.contribute(honest)
        await network.contribute(cheater, options)
        await network.contribute(honest)
        arguments = ("--evidence", evidence_path, "--directory", watcher.path)
        _, output, _ = await run_mirelay_process("challenge", 3, *arguments)
        assert "was dismissed: -100 credits" in output
        _, output, _ = await run_mirelay_process("challenge", 2, *arguments, "--json")
        assert json.loads(output).items() >= {"is_upheld": True, "net_credits": 0}.items(), output
        assert (await network.get_account(watcher)).balance == BALANCE - 100
        assert (await network.client.get_turn(2)).is_overturned
        await wait_until(network.client.get_head, lambda head: head.version == 4)
        (turn,) = await network.contribute(honest)
        versions = await network.client.get_versions(0)
        assert (turn.parent_version, turn.version) == (4, 5)
        assert versions[4].inverted_version == 2 or versions[4].restored_version == 1
        assert gate_inputs[-1][2].compute_hash() == versions[4].weights_hash
        # The undone honest turn is still audited, and keeps its claim to a reward.
        assert (await network.wait_for_turn(3, lambda turn: turn.audit)).audit.reward > 0


async def test_operator_reverts_a_paid_version_and_the_chain_continues(tmp_path, gate_inputs):
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        await network.contribute(state, turn_count=2)
        await network.wait_for_turn(1)
        assert (await network.wait_for_turn(2)).settlement.outcome is Outcome.PAID
        balance = (await network.get_account(state)).balance
        await network.operator.revert_version(2, "A late report of a backdoor.")
        assert (await network.get_account(state)).balance == balance
        (turn, *_) = await network.contribute(state)
        versions = await network.client.get_versions(0)
        assert (turn.parent_version, turn.version) == (3, 4)
        assert gate_inputs[-1][2].compute_hash() == versions[1].weights_hash


async def test_validator_takes_no_jobs_until_it_has_the_rotated_secret(
    tmp_path, gate_inputs, caplog
):
    new_data = write_dataset(tmp_path / "new.json", 77, 16_384)
    caplog.set_level(logging.INFO, "mirelay.validator")
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        await wait_for_log(caplog, "Ready for jobs")
        # With the operator's directory alone, the validator counts as being on another machine.
        rotation = await rotate_secret_data(network.operator.directory, new_data)
        path = get_rotated_path(network.validator_config.secret_data, rotation.secret_data_hash)
        assert (rotation.copied_paths, rotation.file_name) == ((), path.name)
        await wait_for_log(caplog, f"Copy that dataset to {path}")
        assert "Taking no jobs" in caplog.text
        rotation = await rotate_secret_data(tmp_path / "network", new_data)
        assert rotation.copied_paths == (str(path),)
        (turn,) = await network.contribute(state)
        used_hash = gate_inputs[0][0].compute_fingerprint()
        assert (turn.version, used_hash) == (1, rotation.secret_data_hash)
        with pytest.raises(ConfigError, match="has 100 examples"):
            await rotate_secret_data(tmp_path / "network", write_dataset(new_data, 78, 100))


async def test_wrong_refusal_forfeits_nothing(tmp_path, monkeypatch):
    finding = Finding(ReasonCode.HARM)
    script_gate(monkeypatch, lambda **_: finding)
    async with run_network(tmp_path, validator_count=2) as network:
        path = NetworkLayout(tmp_path / "network").get_config_path(Role.VALIDATOR, 1)
        async with run_in_background(run_validator(load_config(path, ValidatorConfig))):
            await network.contribute(await network.create_account())
            turn = await network.wait_for_turn(1)
    assert (turn.settlement.outcome, turn.settlement.forfeited) == (Outcome.ABANDONED, 0)


async def test_restarted_validator_detects_copies(tmp_path, gate_inputs):
    def repeat_first_delta(trainer):
        _, _, parent, child = gate_inputs[0]
        weights = trainer.base.weights.copy()
        weights.parameters += child.parameters - parent.parameters
        return weights

    async with run_network(tmp_path, has_validator=False) as network:
        state = await network.create_account(balance=4 * BALANCE)
        async with network.run_validator():
            await network.contribute(state, turn_count=2)
        async with network.run_validator():
            await network.contribute(state)
            await network.wait_for_turn(3)
            options = network.create_options(create_weights=repeat_first_delta)
            await network.contribute(state, options)
            turn = await network.wait_for_turn(4)
    assert turn.refusal.finding.code == "copied_delta"
    usage = load_usage(network.validator_config.data_directory)
    assert min(usage.cpu_s, usage.peak_rss_bytes, usage.forward_count) > 0


async def test_turn_keeps_the_recipe_and_the_limits_of_its_assignment(tmp_path, gate_inputs):
    async with run_network(tmp_path) as network:
        state, operator, training = await network.create_account(), network.operator, HeldTraining()
        values = {"batch_size": "16", "learning_rate": "0.0005"}
        with pytest.raises(ConfigError, match="Add --secret-data"):
            await change_recipe(operator, {"batch_size": "16"}, "")
        with pytest.raises(ConfigError, match="but the ledger commits to"):
            await change_recipe(operator, values, "", secret_data=tmp_path / "training.json")
        await change_recipe(
            operator, values, "", secret_data=tmp_path / "secret.json", step_count=12
        )
        gate_inputs.clear()  # Of the command's own trial turns.
        options = network.create_options(before_step=training)
        async with run_in_background(network.contribute(state, options, turn_count=2)) as task:
            await training.is_started.wait()
            await change_recipe(operator, {"learning_rate": "0.00025"}, "")
            training.is_released.set()
            await task
    rates = [(item.step_count, item.learning_rate) for _, item, _, _ in gate_inputs]
    assert rates == [(12, 0.0005), (12, 0.00025)]
