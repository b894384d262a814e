"""Downloads and spilled weights together stay within the contributor's limit."""

import psutil
import pytest

from mirelay.client import synchronizer
from mirelay.contributor import spilling
from mirelay.contributor.following import Follower
from tests.client.mock_network import MockNetwork


@pytest.mark.parametrize("snapshot_count", [3, 3.75])
async def test_follower_counts_its_spilled_weights(tmp_path, monkeypatch, snapshot_count):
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
        follower, bases = Follower(client, directory, max_bytes), []
        for version in range(41):
            await follower.obtain_version(version)
            bases = [*bases[-1:], follower.head]  # A session holds its base until it rebases.
            assert follower.head.weights_hash == mock.versions[version].weights_hash
    assert max(spill_counts) == 2
