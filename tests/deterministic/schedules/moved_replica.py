"""A replica runs on a second machine, and returns to its old disk and write counter."""

from mirelay.protocol import commands
from tests.deterministic.faults import is_repaired
from tests.deterministic.simulator import Simulation


class Schedule(Simulation):
    """The move precedes the mixed faults. A single replica tolerates none."""

    def run_phases(self, fault_name=None):
        if self.world.replica_count > 1:
            self._move_and_return()
        super().run_phases(fault_name)

    def _move_and_return(self):
        world, random = self.world, self.world.random
        self._wait_for_replication()
        machine, *lagging_machines = random.sample(world.machines, world.replica_count // 2 + 1)
        world.stop_machine(machine)
        log, blob_sizes = machine.log.copy(), dict(machine.blob_sizes)
        snapshot, write_counter = machine.snapshot, machine.write_counter
        machine.write_counter = None
        world.start_machine(machine)
        world.run_until(lambda: is_repaired(machine))
        world.run_for(random.choice([0, 500]))

        world.isolate_machines(lagging_machines)
        self._operator.send_request(commands.FundPool(1))
        world.run_for(random.choice([1000, 3000]))

        world.record_event("fault", "return", machine)
        world.stop_machine(machine)
        world.destroy_blobs(machine, list(machine.blob_sizes))
        machine.log, machine.blob_sizes = log, blob_sizes
        machine.snapshot, machine.write_counter = snapshot, write_counter
        world.start_machine(machine)
        world.isolate_machines(random.choice([[], [machine, *lagging_machines]]))
        for _ in range(random.randrange(3)):
            world.run_for(random.choice([30, 300, 1500]))
            world.restart_machine(machine)
        world.run_for(3000)
        world.set_blocked_links(())
        self._wait_for_replication()

    def _wait_for_replication(self):
        world = self.world
        index = len(world.checker.chain.entries)

        def are_replicas_current():
            return all(
                is_repaired(machine)
                and min(machine.log.get_last_index(), machine.process.core.applied_index) > index
                and machine.process.core.is_serving
                for machine in world.machines
            )

        world.run_until(are_replicas_current)
