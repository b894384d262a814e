"""The history follows the order of the submissions, which differs from that of the turn ids."""

from mirelay.protocol import commands
from mirelay.protocol.reasons import Reason
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.validator import history
from tests.support.findings import HARM
from tests.support.networks import connect_network, run_replicas

COPY = Reason("copied_delta", {"value": "0.9", "limit": "0.5", "is_inconclusive": 1})
# In the order of the submissions: the turn id, the gate's finding, the expected earlier turns that
# were accepted or refused as copies, and the expected count of inconclusive siblings.
SUBMISSIONS = [
    (7, COPY, [], 0),
    (3, None, [7], 1),
    (8, COPY, [7, 3], 0),
    (2, HARM, [7, 3, 8], 1),
    (5, COPY, [7, 3, 8], 1),
    (1, None, [7, 3, 8, 5], 2),
    (6, None, [7, 3, 8, 5, 1], 0),
    (4, None, [7, 3, 8, 5, 1, 6], 0),
]


async def read_history(reader, turn):
    lineage = (await reader.fetch_ancestry(turn.parent_version)).lineage
    turn_ids = [item.turn_id for item in await reader.list_submissions(turn, lineage)]
    return turn_ids, await reader.count_inconclusive_siblings(turn)


async def test_history_of_turns_that_end_out_of_order(tmp_path, monkeypatch):
    with run_replicas(tmp_path, 1, {"pipeline_depth": 4}) as cluster:
        async with connect_network(cluster, tmp_path) as network:
            client, reader = network.client, history.HistoryReader(network.client)
            members = [await network.add_contributor() for _ in SUBMISSIONS]
            turns = [await member.start_turn() for member in members]
            for turn_id, finding, *expected in SUBMISSIONS:
                await members[turn_id - 1].submit_turn(turns[turn_id - 1])
                turn = await client.get_turn(turn_id)
                assert await read_history(reader, turn) == tuple(expected)
                report = commands.ReportGate(turn_id, compute_subject_hash(turn), finding)
                await network.validator.send_request(report)

            for turn_id, _, *expected in SUBMISSIONS:  # As in an audit by another validator.
                turn = await client.get_turn(turn_id)
                assert await read_history(history.HistoryReader(client), turn) == tuple(expected)
            monkeypatch.setattr(history, "_SEARCHED_TURN_COUNT", 1)
            assert await read_history(reader, turn) == ([3, 1, 6], 0)
