import json
from types import SimpleNamespace

import msgspec
import pytest

from mirelay.protocol.api import Presence
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import Purpose
from mirelay.replica.signed_messages import admit_message
from tests.ledger.driver import HOLDER


@pytest.mark.parametrize(
    ("client_version", "expected_text"),
    [(1, "Upgrade Mirelay"), (4, "Upgrade Mirelay"), (5, "unknown field"), ("1", "unknown field")],
)
def test_removed_field_tells_only_an_outdated_client_to_upgrade(client_version, expected_text):
    core = SimpleNamespace(
        get_ledger=lambda: SimpleNamespace(has_retired_rules=False), network_id="a" * 64
    )
    presence = {"device_id": "a", "sequence": 1, "ready_in_ms": 0, "client_version": client_version}
    message = HOLDER.sign_text(core.network_id, Purpose.PRESENCE, json.dumps(presence))
    decoder = msgspec.json.Decoder(Presence)
    with pytest.raises(RequestError, match=expected_text) as refusal:
        admit_message(core, msgspec.json.encode(message), Purpose.PRESENCE, decoder)
    assert refusal.value.code == "malformed_request"
