"""Replicas and clients rebuild scaled versions, and the author's examples stay used."""

from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.state import StateDirectory
from tests.support.networks import connect_network, run_replicas


async def test_scaled_versions_replay_everywhere(tmp_path):
    used_examples = UsedExamples(StateDirectory(tmp_path))
    with run_replicas(tmp_path, 1) as cluster:
        async with connect_network(cluster, tmp_path) as network:
            contributor = await network.add_contributor()
            follower = WeightsSynchronizer(network.client, tmp_path / "follower")
            await follower.get_weights(0)
            for scale_percent in (25, 100, 75):
                await contributor.submit_turn(turn := await contributor.start_turn())
                await network.validator.report_gate(turn.turn_id, scale_percent=scale_percent)
                turn = await network.wait_for_turn(turn.turn_id, lambda item: item.version)
                assert (turn.version_hash == turn.submission.weights_hash) == (scale_percent == 100)
                packed_id = scale_percent.to_bytes(8, "little")
                used_examples.add_submission(turn.version, turn.submission.weights_hash, packed_id)
            assert (await follower.get_weights(3)).compute_hash() == turn.version_hash
            await used_examples.update_from_lineage(network.client)
            assert used_examples.ids.tolist() == [25, 100, 75]
            await network.check_weights(0)
            await network.audit_ledger()
