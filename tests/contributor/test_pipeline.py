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
    write_dataset,
)
from tests.contributor.scripted import (
    STEP_COUNT,
    HeldTraining,
    ScriptedContributor,
    ScriptedOptions,
    create_harmful_weights,
    wait_for_condition,
)
from tests.support.contributor.pipeline import run_contributor
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def finish_turn(contributor):
    contributor.can_submit.set()
    await asyncio.wait_for(contributor.task, TIMEOUT_S)
    return contributor.receipts[-1]


@pytest.fixture(autouse=True)
def spill_small_models(monkeypatch):
    monkeypatch.setattr("mirelay.contributor.spilling.MIN_SPILL_BYTES", 0)


class ObservedContributor(ScriptedContributor):
    rebases = ()  # The delta before and after each.

    async def rebase_session(self):
        self.paths.append("rebase")
        before = self.compute_delta()
        await super().rebase_session()
        self.rebases += ((before, self.compute_delta()),)

    def compute_delta(self):
        trainer = self.trainer
        return trainer.session.take_snapshot().parameters - trainer.base.weights.parameters

    def check_single_rebase(self):
        ((before, after),) = self.rebases
        assert np.abs(before).max() > 1e-3
        np.testing.assert_allclose(after, self.trainer.recipe.rebase_alpha * before, atol=1e-6)


async def test_member_keeps_its_steps_through_an_acceptance_and_a_rejection(network):
    harmful_options = {"create_weights": create_harmful_weights, "is_self_check_enabled": False}
    async with contextlib.AsyncExitStack() as stack:
        members = []
        for seed, options in enumerate([{}, harmful_options, {}]):
            context = run_contributor(network, seed, ObservedContributor, **options)
            members.append(last := await stack.enter_async_context(context))
            await wait_for_condition(lambda: members[-1].core.turn_machine.progress == 1)
        last.paths.clear()
        turns = [await finish_turn(item) for item in members]
    assert [turn.version for turn in turns] == [1, None, 2]
    assert last.step_versions[: STEP_COUNT - 1] == [0] * (STEP_COUNT - 1)
    assert last.step_versions[-2:] == [0, 1]
    last.check_single_rebase()
    assert last.count_used_examples() == EXAMPLES_PER_TURN
    paths = last.paths[: last.paths.index("rebase")]
    reads = [path for path in paths if not path.startswith(("/v1/presence", "/v1/upload"))]
    assert set(reads) == {f"/v1/blobs/{item.hash}" for item in turns[0].submission.segments}


@pytest.mark.parametrize(
    "method_name", ["encode_result", "check_result", "upload_result", "submit_result"]
)
async def test_overtaken_member_rebases_keeps_its_work_and_is_accepted(tmp_path, method_name):
    delay = HeldTraining()

    async def run_after_delay(self, *arguments):
        await delay()
        return await getattr(ObservedContributor, method_name)(self, *arguments)

    slow_type = type("SlowContributor", (ObservedContributor,), {method_name: run_after_delay})
    async with (
        run_network(tmp_path, slot_ms=1000) as network,
        run_contributor(network, 0, slow_type) as slow,
    ):
        await wait_for_condition(delay.is_started.is_set)
        async with run_contributor(network, 1) as fast:
            assert (await finish_turn(fast)).version == 1
        delay.is_released.set()
        turn = await finish_turn(slow)
        await slow.used_examples.update_from_lineage(network.client)
    assert (turn.turn_id, turn.parent_version, turn.version) == (1, 1, 2)
    assert slow.step_versions == [0] * STEP_COUNT + [1]
    slow.check_single_rebase()
    assert slow.count_used_examples() == (STEP_COUNT + 1) * slow.trainer.recipe.batch_size
    assert not slow.used_examples.read_released_id_arrays()


async def test_small_collection_finishes_before_an_earlier_large_one(network, tmp_path):
    training = HeldTraining()
    async with run_contributor(network, 0, before_step=training) as large:
        options = ScriptedOptions(data_path=write_dataset(tmp_path / "small.json", 9, 1024))
        (small_turn,) = await network.contribute(await network.create_account(), options)
        training.is_released.set()
        turns = [small_turn, await finish_turn(large)]
    assert [(turn.turn_id, turn.version) for turn in turns] == [(2, 1), (1, 2)]


