import msgspec
import numpy as np
import pytest

from mirelay.client.errors import InvalidResponseError
from mirelay.client.exports import export_ledger, export_model
from mirelay.ledger.verification import verify_ledger
from mirelay.weights.snapshot import load_weights
from tests.ledger.driver import forge_entry


@pytest.fixture
def output_path(tmp_path):
    (tmp_path / "output").mkdir()
    return tmp_path / "output" / "export"


async def test_ledger_export_verifies_offline(mock, client, output_path):
    mock.append_entries(20)
    head = await export_ledger(client, output_path)
    summary = verify_ledger(output_path.read_bytes().splitlines())
    assert (summary.entry_count, summary.ledger_hash) == (21, head.ledger_hash)


@pytest.mark.parametrize("index", [3, 20])
@pytest.mark.parametrize("is_rehashed", [False, True])
async def test_altered_entry_leaves_the_previous_export(
    mock, client, output_path, index, is_rehashed
):
    mock.append_entries(20)
    entry = forge_entry(mock.entries[index], time_ms=999)
    entry_hash = entry.hash if is_rehashed else mock.entries[index].hash
    mock.entries[index] = msgspec.structs.replace(entry, hash=entry_hash)
    output_path.write_text("previous")
    with pytest.raises(InvalidResponseError, match="hash"):
        await export_ledger(client, output_path)
    assert [path.read_text() for path in output_path.parent.iterdir()] == ["previous"]


async def test_model_export_averages_the_surviving_lineage(mock, client, output_path):
    mock.append_turns(9)
    mock.append_restore(7)
    mock.append_turns(2)
    result = await export_model(client, output_path, 12, version_count=8)
    assert result.averaged_versions == (2, 3, 4, 5, 6, 7, 11, 12)
    expected = np.mean([mock.weights[item].parameters for item in result.averaged_versions], axis=0)
    np.testing.assert_allclose(load_weights(output_path).parameters, expected, atol=1e-5)
    assert list(output_path.parent.iterdir()) == [output_path]


async def test_export_of_one_version_is_exact(mock, client, output_path):
    mock.append_turns(3)
    result = await export_model(client, output_path, 2)
    assert result.weights_hash == mock.versions[2].weights_hash
    assert output_path.read_bytes() == mock.encode_snapshot(2)
