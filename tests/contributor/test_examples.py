import tracemalloc
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from mirelay.contributor.examples import ExampleOrder, UsedExamples
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.protocol.records import Version


def create_order(ids):
    return ExampleOrder(np.array(ids, np.uint64), np.random.default_rng(0))


def list_unused_ids(ids, directory):
    indices = create_order(ids).list_unused_indices(UsedExamples(directory).ids)
    return sorted(ids[index] for index in indices)


def test_used_examples_stay_used_when_the_dataset_changes(tmp_path):
    directory, largest_id = StateDirectory(tmp_path), 2**64 - 1
    packed_ids = create_order([50, 10, largest_id, 30]).pack_ids(np.arange(3))
    for _ in range(2):
        UsedExamples(directory).add_submission(1, "a", packed_ids)
    assert len(UsedExamples(directory).ids) == 3
    assert list_unused_ids([60, 30, 10, 5, 60], directory) == [5, 30, 60]
    assert list_unused_ids([largest_id, largest_id - 1], directory) == [largest_id - 1]
    assert list_unused_ids([], directory) == []


class MockClient:
    """In `chain`, a letter is a version's weights hash, and a digit restores that version."""

    def __init__(self, chain):
        self.requested_starts, self._versions = [], [Version(0, None, "initial")]
        for number, item in enumerate(chain, 1):
            restored = int(item) if item.isdigit() else None
            weights_hash = item if restored is None else self._versions[restored].weights_hash
            self._versions.append(
                Version(number, number - 1, weights_hash, restored_version=restored)
            )

    async def get_versions(self, start):
        self.requested_starts.append(start)
        return self._versions[start : start + 2]


def pack_id(example_id):
    return example_id.to_bytes(8, "little")


@pytest.mark.parametrize(
    ("chains", "expected_ids"),
    [
        pytest.param(["axb", "axbyz"], [1, 3], id="accepted"),
        pytest.param(["ax"], [1], id="refused"),
        pytest.param(["axy"], [1], id="replaced by the standby"),
        pytest.param(["ax", "axb"], [1, 3], id="accepted after an update"),
        pytest.param(["axb", "axby2z"], [1], id="overturned"),
        pytest.param(["axby", "axby3z"], [1, 3], id="child overturned"),
        pytest.param(["axby", "axbyz0"], [], id="ancestor reverted"),
        pytest.param(["axb1y", "axb1y3"], [1, 3], id="revert undone"),
        pytest.param(["axbyz", "ax"], [1], id="lost in a restore"),
        pytest.param(["axb", "axyz"], [1], id="number reused after a restore"),
    ],
)
async def test_only_submissions_in_the_lineage_use_examples(tmp_path, chains, expected_ids):
    directory = StateDirectory(tmp_path)
    for version, weights_hash in [(1, "a"), (3, "b")]:
        UsedExamples(directory).add_submission(version, weights_hash, pack_id(version))
    for chain in chains:
        await UsedExamples(directory).update_from_lineage(MockClient(chain))
    assert list(UsedExamples(directory).ids) == expected_ids


async def test_update_reads_no_version_before_the_previous_head(tmp_path):
    directory, client = StateDirectory(tmp_path), MockClient("awxyz")
    UsedExamples(directory).add_submission(1, "a", pack_id(1))
    await UsedExamples(directory).update_from_lineage(MockClient("awx"))
    await UsedExamples(directory).update_from_lineage(client)
    assert min(client.requested_starts) == 3


async def test_ids_of_format_1_stay_used(tmp_path):
    directory = StateDirectory(tmp_path)
    content = {"format_version": 1, "packed_ids": pack_id(7)}
    directory.used_examples_path.write_bytes(msgspec.msgpack.encode(content))
    UsedExamples(directory).add_submission(1, "a", pack_id(1))
    await UsedExamples(directory).update_from_lineage(MockClient("x"))
    assert list(UsedExamples(directory).ids) == [7]


async def test_turn_allocates_no_copy_of_the_used_ids(tmp_path):
    directory, ids = StateDirectory(tmp_path), np.arange(1 << 21, dtype="<u8")
    submissions = [
        {"version_key": (1, "a"), "packed_ids": part.tobytes()} for part in np.split(ids, 1024)
    ]
    content = {"format_version": 2, "packed_ids": b"", "submissions": submissions}
    directory.used_examples_path.write_bytes(msgspec.msgpack.encode(content))
    order = create_order([0, len(ids) - 1, len(ids), len(ids) + 1])
    tracemalloc.start()
    try:
        used_examples = UsedExamples(directory)
        used_examples.add_submission(2, "b", pack_id(len(ids)))
        await used_examples.update_from_lineage(MockClient("ab"))
        assert list(order.list_unused_indices(*used_examples.read_id_arrays())) == [3]
        assert tracemalloc.get_traced_memory()[1] < ids.nbytes // 2
    finally:
        tracemalloc.stop()


def test_damaged_record_is_not_treated_as_empty(tmp_path):
    directory = StateDirectory(tmp_path)
    UsedExamples(directory).add_submission(1, "a", bytes(8))
    directory.used_examples_path.write_bytes(directory.used_examples_path.read_bytes()[:-1])
    with pytest.raises(StateError, match=r"used-examples\.msgpack"):
        UsedExamples(directory)


@pytest.mark.parametrize(("percents", "expected_ids"), [([100], []), ([40], [1]), ([40, 60], [])])
async def test_whole_inverse_releases_the_examples(tmp_path, percents, expected_ids):
    async def get_version_page(version):
        return SimpleNamespace(revert=SimpleNamespace(percent=percents[version - 4]))

    examples, client = UsedExamples(StateDirectory(tmp_path)), MockClient("axy")
    client.get_version_page = get_version_page
    examples.add_submission(1, "a", pack_id(1))
    await examples.update_from_lineage(client)
    for version in range(4, 5 + len(percents)):  # The last one is another turn.
        inverted_version = 1 if version - 4 < len(percents) else None
        record = Version(version, version - 1, str(version), inverted_version=inverted_version)
        client._versions.append(record)
        await examples.update_from_lineage(client)
    assert list(examples.ids) == expected_ids


def test_overtaken_result_keeps_its_hash_but_not_its_ids(tmp_path):
    """F2239: a voided turn may have submitted the same result."""
    directory = StateDirectory(tmp_path)
    examples = UsedExamples(directory)
    examples.add_submission(1, "a", pack_id(1))
    examples.add_submission(2, "b", pack_id(2), replaced_hash="a")
    assert UsedExamples(directory).has_submission("a")
    assert UsedExamples(directory).ids.tobytes() == pack_id(2)
