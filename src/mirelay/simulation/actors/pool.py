"""Follows the honest contributors' processes through the ledger, on whichever machine they run."""

from collections import defaultdict
from collections.abc import Iterable, Sequence, Set

from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.events import VoucherRedeemed
from mirelay.simulation.actors.config import AccountPlan
from mirelay.simulation.machines.stages import Stage, derive_stage_key
from mirelay.simulation.scenario import CHALLENGER_BEHAVIORS, HONEST


def assign_processes(
    sizes: Sequence[int], turn_example_count: int, process_count: int
) -> list[int]:
    """Return a process index for each collection, so that all processes have equally many turns.

    Otherwise a run would end with one process, whose downloads no other turn overlaps.
    """
    indices, turn_count = [], 0
    for size in sizes:
        indices.append(turn_count % process_count)
        turn_count += size >= turn_example_count
    return indices


def group_honest_plans(plans: Iterable[AccountPlan]) -> dict[str, list[AccountPlan]]:
    """Return the accounts of each process, in the order in which it serves them."""
    groups = defaultdict(list)
    for plan in plans:
        if plan.behavior == HONEST:
            groups[plan.share].append(plan)
    return groups


class PoolObserver:
    def __init__(self, network_id: str, plans: Sequence[AccountPlan]) -> None:
        self._scripted_ids = {
            plan.account_id
            for plan in plans
            if plan.behavior not in (HONEST, *CHALLENGER_BEHAVIORS) and plan.release_version == 0
        }
        # The accounts of each unfinished process, by the account that will announce its end.
        self._account_ids = {
            derive_stage_key(network_id, name, Stage.COLLECTIONS_SERVED).public_key: {
                plan.account_id for plan in group
            }
            for name, group in group_honest_plans(plans).items()
        }

    @property
    def is_exhausted(self) -> bool:
        return not self._account_ids

    def is_ready(self, queued_ids: Set[str]) -> bool:
        """Return whether each unfinished process and each account of version 0 has had a ticket."""
        return self._scripted_ids <= queued_ids and not any(
            map(queued_ids.isdisjoint, self._account_ids.values())
        )

    def apply_entries(self, entries: Iterable[LedgerEntry]) -> None:
        for entry in entries:
            for event in entry.events:
                if isinstance(event, VoucherRedeemed):
                    self._account_ids.pop(event.account_id, None)
