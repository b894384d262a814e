from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from mirelay.simulation.protocol_cheaters.challengers import Challenger


async def test_self_challenger_skips_a_turn_that_was_not_accepted(tmp_path):
    client = AsyncMock()
    client.get_account.return_value = SimpleNamespace(turn_ids=(1,))
    client.get_turn.return_value = SimpleNamespace(version=None)
    await Challenger(client, Mock(weights_directory=tmp_path), tmp_path, 0).expose_own_backdoor()
    client.submit_request.assert_not_called()
