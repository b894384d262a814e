"""Promise 4: ledger time is no faster than the simulated time in which a majority exists."""

from tests.deterministic.checkers.violation import ViolationError

# The documented bounds. An outage between two quorum contacts counts for at most one step, and the
# clock trails real time by at most the election timeout, after which the leader steps down.
MAX_STEP_MS = 250
MAX_LAG_MS = 700


class LedgerTimeChecker:
    def __init__(self, world):
        self._world = world
        self._has_majority = False
        self._updated_ms = 0
        self._allowance_ms = 0
        self._min_excess_ms = 0

    def get_allowance(self):
        """Return how far ledger time may have advanced since the start."""
        elapsed_ms = self._world.now_ms - self._updated_ms
        return self._allowance_ms + (
            elapsed_ms if self._has_majority else min(elapsed_ms, MAX_STEP_MS)
        )

    def update_majority(self):
        """Call this after each change of a process or a link."""
        world = self._world
        running = [m for m in world.all_machines if m.process and not m.process.is_paused]
        has_majority = any(
            len({other.identity.index for other in running if world.are_connected(machine, other)})
            > world.replica_count // 2
            for machine in running
        )
        if has_majority != self._has_majority:
            self._allowance_ms, self._updated_ms = self.get_allowance(), world.now_ms
            self._has_majority = has_majority

    def check_entry(self, entry, allowance_ms):
        """Bound the time since every earlier entry. `allowance_ms` is as of the proposal."""
        excess_ms = entry.time_ms - allowance_ms
        if (gain_ms := excess_ms - self._min_excess_ms) > MAX_LAG_MS:
            raise ViolationError(
                "fast_clock", f"entry {entry.index} counts {gain_ms} ms without a majority"
            )
        self._min_excess_ms = min(self._min_excess_ms, excess_ms)
