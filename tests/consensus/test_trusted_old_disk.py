"""An open bug: `--trust-disk` is an assertion that no replica can check."""

import pytest

from mirelay.consensus.node import RaftNode
from tests.consensus.checker import ViolationError
from tests.consensus.test_safety import start_cluster


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="F854: an old disk is trusted")
def test_trusted_old_disk_loses_no_committed_entry():
    cluster = start_cluster(3, RaftNode)
    old_store = cluster.machines[1].store.copy()
    cluster.stop_replica(2)
    index = cluster.propose_payload(0, b"acknowledged")
    cluster.run_until(lambda: cluster.get_node(0).commit_index == index)
    cluster.stop_replica(0)
    cluster.replace_disk(1, old_store)
    cluster.stop_replica(1)
    cluster.start_replica(1, is_override=True)
    cluster.start_replica(2)
    cluster.timerless_ids = set()
    cluster.run_for(10_000)
