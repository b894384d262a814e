"""What a replica has received before an exclusion never becomes public (F1735)."""

import aiohttp
import pytest

from mirelay.client.transfers import describe_blob
from mirelay.contributor.submission import SelfCheckError
from mirelay.protocol.api import UploadDeclaration
from mirelay.protocol.signing import Purpose
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.scheduling.leases import get_partial_name
from tests.contributor.network import BALANCE, run_network
from tests.contributor.scripted import ScriptedContributor
from tests.support.waiting import wait_until


@pytest.mark.slow
@pytest.mark.parametrize("is_complete", [False, True])
async def test_upload_of_a_withdrawn_turn_is_never_served_and_is_deleted(tmp_path, is_complete):
    async def count_copies():
        paths = (tmp_path / "network").rglob("*")
        names = (hashes[0], get_partial_name(1, hashes[0]))
        return sum(any(name in path.name for name in names) for path in paths)

    class ExcludingContributor(ScriptedContributor):
        async def upload_result(self, turn, result):
            reference = describe_blob(segment := result.segments[0])
            declaration = UploadDeclaration(turn.turn_id, 0, reference)
            message = self.key.sign(self.client.network_id, Purpose.UPLOAD, declaration)
            await self.client.upload_chunk(message, 0, segment if is_complete else segment[:100])
            hashes.append(reference.hash)
            assert await count_copies() > 0
            raise SelfCheckError("You have excluded one of its examples.")

    hashes = []
    async with run_network(tmp_path) as network:
        state = await network.create_account()
        (turn,) = await network.contribute(state, None, ExcludingContributor)
        assert (turn.submission, (await network.get_account(state)).balance) == (None, BALANCE)
        async with aiohttp.ClientSession() as session:
            url = f"{state.load_invite().urls[0]}/v1/blobs/{hashes[0]}"
            context = create_client_context(state.load_invite().ca_pem)
            async with session.get(url, ssl=context) as response:
                assert response.status == 404
        await wait_until(count_copies, lambda count: count == 0)
