import msgspec
import pytest

from mirelay.client.calls import Response, create_json_decoder
from mirelay.ledger.overview import create_network_status
from mirelay.protocol.api import NetworkStatus
from mirelay.protocol.commands import REQUEST_DECODER, ChangeParameters
from tests.ledger.driver import LedgerDriver, create_genesis


def add_fields(value):
    if isinstance(value, dict):
        return {"new_field": [{}], **{key: add_fields(item) for key, item in value.items()}}
    return list(map(add_fields, value)) if isinstance(value, list | tuple) else value


def decode_status(fields):
    return create_json_decoder(NetworkStatus)(Response(0, {}, msgspec.json.encode(fields)))


def test_reply_may_gain_fields_at_every_depth_but_not_change_a_type():
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    status = create_network_status(driver.state)
    fields = add_fields(msgspec.to_builtins(status))
    assert decode_status(fields) == status
    with pytest.raises(msgspec.ValidationError, match="version"):
        decode_status({**fields, "version": "1"})


def test_signed_request_may_not_gain_a_field():
    fields = msgspec.to_builtins(ChangeParameters(1, create_genesis().parameters, ""))
    fields["parameters"]["new_field"] = 1
    with pytest.raises(msgspec.ValidationError, match="new_field"):
        REQUEST_DECODER.decode(msgspec.json.encode(fields))
