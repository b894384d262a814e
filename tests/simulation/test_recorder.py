import pytest

from mirelay.client.calls import Attempt
from mirelay.client.network_client import ByteRange
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.errors import ErrorBody, ErrorCode
from mirelay.protocol.records import Version
from mirelay.protocol.signing import SigningKey
from mirelay.simulation.checker.exchanges import find_interrupted_requests
from mirelay.simulation.history import History, HistoryWriter
from mirelay.simulation.recorder import ExchangeRecorder
from tests.client.mock_network import MockNetwork


@pytest.fixture
def record_attempts(tmp_path):
    def record(*field_sets):
        writer = HistoryWriter(tmp_path, "client")
        recorder = ExchangeRecorder(writer, "client")
        defaults = {"method": "GET", "replica_id": 0, "start_time": 1.0, "min_index": 0}
        for fields in field_sets:
            recorder(Attempt(**defaults | {"request": None, "status": 200, "index": 5} | fields))
        writer.close()
        return History.load(tmp_path).records

    return record


def test_json_bodies_are_recorded_and_binary_bodies_are_not(record_attempts):
    page, refusal, blob = record_attempts(
        {"path": "/v1/versions?start=0", "response": [Version(0, None, "hash")]},
        {"path": "/v1/turns/9", "status": 404, "error": ErrorBody(ErrorCode.NOT_FOUND, "text")},
        {"path": "/v1/blobs/hash", "status": 206, "response": ByteRange(b"data", 4, 0)},
    )
    assert (page.path, page.response[0]["weights_hash"]) == ("/v1/versions", "hash")
    assert refusal.response["code"] == "not_found"
    assert (blob.ledger_index, blob.response) == (5, None)


def test_discarded_response_has_an_unknown_outcome(record_attempts):
    (exchange,) = record_attempts({"path": "/v1/head", "failure": "ledger index 5 is below 6"})
    assert (exchange.status, exchange.ledger_index) == (None, None)


def test_repeated_polls_are_compacted_without_hiding_a_regression(record_attempts):
    reply = PresenceReply(QueueState.WAITING, 100, 0, 0, "hash")
    polls = [{"path": "/v1/presence", "index": index, "response": reply} for index in (5, 5, 6, 5)]
    assert [exchange.ledger_index for exchange in record_attempts(*polls)] == [5, 6, 5]


async def test_request_is_in_the_history_before_a_replica_receives_it(tmp_path):
    interrupted_ids = []

    async def read_history(request, handler):
        if request.path == "/v1/requests":
            interrupted_ids.append(find_interrupted_requests(History.load(tmp_path)))
        return await handler(request)

    writer = HistoryWriter(tmp_path, "client")
    async with MockNetwork(tmp_path).serve() as network:
        network.intercept_all(read_history)
        async with network.create_client(observer=ExchangeRecorder(writer, "client")) as client:
            receipt = await client.submit_request(SigningKey(bytes(32)), JoinQueue())
    writer.close()
    assert interrupted_ids[0] == interrupted_ids[-1] == {receipt.request_id}
    assert find_interrupted_requests(History.load(tmp_path)) == set()