async def test_overshooting_result_is_clipped_before_its_only_upload(network, caplog):
    uploaded_results = []

    class UploadRecorder(ScriptedContributor):
        async def upload_result(self, turn, result):
            uploaded_results.append(result)
            await super().upload_result(turn, result)

    caplog.set_level("INFO", "mirelay.contributor")

    def exceed_norm_limit(trainer):
        weights = trainer.get_trained_weights()
        norm = trainer.metric.compute_delta_norm(trainer.base.weights, weights)
        trainer.limits = replace(trainer.limits, max_norm=0.8 * norm)
        return weights

    async with run_contributor(
        network, 0, UploadRecorder, create_weights=exceed_norm_limit
    ) as member:
        turn = await finish_turn(member)
    (result,) = uploaded_results
    assert result.weights_hash == turn.submission.weights_hash
    assert (turn.version, turn.submission.segments) == (1, result.references)
    assert "The result is clipped" in caplog.text


async def test_upload_and_training_survive_a_leader_change(tmp_path):
    async with (
        run_network(tmp_path, replica_count=3, lease_ms=8000) as network,
        run_contributor(network, 0) as member,
        run_contributor(network, 1) as second,
    ):
        await member.is_uploaded.wait()
        await wait_for_condition(lambda: second.core.turn_machine.progress == 1)
        await network.stop_replica((await network.client.get_replica_status(0)).leader_id)
        turns = [await finish_turn(member), await finish_turn(second)]
    assert [turn.version for turn in turns] == [1, 2]
    assert second.step_versions[-2:] == [0, 1] and second.step_versions.count(0) <= STEP_COUNT


@pytest.mark.parametrize("is_offline_at_verdict", [False, True])
async def test_rejection_after_a_stop_releases_the_examples(tmp_path, is_offline_at_verdict):
    options = {"create_weights": create_harmful_weights, "is_self_check_enabled": False}
    async with (
        run_network(tmp_path, has_validator=False) as network,
        contextlib.AsyncExitStack() as validators,
    ):
        await validators.enter_async_context(network.run_validator())
        async with run_contributor(network, 0, **options) as member:
            await validators.aclose()
            member.can_submit.set()
            await member.is_submitted.wait()
        assert member.count_used_examples() == EXAMPLES_PER_TURN
        await network.operator.set_paused(True)
        if is_offline_at_verdict:
            await validators.enter_async_context(network.run_validator())
            await network.wait_for_turn(1)
        async with open_device(member.device.directory) as (client, device):
            restarted = Contributor(client, device, network.create_options())
            async with run_in_background(restarted.run()):
                await wait_for_condition(lambda: restarted.core.reply)
                if not is_offline_at_verdict:
                    await validators.enter_async_context(network.run_validator())
                await wait_until(
                    lambda: network.get_account(device.directory), lambda item: item.ticket
                )
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.REJECTED
    assert member.count_used_examples() == 0


async def test_poll_for_a_voided_turn_locks_no_further_deposit(network):
    """The void returns the ticket, and the revert restores the weights that the member holds."""

    class LaggingContributor(ScriptedContributor):
        async def send_poll(self):
            reply = await super().send_poll()
            if self.core.turn and reply.turn is None:
                reply = await super().send_poll()  # As if the first reply were lost.
                await asyncio.sleep(1)  # The latency of the link.
            return reply

        async def obtain_version(self, version):
            if version:
                await asyncio.Event().wait()
            await super().obtain_version(version)

    async with run_contributor(
        network, 0, LaggingContributor, before_step=HeldTraining()
    ) as member:
        await network.contribute(await network.create_account(), network.create_options(seed=1))
        await network.operator.revert_version(1, "Test")
        assert (await finish_turn(member)).settlement.outcome is Outcome.VOIDED
    assert (await network.get_account(member.device.directory)).turn_ids == (1,)
