"""Downloads and spilled weights together stay within the contributor's limit."""

import shutil
from types import SimpleNamespace

import psutil
import pytest

from mirelay.cli.sessions import Session
from mirelay.client import synchronizer
from mirelay.contributor import spilling
from mirelay.contributor.check import resources
from mirelay.contributor.head_tracker import HeadTracker
from mirelay.contributor.requirements import Limits
from mirelay.contributor.state import StateDirectory
from tests.client.mock_network import MockNetwork
from tests.contributor.scripted import CrashingContributor


@pytest.mark.parametrize(("snapshot_count", "has_session"), [(3, True), (3.75, True), (3, False)])
async def test_follower_counts_its_spilled_weights(
    tmp_path, monkeypatch, snapshot_count, has_session
):
    monkeypatch.setattr(spilling, "MIN_SPILL_BYTES", 1)
    directory, spill_counts, apply_segments = tmp_path / "weights", [], synchronizer.apply_segments

    def measure_and_apply(*arguments, **options):
        mappings = psutil.Process().memory_maps(grouped=False)
        spill_count = sum(str(directory) in item.path for item in mappings)
        file_bytes = sum(path.stat().st_size for path in directory.iterdir())
        assert file_bytes + spill_count * snapshot_bytes <= max_bytes
        spill_counts.append(spill_count)
        apply_segments(*arguments, **options)

    monkeypatch.setattr(synchronizer, "apply_segments", measure_and_apply)
    async with MockNetwork(tmp_path).serve() as mock, mock.create_client() as client:
        mock.append_turns(40)
        snapshot_bytes = len(mock.encode_snapshot(0))
        max_bytes = int(snapshot_count * snapshot_bytes)
        follower, bases = HeadTracker(client, directory, max_bytes), []
        for version in range(41):
            await follower.obtain_version(version, has_session=has_session)
            bases = [*bases[-1:], follower.head]  # A session holds its base until it rebases.
            assert follower.head.weights_hash == mock.versions[version].weights_hash
    assert max(spill_counts) == (2 if has_session else 0)


async def test_own_files_count_as_available_disk_space(tmp_path, monkeypatch):
    monkeypatch.setattr(spilling, "MIN_SPILL_BYTES", 1)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=0))
    state = StateDirectory(tmp_path)
    state.weights_directory.mkdir()
    state.submission_path.write_bytes(bytes(100))
    weights = MockNetwork(tmp_path).weights[0].copy()
    spilling.spill_weights(weights, state.weights_directory)
    assert resources.measure_available_disk_bytes(state) == 100 + weights.parameters.nbytes
    del weights
    assert resources.measure_available_disk_bytes(state) == 100


@pytest.mark.slow
async def test_assigned_turn_resumes_despite_a_low_estimate_of_memory(network, monkeypatch):
    state = await network.create_account()
    await network.operator.change_parameters(
        {"lease_ms": 30_000, "window_ms": 60_000}, "A long lease"
    )
    with pytest.raises(InterruptedError):
        await network.contribute(state, contributor_type=CrashingContributor)
    monkeypatch.setattr(resources, "measure_available_memory_bytes", lambda: 0)
    with state.lock_device() as device:
        await Session(device, network.directory, None, Limits()).verify_contribution(None)
    (turn,) = await network.contribute(state)
    assert (turn.turn_id, turn.version) == (1, 1)
