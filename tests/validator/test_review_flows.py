"""Challenges, reverts, rotation and sharding, with real replicas, validators and contributors."""

import asyncio
import contextlib
import json
import logging
import threading

import msgspec
import pytest
from mirelay.validator.sharding import ShardCoordinator

from mirelay.operator.layout import NetworkLayout
from mirelay.operator.rotation import rotate_secret_data
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.records import Outcome
from mirelay.simulation.strategies.backdoor import create_trigger, train_with_backdoor
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.validation.compact_delta import CompactDelta
from mirelay.validator import jobs, sharding
from mirelay.validator.process import run_validator
from mirelay.validator.secret_data import get_rotated_path
from tests.contributor.network import (
    BALANCE,
    TIMEOUT_S,
    run_in_background,
    run_network,
    write_dataset,
)
from tests.support.commands import run_mirelay_process


async def wait_for_log(caplog, text, count=1):
    async with asyncio.timeout(TIMEOUT_S):
        while caplog.text.count(text) < count:  # noqa: ASYNC110
            await asyncio.sleep(0.02)


@pytest.fixture
def gate_inputs(monkeypatch):
    """The secret dataset's hash and the history's weights hashes, for each gate."""
    inputs, check_submission, encode_delta = [], jobs.check_submission, CompactDelta.__init__

    def record_parent_hash(delta, parent, child):
        encode_delta(delta, parent, child)
        delta.parent_hash = parent.compute_hash()

    def record_inputs(context, history, *arguments):
        hashes = [*(delta.parent_hash for delta in history.deltas), history.head.compute_hash()]
        inputs.append((context.secret_data.compute_fingerprint(), hashes))
        return check_submission(context, history, *arguments)

    monkeypatch.setattr(CompactDelta, "__init__", record_parent_hash)
    monkeypatch.setattr(jobs, "check_submission", record_inputs)
    return inputs


async def test_trigger_overturns_a_backdoor_and_the_chain_continues(tmp_path, gate_inputs):
    evidence_path = tmp_path / "trigger.json"

    def insert_backdoor(inputs):
        evidence_path.write_text(create_trigger(inputs.dataset).encode(), encoding="utf-8-sig")
        names = StrategyContext.__dataclass_fields__
        return train_with_backdoor(
            StrategyContext(**{name: getattr(inputs, name) for name in names})
        )

    async with run_network(tmp_path, window_ms=600_000) as network:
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
        assert json.loads(output)["net_credits"] == 200
        assert (await network.get_account(watcher)).balance == BALANCE + 100
        assert (await network.client.get_turn(2)).settlement.outcome is Outcome.OVERTURNED
        (turn,) = await network.contribute(honest)
        versions = await network.client.get_versions(0)
        assert (turn.parent_version, turn.version, versions[4].restored_version) == (4, 5, 1)
        assert gate_inputs[-1][1] == [version.weights_hash for version in versions[:2]]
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
        assert gate_inputs[-1][1] == [version.weights_hash for version in versions[:2]]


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
        assert (turn.version, gate_inputs[0][0]) == (1, rotation.secret_data_hash)
        with pytest.raises(ConfigError, match="has 100 examples"):
            await rotate_secret_data(tmp_path / "network", write_dataset(new_data, 78, 100))


async def test_two_validators_share_a_gate_through_the_leader(tmp_path, monkeypatch, caplog):
    mappers, create_mapper = [], ShardCoordinator.create_mapper
    judge_submission = jobs.judge_submission
    barrier = threading.Barrier(2, timeout=TIMEOUT_S)

    def record_mapper(*arguments, **options):
        mappers.append(create_mapper(*arguments, **options))
        return mappers[-1]

    def judge_and_wait(*arguments):
        """Delay the first verdict, so that the second validator joins even on a slow machine."""
        report = judge_submission(*arguments)
        barrier.wait()
        reports.append(report)
        return report

    reports = []
    monkeypatch.setattr(ShardCoordinator, "create_mapper", record_mapper)
    monkeypatch.setattr(sharding, "_EXCHANGE_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr(jobs, "judge_submission", judge_and_wait)
    caplog.set_level(logging.INFO, "mirelay.validator")
    async with contextlib.AsyncExitStack() as stack:
        network = await stack.enter_async_context(
            run_network(tmp_path, validator_count=2, has_validator=False)
        )
        for index in range(2):
            path = NetworkLayout(tmp_path / "network").get_config_path(Role.VALIDATOR, index)
            config = msgspec.structs.replace(load_config(path, ValidatorConfig), shard_delay_ms=0)
            await stack.enter_async_context(run_in_background(run_validator(config)))
        await wait_for_log(caplog, "Ready for jobs", 2)
        await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(1)
    assert turn.settlement.outcome is Outcome.PAID
    assert turn.audit.validator_index != turn.gate_validator_index
    assert reports[0].explanation == reports[1].explanation
    local_count = sum(mapper.local_example_count for mapper in mappers)
    assert mappers[0].example_count <= local_count < 2 * mappers[0].example_count
