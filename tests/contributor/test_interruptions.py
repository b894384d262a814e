"""Sleep, address changes, crashes, copies and outages cost nothing, and pay a turn at most once."""

import asyncio
import shutil
import signal
import sys

import msgspec
import psutil
import pytest

from mirelay.client.transfers import describe_blob
from mirelay.contributor.state import Device, StateDirectory
from mirelay.contributor.submission import EncodedTurn, save_encoded_turn
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.records import Outcome, Turn
from mirelay.protocol.signing import Purpose
from mirelay.simulation.cluster.processes import ProcessGroup
from tests.contributor.network import BALANCE, run_in_background, run_network
from tests.contributor.roaming_link import RoamingLink
from tests.contributor.scripted import (
    HeldTraining,
    ScriptedContributor,
    wait_for_condition,
)
from tests.support.commands import run_mirelay_process
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


class CrashError(Exception):
    pass


async def check_single_payment(network, state):
    settlement = (await network.wait_for_turn(1)).settlement
    account = await network.get_account(state)
    assert settlement.outcome is Outcome.PAID
    assert (account.turn_ids, account.balance) == ((1,), BALANCE + settlement.reward)
    assert (await network.client.get_head()).version == 1


async def wait_for_ledger_time(network, duration_ms):
    end_ms = (await network.client.get_status()).time_ms + duration_ms
    await wait_until(
        network.client.get_status, lambda status: status.time_ms >= end_ms or not status.open_turns
    )


async def test_process_sleeps_shorter_and_longer_than_its_lease(tmp_path):
    async with run_network(tmp_path, lease_ms=6000) as network:
        state = await network.create_account()
        arguments = [
            "contribute",
            network.create_options(turn_count=32).data_path,
            "--directory",
            state.path,
        ]
        arguments.append("--allow-battery")
        command = [sys.executable, "-m", "tests.contributor.sleeping_process", *arguments]
        with ProcessGroup() as group:
            process = group.start_process(command, tmp_path / "contributor.log")

            async def wait_until_suspended():
                await wait_until(
                    lambda: asyncio.to_thread(psutil.Process(process.pid).status),
                    lambda status: status == psutil.STATUS_STOPPED,
                )

            await wait_until_suspended()
            await wait_for_ledger_time(network, 1000)
            process.send_signal(signal.SIGCONT)
            paid = (await network.wait_for_turn(1)).settlement
            await wait_until_suspended()
            exit_code, _, stderr = await run_mirelay_process(*arguments)
            assert (exit_code, "in use by another process" in stderr) == (1, True)
            expired = (await network.wait_for_turn(2)).settlement
            process.send_signal(signal.SIGCONT)
            await wait_until_suspended()  # It has queued again, and holds its third turn.
            account = await network.get_account(state)
            process.kill()

        assert (paid.outcome, expired.reward) == (Outcome.PAID, 0)
        assert expired.outcome in (Outcome.ABANDONED, Outcome.VOIDED)
        assert account.turn_ids == (1, 2, 3)
        assert account.balance == BALANCE + paid.reward - 400
        assert (await network.client.get_head()).version == 1


async def test_turn_survives_address_changes_that_silence_or_reset_its_connections(network):
    state, training = await network.create_account(), HeldTraining()
    invite = state.load_invite()
    async with RoamingLink(int(invite.urls[0].rpartition(":")[2])) as link:
        state.initialize(msgspec.structs.replace(invite, urls=(link.url,)))
        options = network.create_options(before_step=training)
        async with run_in_background(network.contribute(state, options)) as task:
            await training.is_started.wait()
            link.change_address(is_reset=False)
            await wait_for_ledger_time(network, 4500)  # Longer than the lease.
            link.change_address(is_reset=True)
            training.is_released.set()
            await task
    await check_single_payment(network, state)


