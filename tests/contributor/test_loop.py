import asyncio
import itertools
import shutil
import threading

import pytest

from mirelay.cli.contributor_text import format_turn
from mirelay.contributor.examples import ExampleOrder, UsedExamples
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import InsufficientDataError
from mirelay.contributor.worker import Worker
from mirelay.protocol.records import Outcome, TurnState
from mirelay.tasks.task import TaskError
from tests.contributor.network import BALANCE, run_in_background, run_network, write_dataset
from tests.contributor.scripted import (
    HeldTraining,
    ScriptedContributor,
    ScriptedOptions,
    get_parent_weights,
)
from tests.support.commands import run_mirelay_process

pytestmark = pytest.mark.slow


class CrashError(Exception):
    pass


class CrashingContributor(ScriptedContributor):
    """Ends without signing off, like a killed process."""

    async def submit_result(self, turn, result):
        raise CrashError

    async def sign_off(self):
        pass


async def raise_crash():
    raise CrashError


async def test_turns_use_new_examples_until_none_remain(network):
    state = await network.create_account(balance=400)  # The second turn waits for the refund.
    indices = []

    def record_indices(trainer):
        indices.extend(trainer.indices[: trainer.session.used_example_count])
        return trainer.get_trained_weights()

    options = network.create_options(turn_count=2, create_weights=record_indices)
    receipts = await network.contribute(state, options, turn_count=2)
    first_settlements = [turn.settlement for turn in receipts if turn.version == 1]
    assert [item.outcome for item in first_settlements if item] == [Outcome.PAID]
    assert receipts[-1].version == 2
    assert len(set(indices)) == len(indices)
    await network.wait_for_turn(2)
    with pytest.raises(InsufficientDataError, match="has 0 unused examples"):
        await network.contribute(state, options)
    assert (await network.get_account(state)).turn_ids == (1, 2)


async def test_100_examples_suffice_for_a_turn_and_99_lock_no_deposit(network, tmp_path):
    state, options = await network.create_account(), ScriptedOptions(data_path=tmp_path / "a.json")
    write_dataset(options.data_path, 5, 99)
    with pytest.raises(InsufficientDataError, match="has 99 unused examples"):
        await network.contribute(state, options)
    write_dataset(options.data_path, 5, 100)
    (turn,) = await network.contribute(state, options)
    assert (turn.turn_id, turn.version) == (1, 1)


async def test_examples_are_selected_off_the_event_loop(network, monkeypatch):
    """With millions of examples, the selection outlasted a lease."""
    threads, list_unused_indices = [], ExampleOrder.list_unused_indices

    def record_thread(order, *used_id_arrays):
        threads.append(threading.current_thread())
        return list_unused_indices(order, *used_id_arrays)

    monkeypatch.setattr(ExampleOrder, "list_unused_indices", record_thread)
    await network.contribute(await network.create_account())
    assert len(threads) == 1
    assert threading.current_thread() not in threads


async def test_failed_self_check_withdraws_instead_of_submitting(network):
    options = network.create_options(create_weights=get_parent_weights)
    (turn,) = await network.contribute(await network.create_account(), options)
    assert (turn.settlement.reason_code, turn.submission) == ("withdrawn", None)


async def test_one_turn_survives_restarts_during_training_and_after_upload(tmp_path):
    async with run_network(tmp_path, lease_ms=8000) as network:
        state = await network.create_account()
        without_training = network.create_options(before_step=raise_crash)
        for options in (without_training, network.create_options()):
            with pytest.raises(CrashError):
                await network.contribute(state, options, CrashingContributor)
        (receipt,) = await network.contribute(state, without_training)
        assert (receipt.turn_id, receipt.version) == (1, 1)
        reward = (await network.wait_for_turn(1)).settlement.reward
        account = await network.get_account(state)
        assert (account.turn_ids, account.balance) == ((1,), BALANCE + reward)
        assert not state.submission_path.exists()


async def test_deferred_turn_has_two_receipts_and_the_next_waits_for_its_deposit(tmp_path):
    attempt_counter = itertools.count()

    def fail_twice(trainer):
        return trainer.base.weights if next(attempt_counter) < 2 else trainer.get_trained_weights()

    async with run_network(tmp_path, turn_duration_ms=5000) as network:
        state = await network.create_account(balance=400)
        options = network.create_options(create_weights=fail_twice)
        first, deferred, released, third = await network.contribute(state, options, turn_count=3)
    assert [turn.settlement.refunded for turn in (first, released)] == [400, 400]
    assert (deferred.turn_id, deferred.state, released.turn_id) == (2, TurnState.DEFERRED, 2)
    assert "no reward, and the whole deposit of 400" in (text := format_turn(deferred))
    assert f"not before ledger time {deferred.release_ms / 1000:.1f} s" in text
    assert third.version == 1 and third.assigned_ms >= deferred.release_ms


