"""Several real contributors overlap their turns, against the real gate."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.contributor.host import Contributor
from mirelay.protocol.records import Outcome
from tests.contributor.network import (
    EXAMPLES_PER_TURN,
    TIMEOUT_S,
    open_device,
    run_in_background,
    run_network,
)
from tests.contributor.scripted import (
    STEP_COUNT,
    ScriptedContributor,
    create_harmful_weights,
    wait_for_condition,
)
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_contributor(network, seed, contributor_type=ScriptedContributor, **options):
    """Yield it once its session has started. It does not submit before `finish_turn`."""
    state, paths, receipts = await network.create_account(f"account-{seed}"), [], []
    options = network.create_options(seed=seed, **options)
    async with open_device(state, lambda attempt: paths.append(attempt.path)) as (client, device):
        contributor = contributor_type(client, device, options, receipts.append)
        contributor.paths, contributor.receipts = paths, receipts
        contributor.can_submit.clear()
        async with run_in_background(contributor.run(1)) as contributor.task:
            core = contributor.core
            await wait_for_condition(lambda: core.turn_machine and core.turn_machine.pacer)
            yield contributor


async def finish_turn(contributor):
    contributor.can_submit.set()
    await asyncio.wait_for(contributor.task, TIMEOUT_S)
    return contributor.receipts[-1]


@pytest.fixture(autouse=True)
def spill_small_models(monkeypatch):
    monkeypatch.setattr("mirelay.contributor.spilling.MIN_SPILL_BYTES", 0)


@pytest.fixture(autouse=True)
def train_half_as_successor(monkeypatch):
    monkeypatch.setattr(
        "mirelay.contributor.pacing.Pacer.should_successor_train",
        lambda pacer, position: pacer.step_count < STEP_COUNT // 2,
    )


async def test_successor_keeps_its_steps_through_an_acceptance_and_a_rejection(network):
    rebases = []

    class ObservedContributor(ScriptedContributor):
        async def rebase_session(self):
            self.paths.append("rebase")
            before = self.trainer.session.take_snapshot().parameters - initial_parameters
            await super().rebase_session()
            after = self.trainer.session.take_snapshot().parameters
            rebases.append((before, after - self.follower.head.weights.parameters))

    async with (
        run_contributor(network, 0) as holder,
        run_contributor(
            network, 1, create_weights=create_harmful_weights, is_self_check_enabled=False
        ) as cheater,
        run_contributor(network, 2, ObservedContributor) as successor,
    ):
        initial_parameters = successor.follower.head.weights.parameters.copy()
        await wait_for_condition(lambda: len(successor.step_versions) == STEP_COUNT // 2)
        successor.paths.clear()
        turns = [await finish_turn(item) for item in (holder, cheater, successor)]
    assert [turn.version for turn in turns] == [1, None, 2]
    assert successor.step_versions == [0] * (STEP_COUNT // 2) + [1] * (STEP_COUNT // 2)
    ((before, after),) = rebases
    np.testing.assert_allclose(after, successor.trainer.recipe.rebase_alpha * before, atol=1e-6)
    assert successor.count_used_examples() == EXAMPLES_PER_TURN
    paths = successor.paths[: successor.paths.index("rebase")]
    reads = [path for path in paths if path not in ("/v1/presence", "/v1/probe")]
    assert set(reads) == {f"/v1/blobs/{item.hash}" for item in turns[0].submission.segments}


async def test_overshooting_result_is_shrunk_and_uploaded_again(network, caplog):
    uploaded_results = []

    class SlowChecker(ScriptedContributor):
        async def check_result(self, turn, result):
            await self.is_uploaded.wait()
            return await super().check_result(turn, result)

        async def upload_result(self, result):
            uploaded_results.append(result)
            await super().upload_result(result)

    def exceed_norm_limit(trainer):
        weights, parent = trainer.finish_session(), trainer.base.weights.parameters
        limits = replace(
            trainer.calibration.norm_range, high=0.8 * np.linalg.norm(weights.parameters - parent)
        )
        trainer.calibration = replace(trainer.calibration, norm_range=limits)
        return weights

    async with run_contributor(network, 0, SlowChecker, create_weights=exceed_norm_limit) as holder:
        turn = await finish_turn(holder)
    first, second = uploaded_results
    assert first.weights_hash != second.weights_hash == turn.submission.weights_hash
    assert (turn.version, turn.submission.segments) == (1, second.references)
    assert "The result is scaled by" in caplog.text


async def test_upload_and_training_survive_a_leader_change(tmp_path):
    async with (
        run_network(tmp_path, replica_count=3, lease_ms=8000) as network,
        run_contributor(network, 0) as holder,
        run_contributor(network, 1) as successor,
    ):
        await holder.is_uploaded.wait()
        await network.stop_replica((await network.client.get_replica_status(0)).leader_id)
        turns = [await finish_turn(holder), await finish_turn(successor)]
    assert [turn.version for turn in turns] == [1, 2]
    assert len(successor.step_versions) == STEP_COUNT


@pytest.mark.parametrize("is_offline_at_verdict", [False, True])
async def test_rejection_after_a_stop_releases_the_examples(tmp_path, is_offline_at_verdict):
    options = {"create_weights": create_harmful_weights, "is_self_check_enabled": False}
    async with (
        run_network(tmp_path, has_validator=False) as network,
        contextlib.AsyncExitStack() as validators,
    ):
        await validators.enter_async_context(network.run_validator())
        async with run_contributor(network, 0, **options) as holder:
            await validators.aclose()
            holder.can_submit.set()
            await holder.is_submitted.wait()
        assert holder.count_used_examples() == EXAMPLES_PER_TURN
        await network.operator.set_paused(True)
        if is_offline_at_verdict:
            await validators.enter_async_context(network.run_validator())
            await network.wait_for_turn(1)
        async with open_device(holder.device.directory) as (client, device):
            restarted = Contributor(client, device, network.create_options())
            async with run_in_background(restarted.run()):
                await wait_for_condition(lambda: restarted.core.reply)
                if not is_offline_at_verdict:
                    await validators.enter_async_context(network.run_validator())
                await wait_until(
                    lambda: network.get_account(device.directory), lambda item: item.ticket
                )
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.REJECTED
    assert holder.count_used_examples() == 0
