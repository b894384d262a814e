"""Several real contributors hand the model over through streams, against the real gate."""

import asyncio
import contextlib
import dataclasses
import threading
import weakref
from types import SimpleNamespace

import pytest
from mirelay.scheduling.streams import StreamTable
from msgspec.structs import replace

from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.loop import Contributor
from mirelay.contributor.work import Milestone, train_weights
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Outcome, TurnRole
from mirelay.simulation.history import HistoryWriter
from mirelay.simulation.protocol_cheaters.holders import LateHolder
from mirelay.validator import jobs
from mirelay.weights.stream_plan import StreamPlanner
from tests.contributor.network import (
    BALANCE,
    EXAMPLES_PER_TURN,
    TIMEOUT_S,
    create_harmful_weights,
    open_device,
    run_in_background,
    run_network,
)
from tests.support.waiting import wait_until


class ScriptedContributor(Contributor):
    """Reports its progress, and submits only once `can_submit` is set."""

    def __init__(self, client, device, options, create_weights):
        self.trainings, self.milestones, self.receipts = [], [], []
        self.can_submit = asyncio.Event()

        def record_training(inputs):
            parent = inputs.recent_versions[-1]
            self.trainings.append(
                SimpleNamespace(
                    turn_id=inputs.turn_id,
                    indices=inputs.indices,
                    dataset=inputs.dataset,
                    parent_hash=parent.compute_hash(),
                    get_parent=weakref.ref(parent),
                )
            )
            return create_weights(inputs)

        options = dataclasses.replace(
            options,
            create_weights=record_training,
            on_milestone=lambda *arguments: self.milestones.append(arguments),
        )
        super().__init__(client, device, options, self.receipts.append)

    async def submit_turn(self, encoded):
        await self.can_submit.wait()
        await super().submit_turn(encoded)

    async def submit_result(self):
        """Return its weights hash."""
        self.can_submit.set()
        return await self.wait_for_milestone(Milestone.SUBMITTED)

    def count_used_examples(self):
        return len(UsedExamples(self.device.directory).ids)

    def list_parent_hashes(self):
        return [training.parent_hash for training in self.trainings]

    async def wait_for_milestone(self, milestone):
        """Return the weights hash of its first occurrence."""
        await wait_for_condition(lambda: milestone in dict(self.milestones))
        return next(item for name, item in self.milestones if name is milestone)


async def wait_for_condition(condition):
    await wait_until(lambda: asyncio.sleep(0, condition()), bool)


@contextlib.asynccontextmanager
async def run_contributor(
    network, seed, create_weights=train_weights, contributor_type=ScriptedContributor, **options
):
    state, paths = await network.create_account(f"account-{seed}"), []
    options = network.create_options(seed=seed, **options)
    async with open_device(state, lambda attempt: paths.append(attempt.path)) as (client, device):
        contributor = contributor_type(client, device, options, create_weights)
        contributor.paths = paths
        async with run_in_background(contributor.run(1)) as contributor.task:
            yield contributor


async def finish_turn(contributor):
    contributor.can_submit.set()
    await asyncio.wait_for(contributor.task, TIMEOUT_S)
    return contributor.receipts[-1]


def run_cheater(network, **options):
    return run_contributor(
        network, 0, create_harmful_weights, is_self_check_enabled=False, **options
    )


@pytest.fixture(autouse=True)
def spill_small_models(monkeypatch):
    monkeypatch.setattr("mirelay.contributor.spilling.MIN_SPILL_BYTES", 0)


@pytest.fixture
def can_judge(monkeypatch):
    """The gate starts a verdict only while this event is set."""
    event, judge_submission = threading.Event(), jobs.judge_submission

    def judge_later(*arguments):
        event.wait(TIMEOUT_S)
        return judge_submission(*arguments)

    monkeypatch.setattr(jobs, "judge_submission", judge_later)
    yield event
    event.set()