async def test_refused_turn_costs_nothing_and_releases_its_examples(network):
    def reverse_delta(trainer):
        weights = trainer.get_trained_weights().copy()
        weights.parameters[:] = 2 * trainer.base.weights.parameters - weights.parameters
        return weights

    state = await network.create_account()
    (turn,) = await network.contribute(state, network.create_options(create_weights=reverse_delta))
    assert turn.settlement.reason_code == "refused"
    assert (await network.get_account(state)).balance == BALANCE
    await (examples := UsedExamples(state)).update_from_lineage(network.client)
    assert len(examples.ids) == 0


async def test_crash_after_the_upload_costs_nothing(network):
    state = await network.create_account()
    with pytest.raises(CrashError):
        await network.contribute(state, None, CrashingContributor)
    assert (await network.wait_for_turn(1)).settlement.reason_code == "lease_expired"
    assert (await network.get_account(state)).balance == BALANCE


async def test_command_exits_with_0_once_accepted_turns_have_used_the_data(network):
    state, path = await network.create_account(), network.create_options(turn_count=1).data_path
    exit_code, output, errors = await run_mirelay_process(
        "contribute", path, "--allow-battery", "--directory", state.path
    )
    assert (exit_code, "Turn 1 accepted" in output, "Finished:" in errors) == (0, True, True), (
        errors
    )
    assert "Error" not in errors and "incomplete" not in errors


async def test_training_stops_when_the_lease_expired_during_sleep(network):
    training = HeldTraining()

    class SleepingContributor(ScriptedContributor):
        async def send_poll(self):
            if self.core.turn is not None:
                await network.wait_for_turn(self.core.turn.turn_id)
            return await super().send_poll()

    state, options = await network.create_account(), network.create_options(before_step=training)
    (turn,) = await network.contribute(state, options, SleepingContributor)
    assert training.is_started.is_set()
    assert turn.settlement.outcome in (Outcome.ABANDONED, Outcome.VOIDED)
    assert (await network.get_account(state)).balance == BALANCE


async def test_copied_directory_neither_trains_nor_withdraws_and_stopping_withdraws(network):
    state, training = await network.create_account(), HeldTraining()
    copy = StateDirectory(shutil.copytree(state.path, network.directory / "copy"))
    is_refused_twice = asyncio.Event()

    class SecondContributor(ScriptedContributor):
        poll_count = 0

        async def send_poll(self):
            self.poll_count += 1
            if self.poll_count == 3:
                is_refused_twice.set()
            await super().send_poll()
            pytest.fail("The leader accepted the poll of a second device.")

    options = network.create_options(before_step=training)
    async with run_in_background(network.contribute(state, options)):
        await training.is_started.wait()
        async with run_in_background(network.contribute(copy, options, SecondContributor)):
            await is_refused_twice.wait()
        assert (await network.client.get_turn(1)).settlement is None
    assert (await network.client.get_turn(1)).settlement.reason_code == "withdrawn"
    assert (await network.get_account(state)).turn_ids == (1,)


async def test_directory_restored_from_a_backup_takes_a_new_device_id(network):
    state = await network.create_account()
    options = network.create_options(create_weights=get_parent_weights)
    with state.lock_device() as device:
        device.allocate_sequence()
    backup = (state.path / "device.json").read_bytes()
    with state.lock_device() as later_device:
        later_device.allocate_sequence()
    await network.contribute(state, options)
    (state.path / "device.json").write_bytes(backup)
    (turn,) = await network.contribute(state, options)
    assert turn.turn_id == 2
    with state.lock_device() as restored_device:
        assert restored_device.device_id != device.device_id


async def test_segments_are_uploaded_again_after_segment_missing(network):
    class UploadSkippingContributor(ScriptedContributor):
        upload_count = 0

        async def upload_result(self, turn, result):
            self.upload_count += 1
            if self.upload_count > 1:
                await super().upload_result(turn, result)

    (turn,) = await network.contribute(
        await network.create_account(), None, UploadSkippingContributor
    )
    assert turn.version == 1


@pytest.mark.parametrize("trusted_task", [None, "other:task"])
async def test_task_code_named_by_the_network_is_not_loaded(tmp_path, monkeypatch, trusted_task):
    monkeypatch.setattr("mirelay.tasks.custom.pinning.BUILT_IN_TASKS", {})
    monkeypatch.setattr(Worker, "create_trainer", lambda *_: pytest.fail("The task was loaded."))
    async with run_network(tmp_path, has_validator=False) as network:
        state = await network.create_account()
        with pytest.raises(TaskError, match="--task"):
            await network.contribute(state, network.create_options(trusted_task=trusted_task))
        assert (await network.get_account(state)).ticket is None


async def test_examples_of_an_undone_turn_are_read_last(network):
    state, turn_indices = await network.create_account(), []

    def record_indices(trainer):
        turn_indices.append(set(trainer.indices[: trainer.session.used_example_count]))
        return trainer.get_trained_weights()

    options = network.create_options(create_weights=record_indices)
    await network.contribute(state, options)
    await network.operator.revert_version(1, "Test")
    await network.contribute(state, options)
    assert len(turn_indices) == 2 and not set.intersection(*turn_indices)
