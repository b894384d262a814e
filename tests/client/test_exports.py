import msgspec
import numpy as np
import pytest

from mirelay.client.averages import AverageReader
from mirelay.client.errors import InvalidResponseError
from mirelay.client.exports import export_ledger, export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.ledger.verification import verify_ledger
from tests.ledger.driver import forge_entry
from tests.support.averages import compute_expected_average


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


async def test_average_has_the_surviving_lineage_in_any_order_of_reads(mock, client, tmp_path):
    mock.append_turns(9)
    mock.append_restore(7)
    mock.append_turns(2)
    reader = AverageReader(client, WeightsSynchronizer(client, tmp_path), tmp_path)
    lineages = {3: [1, 2, 3], 9: [*range(1, 10)], 10: [*range(1, 8)], 12: [*range(1, 8), 11, 12]}
    for version in 3, 9, 12, 10, 12:
        average = await reader.get_average(version)
        assert average.list_versions() == lineages[version]
        values = [mock.weights[item].parameters for item in lineages[version]]
        expected = compute_expected_average(values)
        np.testing.assert_allclose(average.weights.parameters, expected, atol=1e-5)


async def test_export_of_one_version_is_exact(mock, client, output_path):
    mock.append_turns(3)
    result = await export_model(client, output_path, 2)
    assert result.weights_hash == mock.versions[2].weights_hash
    assert output_path.read_bytes() == mock.encode_snapshot(2)
    assert list(output_path.parent.iterdir()) == [output_path]