async def test_successor_restarts_after_a_rejection_and_continues_after_an_acceptance(
    network, can_judge
):
    head_hash = (await network.client.get_head()).weights_hash
    discarded_references = []

    def train_until_restarted(inputs):
        if not discarded_references:

            def wait_for_stop(progress):
                discarded_references.append(weakref.ref(inputs.runner.get_live_weights()))
                inputs.stop_event.wait(TIMEOUT_S)
                inputs.on_step(progress)

            return train_weights(dataclasses.replace(inputs, on_step=wait_for_stop))
        assert [discarded_references[0](), second.trainings[0].get_parent()] == [None, None]
        return train_weights(inputs)

    async with contextlib.AsyncExitStack() as stack:
        cheater = await stack.enter_async_context(run_cheater(network))
        harmful_hash = await cheater.submit_result()
        second = await stack.enter_async_context(run_contributor(network, 1, train_until_restarted))
        await wait_for_condition(lambda: second.presence.weights_hash == harmful_hash)
        await wait_for_condition(lambda: discarded_references)
        assert (await network.get_account(second.device.directory)).balance == BALANCE
        can_judge.set()
        assert (await finish_turn(cheater)).settlement.outcome is Outcome.REJECTED
        can_judge.clear()

        second_hash = await second.submit_result()
        third = await stack.enter_async_context(run_contributor(network, 2))
        await wait_for_condition(lambda: third.presence.weights_hash == second_hash)
        can_judge.set()
        turns = [await finish_turn(second), await finish_turn(third)]

    assert [(turn.turn_id, turn.version) for turn in turns] == [(2, 1), (3, 2)]
    assert second.list_parent_hashes() == [harmful_hash, head_hash]
    assert third.list_parent_hashes() == [second_hash]
    assert [training.turn_id.result() for training in second.trainings] == [None, 2]
    assert [item.count_used_examples() for item in (cheater, second)] == [0, EXAMPLES_PER_TURN]
    assert second.device.find_uplink_rate() > 0
    for segment in turns[0].submission.segments:
        (path,) = {path.partition("?")[0] for path in third.paths if segment.hash in path}
        assert path.startswith("/v1/streams/")


@pytest.mark.parametrize("defect", ["wrong hash", "invalid segment"])
async def test_invalid_provisional_parent_costs_the_successor_nothing(tmp_path, defect, caplog):
    class ForgingContributor(ScriptedContributor):
        async def submit_turn(self, encoded):
            forgeries = {
                "wrong hash": {"weights_hash": "0" * 64},
                "invalid segment": {"segments": (encoded.segments[0][:-1],)},
            }
            await super().submit_turn(replace(encoded, **forgeries[defect]))

    async with (
        run_network(tmp_path, has_validator=False) as network,
        run_cheater(network, contributor_type=ForgingContributor) as cheater,
    ):
        head_hash = (await network.client.get_head()).weights_hash
        async with network.run_validator():
            await cheater.wait_for_milestone(Milestone.UPLOADED)
        await cheater.submit_result()
        async with run_contributor(network, 1) as successor:
            await wait_for_condition(lambda: "invalid stream of turn 1" in caplog.text)
            await wait_for_condition(lambda: successor.presence.weights_hash == head_hash)
            async with network.run_validator():
                turn = await finish_turn(successor)
    assert (turn.turn_id, turn.version) == (2, 1)


@pytest.mark.parametrize("is_holder_honest", [True, False])
async def test_standby_submits_her_result_only_if_the_holder_fails(tmp_path, is_holder_honest):
    can_train = threading.Event()

    def train_later(inputs):
        can_train.wait(TIMEOUT_S)
        return (train_weights if is_holder_honest else create_harmful_weights)(inputs)

    async with (
        run_network(tmp_path, standby_policy="always") as network,
        run_contributor(network, 0, train_later, is_self_check_enabled=False) as holder,
    ):
        await holder.wait_for_milestone(Milestone.ASSIGNED)
        async with run_contributor(network, 1) as standby:
            await standby.wait_for_milestone(Milestone.ASSIGNED)
            can_train.set()
            committed = await network.wait_for_turn(2, lambda turn: turn.committed_hash)
            assert committed.role is TurnRole.STANDBY
            await finish_turn(holder)
            turn = await finish_turn(standby)

    if is_holder_honest:
        assert standby.receipts[0].settlement.outcome is Outcome.SUPERSEDED
        assert (turn.turn_id, turn.version) == (3, 2)
        assert list(standby.trainings[0].indices) == list(standby.trainings[1].indices)
    else:
        assert (turn.turn_id, turn.version) == (2, 1)
        assert turn.submission.weights_hash == committed.committed_hash
    assert standby.count_used_examples() == EXAMPLES_PER_TURN


@pytest.fixture
def leader_streams(monkeypatch):
    """Each stream that the leader has held, by its key."""
    streams, declare_segment = {}, StreamTable.declare_segment

    def record_stream(table, turn, declaration):
        declare_segment(table, turn, declaration)
        stream = table.find_stream(turn.turn_id)
        streams[stream.key] = stream

    monkeypatch.setattr(StreamTable, "declare_segment", record_stream)
    return streams


