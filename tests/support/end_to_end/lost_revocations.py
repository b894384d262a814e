import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.protocol.commands import ReportGate
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.reasons import Reason
from mirelay.storage.keys import load_key
from tests.support.end_to_end.revocation import poll_as_validator


async def require_revoked_validator(invite, directory):
    with pytest.raises(RequestError) as error:
        await poll_as_validator(directory)
    assert error.value.code is ErrorCode.MEMBER_REPLACED
    report = ReportGate(1, "0" * 64, Reason("no_benefit"))
    async with NetworkClient(invite) as client:
        await client.get_network()
        with pytest.raises(RequestError) as error:
            await client.submit_request(load_key(directory / "signing-key.json"), report)
    assert error.value.code is ErrorCode.UNAUTHORIZED