async def test_turn_survives_crashes_within_its_upload_and_after_its_submission(tmp_path):
    class CrashingContributor(ScriptedContributor):
        async def sign_off(self):
            pass

    class UploadCrash(CrashingContributor):
        async def upload_result(self, turn, encoded):
            await wait_for_condition(self.device.directory.submission_path.exists)
            declaration = UploadDeclaration(encoded.turn_id, 0, describe_blob(encoded.segments[0]))
            message = self.key.sign(self.client.network_id, Purpose.UPLOAD, declaration)
            await self.client.upload_chunk(message, 0, encoded.segments[0][:100])
            raise CrashError

    class SubmissionCrash(CrashingContributor):
        async def submit_result(self, turn, encoded):
            await super().submit_result(turn, encoded)
            raise CrashError

        async def send_poll(self):
            """A poll that shows the submission before its receipt would cancel `submit_result`."""
            reply = await super().send_poll()
            if reply.turn is not None and reply.turn.submission is not None:
                raise CrashError
            return reply

    async with run_network(tmp_path, has_validator=False, lease_ms=8000) as network:
        state = await network.create_account()
        async with network.run_validator():
            with pytest.raises(CrashError):
                await network.contribute(state, None, UploadCrash)
        options = network.create_options(before_step=lambda: pytest.fail("It trained again."))
        with pytest.raises(CrashError):
            await network.contribute(state, options, SubmissionCrash)
        is_resumed = asyncio.Event()

        class ResumedContributor(ScriptedContributor):
            async def send_poll(self):
                reply = await super().send_poll()
                is_resumed.set()
                return reply

        async with run_in_background(
            network.contribute(state, options, ResumedContributor)
        ) as task:
            await is_resumed.wait()
            async with network.run_validator():
                await task
                await check_single_payment(network, state)


async def test_submission_saved_before_a_ledger_restore_is_not_reused(network):
    state = await network.create_account()
    encoded = EncodedTurn(1, "1" * 64, (b"for another parent",), "0" * 64, bytes(8))
    turn = Turn(1, state.load_key().public_key, 0, encoded.parent_hash, 400, 0, 1, 0)
    save_encoded_turn(state.submission_path, turn, encoded)
    await network.contribute(state)
    await check_single_payment(network, state)


async def test_copy_of_a_running_directory_waits_for_its_original(network, caplog):
    state, training = await network.create_account(), HeldTraining()
    copy_options = network.create_options(before_step=lambda: pytest.fail("The copy trained."))
    options = network.create_options(seed=1, before_step=training)
    async with run_in_background(network.contribute(state, options)) as task:
        await training.is_started.wait()
        copy = StateDirectory(shutil.copytree(state.path, network.directory / "copy"))
        async with run_in_background(network.contribute(copy, copy_options)):
            await wait_until(lambda: asyncio.sleep(0, caplog.text), lambda text: "waits" in text)
        training.is_released.set()
        await task
        await check_single_payment(network, state)


async def test_clone_of_a_running_disk_and_its_original_submit_one_version(network, monkeypatch):
    # Unlike a copy of the files, a disk image keeps the times on which the device id depends.
    monkeypatch.setattr(Device, "device_id", property(lambda device: device._content.device_id))
    state, trainings = await network.create_account(), (HeldTraining(), HeldTraining())
    options = [network.create_options(before_step=training) for training in trainings]
    async with run_in_background(network.contribute(state, options[0])):
        await trainings[0].is_started.wait()
        copy = StateDirectory(shutil.copytree(state.path, network.directory / "copy"))
        # The copy has the same device id and higher sequence numbers, so it takes over.
        async with run_in_background(network.contribute(copy, options[1])) as task:
            await trainings[1].is_started.wait()
            for training in trainings:
                training.is_released.set()
            await task
            await check_single_payment(network, state)


async def test_outage_of_the_majority_beyond_lease_and_timeout_costs_nothing(tmp_path):
    parameters = {"turn_duration_ms": 1000, "turn_timeout_ms": 7000}
    async with run_network(tmp_path, replica_count=3, **parameters) as network:
        state, training = await network.create_account(), HeldTraining()
        options = network.create_options(before_step=training)
        async with run_in_background(network.contribute(state, options)) as task:
            await training.is_started.wait()
            leader_id = (await network.client.get_replica_status(0)).leader_id
            stopped_ids = [index for index in range(3) if index != leader_id]
            for index in stopped_ids:
                await network.stop_replica(index)
            training.is_released.set()
            await asyncio.sleep(7.5)  # The duration of the fault.
            for index in stopped_ids:
                await network.start_replica(index)
            await task
        await check_single_payment(network, state)