async def test_overshooting_result_is_halved_and_replaces_its_stream(
    network, leader_streams, monkeypatch
):
    # A fixed plan. One that follows the measured uplink may leave no bytes for the scaled delta.
    def plan_segment(planner, status, *_):
        return None if status.segment_count else planner._byte_budget // 8

    def plan_final_segment(planner, status):
        return planner._byte_budget - status.encoded_byte_count

    monkeypatch.setattr(StreamPlanner, "plan_segment", plan_segment)
    monkeypatch.setattr(StreamPlanner, "plan_final_segment", plan_final_segment)
    is_started = threading.Event()

    def train_too_far(inputs):
        is_started.wait(TIMEOUT_S)
        parent = inputs.recent_versions[-1].parameters
        weights = train_weights(inputs)
        weights.parameters += 3 * (weights.parameters - parent)
        return weights

    async with run_contributor(network, 0, train_too_far) as holder:
        await wait_for_condition(lambda: holder.worker.training and holder.worker.training.encoder)
        is_started.set()
        turn = await finish_turn(holder)
    first, second = leader_streams.values()
    uploaded_hashes = [item for name, item in holder.milestones if name is Milestone.UPLOADED]
    assert uploaded_hashes == [first.weights_hash, second.weights_hash]
    assert first.weights_hash != second.weights_hash
    assert (len(first.segments), len(second.segments)) == (2, 1)
    assert (turn.version, turn.submission.weights_hash) == (1, second.weights_hash)
    assert turn.submission.segments == tuple(second.segments)


@pytest.mark.parametrize("is_streaming_enabled", [True, False])
async def test_newcomer_streams_before_her_last_step_if_enabled(tmp_path, is_streaming_enabled):
    is_started = threading.Event()

    def train_later(inputs):
        is_started.wait(TIMEOUT_S)
        return train_weights(inputs)

    async with (
        run_network(tmp_path, is_streaming_enabled=is_streaming_enabled) as network,
        run_contributor(network, 0, train_later) as holder,
    ):
        await wait_for_condition(lambda: holder.worker.training and holder.worker.training.encoder)
        is_started.set()
        turn = await finish_turn(holder)
    assert (turn.version, len(turn.submission.segments) > 1) == (1, is_streaming_enabled)


async def test_provisional_training_and_its_parent_survive_a_leader_change(tmp_path, can_judge):
    async with (
        run_network(tmp_path, replica_count=3, lease_ms=8000) as network,
        run_contributor(network, 0) as holder,
    ):
        parent_hash = await holder.submit_result()
        async with run_contributor(network, 1) as successor:
            await wait_for_condition(lambda: successor.presence.weights_hash == parent_hash)
            old_streams = successor.presence.reply.streams
            await network.stop_replica((await network.client.get_replica_status(0)).leader_id)

            def has_new_stream():
                reply = successor.presence.reply
                return reply.provisional_stream_id not in (None, old_streams[0].stream_id)

            await wait_for_condition(has_new_stream)
            can_judge.set()
            turns = [await finish_turn(holder), await finish_turn(successor)]
    assert [turn.version for turn in turns] == [1, 2]
    assert successor.list_parent_hashes() == [parent_hash]


@pytest.mark.parametrize("is_offline_at_verdict", [False, True])
async def test_rejection_after_a_stop_releases_the_examples(
    network, can_judge, is_offline_at_verdict
):
    def train_and_negate(inputs):
        weights = train_weights(inputs)
        weights.parameters *= -3
        return weights

    async with run_contributor(network, 0, train_and_negate, is_self_check_enabled=False) as holder:
        await holder.submit_result()
    assert holder.count_used_examples() == EXAMPLES_PER_TURN
    await network.operator.set_paused(True)
    if is_offline_at_verdict:
        can_judge.set()
        await network.wait_for_turn(1)
    async with open_device(holder.device.directory) as (client, device):
        restarted = Contributor(client, device, network.create_options())
        async with run_in_background(restarted.run()):
            await restarted.presence.wait_for_reply(None)
            can_judge.set()
            await wait_until(
                lambda: network.get_account(device.directory), lambda item: item.ticket
            )
    assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.REJECTED
    assert holder.count_used_examples() == 0


async def test_scripted_late_holder_is_on_time_for_a_spot_check(network, monkeypatch, tmp_path):
    """Otherwise a simulation can end without her late submission as a holder."""
    monkeypatch.setattr(Parameters, "compute_spot_check_probability", lambda *arguments: 1.0)
    history = HistoryWriter(tmp_path / "history", "late")

    def create_late_holder(client, device, options, create_weights):
        return LateHolder(client, device, options, history)

    async with run_contributor(network, 0) as holder:
        await holder.wait_for_milestone(Milestone.UPLOADED)
        async with run_contributor(network, 1, contributor_type=create_late_holder):
            await wait_until(network.client.get_status, lambda status: len(status.open_turns) == 2)
            await network.wait_for_turn(2, lambda turn: turn.committed_hash)
            await finish_turn(holder)
            turn = await network.wait_for_turn(2, lambda turn: turn.submission or turn.settlement)
    assert (turn.role, turn.submission is not None) == (TurnRole.SPOT_CHECK, True)
