"""What a replica keeps in memory for each version, counted in allocated bytes."""

import tracemalloc

from mirelay.protocol.types import BlobReference
from mirelay.replica.blobs.inventory import BlobInventory
from tests.ledger.driver import compute_hash
from tests.support.known_bugs import expect_failure

VERSION_COUNT = 10_000  # More than any cache of a replica holds.


@expect_failure("F1562: the inventory keeps the name and size of every unarchived blob")
def test_inventory_does_not_grow_with_the_chain():
    inventory, allocated_bytes = BlobInventory({}), []
    tracemalloc.start()
    try:
        for index in range(1, 2 * VERSION_COUNT + 1):
            inventory.record_stored(blob := BlobReference(compute_hash(str(index)), 10_000))
            inventory.add_names(index, [blob])
            inventory.settle_entries(index)
            if index % VERSION_COUNT == 0:
                allocated_bytes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert allocated_bytes[1] <= 1.25 * allocated_bytes[0]
