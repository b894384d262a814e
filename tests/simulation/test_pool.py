"""The pool of processes that serves the contributors of a real dataset."""

from types import SimpleNamespace

from mirelay.protocol.events import VoucherRedeemed
from mirelay.simulation.actors.pool import PoolObserver, assign_processes
from mirelay.simulation.machines.stages import Stage, derive_stage_key


def test_refused_collections_do_not_unbalance_the_processes():
    assert assign_processes([5, 1, 5, 1, 5, 1, 5], 5, process_count=2)[::2] == [0, 1, 0, 1]


def test_pool_is_exhausted_once_every_process_has_announced_its_end():
    shares = {"a": "honest-0", "b": "honest-0", "c": "honest-1"}
    plans = [SimpleNamespace(account_id=i, share=s, behavior="honest") for i, s in shares.items()]
    observer = PoolObserver("network", plans)

    def announce_end(name):
        key = derive_stage_key("network", name, Stage.COLLECTIONS_SERVED)
        observer.apply_entries([SimpleNamespace(events=[VoucherRedeemed(key.public_key, "")])])

    assert observer.is_ready({"b", "c"})
    assert not observer.is_ready({"a", "b"})
    announce_end("honest-1")  # Its only collection was refused, so it never had a ticket.
    assert (observer.is_ready({"a"}), observer.is_exhausted) == (True, False)
    announce_end("honest-0")
    assert observer.is_exhausted
