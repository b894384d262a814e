"""Before the mixed faults, only members misbehave. That must cost no honest member its turn."""

from msgspec.structs import replace

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.faulty_contributor import FaultyContributor
from tests.deterministic.network_definition import PARAMETERS
from tests.deterministic.simulator import Simulation

_HOSTILE_COUNT = 6


class Schedule(Simulation):
    def create_parameters(self, seed):
        """An honest member needs a fraction of the default slot."""
        return replace(super().create_parameters(seed), slot_ms=PARAMETERS.slot_ms)

    def run_phases(self, fault_name=None):
        world = self.world
        self._honest_ids, self._author_ids = {}, set()  # The first is by turn id.
        for contributor in self._honest_contributors:
            contributor.is_interruptible = False
        world.event_listeners.append(self._check_event)
        for index in range(_HOSTILE_COUNT):
            self._faulty_contributors.append(FaultyContributor(world, f"hostile-{index}"))
            world.run_for(world.random.randrange(3000))

        def has_every_honest_author():
            return self._author_ids == world.checker.settlement.honest_ids

        self._author_ids.clear()
        world.run_until(has_every_honest_author, 120_000, step_ms=50)
        world.record_event("phase", "progress_during_fault")
        world.event_listeners.remove(self._check_event)
        for contributor in self._honest_contributors:
            contributor.is_interruptible = True
        super().run_phases(fault_name)

    def _check_event(self, event):
        match event:
            case events.TurnAssigned():
                if event.account_id in self.world.checker.settlement.honest_ids:
                    self._honest_ids[event.turn_id] = event.account_id
            case events.VersionAccepted() if event.turn_id in self._honest_ids:
                self._author_ids.add(self._honest_ids[event.turn_id])
            case events.TurnClosed(outcome="abandoned") if event.turn_id in self._honest_ids:
                raise ViolationError("starvation", str(event))
