"""The network starts under retired rules. During the mixed faults, each restart is an upgrade.

The earlier release is this code with other version numbers. tests/releases has the real ones.
"""

from unittest.mock import patch

from mirelay.protocol import events, rules_versions
from tests.deterministic import world as world_module
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.process import Process
from tests.deterministic.simulator import FAULT_PHASE_MS, Simulation

_RETIRED_VERSION = rules_versions.MIN_RULES_VERSION - 1


def use_earlier_release():
    return patch.multiple(
        rules_versions, MIN_RULES_VERSION=_RETIRED_VERSION, MAX_RULES_VERSION=_RETIRED_VERSION
    )


class EarlierProcess(Process):
    def post_request(self, message, callback):
        with use_earlier_release():
            super().post_request(message, callback)

    def _advance_core(self):
        try:
            with use_earlier_release():
                super()._advance_core()
        except rules_versions.UpgradeRequiredError:
            self.world.record_event("upgrade", "required", self.machine)
            self.world.restart_machine(self.machine, delay_ms=500)


class Schedule(Simulation):
    def __init__(self, seed, trace=None):
        with use_earlier_release(), patch.object(world_module, "Process", EarlierProcess):
            super().__init__(seed, trace)
        self.world.event_listeners.append(self._check_majority)

    def run_phases(self, fault_name=None):
        world = self.world
        world.run_for(world.random.randrange(5000))
        for machine in world.machines:
            delay_ms = world.random.randrange(FAULT_PHASE_MS)
            world.schedule_event(delay_ms, world.restart_machine, machine)
        super().run_phases(fault_name)

    def _check_majority(self, event):
        if isinstance(event, events.RulesActivated):
            machines = self.world.machines
            earlier_count = sum(isinstance(item.process, EarlierProcess) for item in machines)
            if earlier_count > len(machines) // 2:
                raise ViolationError("early_upgrade", f"{earlier_count} replicas have to exit")
