"""A replacement commits no address that clients cannot decode."""

import pytest

from mirelay.operator.replacement import replace_replica


async def test_invalid_internationalized_name_is_refused(start_network, tmp_path):
    operator, path = (await start_network(3)).operator, tmp_path / "successor"
    with pytest.raises(ValueError, match="invalid `xn--` label"):
        await replace_replica(operator, 2, path, {"host": "xn--mller-k.invalid"})
    member = await replace_replica(operator, 2, path, {"host": "xn--mller-kva.invalid"})
    assert member.generation == 1
