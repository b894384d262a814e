"""A replacement commits no address that clients cannot decode."""

import pytest

from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.network import Role


@pytest.mark.slow
async def test_invalid_internationalized_name_is_refused(start_network, tmp_path):
    network = await start_network(3)
    operator, path = network.operator, tmp_path / "successor"
    with pytest.raises(ValueError, match="invalid `xn--` label"):
        await replace_replica(operator, 2, path, {"host": "xn--mller-k.invalid"})
    member = await replace_replica(operator, 2, path, {"host": "xn--mller-kva.invalid"})
    network.cluster.kill_node(Role.REPLICA, 2)  # It would exit with an error.
    assert member.generation == 1
