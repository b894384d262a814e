"""Seeded fault schedules on whole replicas, followed by a phase that requires progress.

Run many seeds:  python -m tests.deterministic.simulator --seed-count 100000 --jobs 10
Replay one:      python -m tests.deterministic.simulator --first-seed 7 --seed-count 1 --trace

`--schedule NAME` runs `Schedule`, a subclass of `Simulation`, from `schedules/NAME.py` instead.
"""

import gc
import multiprocessing
import pkgutil
import sys
from collections import Counter
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import click
from msgspec.structs import replace

from mirelay.consensus.errors import InvalidMessageError, InvariantError
from mirelay.ledger.books import LedgerInvariantError
from mirelay.protocol import commands
from mirelay.protocol.signing import SignedMessage
from mirelay.replica import handover
from tests.deterministic.checkers.export import check_export
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.client import Client
from tests.deterministic.contributor import Contributor
from tests.deterministic.faults import FaultInjector, is_repaired
from tests.deterministic.faulty_contributor import FaultyContributor
from tests.deterministic.mutants import MUTANTS
from tests.deterministic.network_definition import OPERATOR_KEY, PARAMETERS, VALIDATOR_COUNT
from tests.deterministic.snapshots import (
    cache_struct_fields,
    disable_snapshot_warnings,
    scale_snapshot_limits,
)
from tests.deterministic.validator import Validator
from tests.deterministic.world import World

FAULT_PHASE_MS = 9000
HEALING_TIMEOUT_MS = 30_000
REPLICA_COUNTS = (3, 5, 3, 1, 3, 3, 5, 3)
PIPELINE_DEPTHS = (1, 2, 4)
SLOT_DURATIONS_MS = (300, 1000, 100, 300, 600, 300, 600)  # Most members miss the shortest.
CONFIRMATION_TIMES_MS = (0, 0, 500, 1000, handover.CONFIRMATION_MS)


class Result(NamedTuple):
    seed: int
    violation_kind: str | None
    description: str  # The violation, or the hash of the last entry.
    coverage: Counter


class Simulation:
    """The seed also selects the cluster size, the pipeline depth and the network's quality."""

    def __init__(self, seed, trace=None):
        replica_count = REPLICA_COUNTS[seed % len(REPLICA_COUNTS)]
        parameters = self.create_parameters(seed)
        self.world = world = World(replica_count, seed, parameters=parameters, trace=trace)
        world.record_event("cluster", f"size_{replica_count}")
        world.max_delay_units = world.random.choice([1, 1, 3, 6])
        for machine in world.machines:
            world.start_machine(machine, is_override=True)
        self._operator = Client(world, OPERATOR_KEY)
        self._validators = [Validator(world, index) for index in range(VALIDATOR_COUNT)]
        self._honest_contributors = [Contributor(world, f"honest-{index}") for index in range(3)]
        world.checker.settlement.honest_ids = {item.key for item in self._honest_contributors}
        self._faulty_contributors = [
            FaultyContributor(world, "erratic-0"),
            # In half of the runs, this is a second device of the same account.
            FaultyContributor(world, f"erratic-{world.random.randrange(2)}"),
        ]
        self._operator.send_request(commands.FundPool(100_000))

    def create_parameters(self, seed):
        depth = PIPELINE_DEPTHS[seed % len(PIPELINE_DEPTHS)]
        return replace(
            PARAMETERS,
            pipeline_depth=depth,
            turn_duration_ms=depth * PARAMETERS.interval_ms,
            slot_ms=SLOT_DURATIONS_MS[seed % len(SLOT_DURATIONS_MS)],
        )

    def run_phases(self, fault_name=None):
        world = self.world
        injector = FaultInjector(world, self._operator, self._validators, fault_name)
        world.run_until(world.find_leader, step_ms=100)
        world.loss_probability = world.random.choice([0, 0.02, 0.1])
        world.duplicate_probability = world.random.choice([0, 0.01, 0.05])
        for validator in self._validators:
            validator.is_reliable = False
        injector.run_faults(FAULT_PHASE_MS)
        world.coverage["phase.versions_during_faults"] += world.checker.lineage.head_version
        world.record_event("phase", "healing")
        injector.heal_faults()
        for validator in self._validators:
            validator.is_reliable = True
        for contributor in self._faulty_contributors:
            contributor.is_honest = True
        self._require_progress()
        self._require_recovery(injector)
        check_export(world.checker.chain.entries)
        world.checker.snapshots.check_final_states(world.machines, world.checker.chain.entries)
        world.coverage["phase.entries"] += len(world.checker.chain.entries)
        world.coverage["phase.simulated_ms"] += world.now_ms

    def _require_recovery(self, injector):
        """Few blobs are deleted during the fault phase, so one fault follows all deletions."""
        world = self.world
        inject_fault = world.random.choice(
            [injector.inject_empty_disk, injector.inject_old_log, injector.inject_power_loss]
        )
        inject_fault(world.random.choice(world.machines))
        world.run_until(self._are_replicas_complete, HEALING_TIMEOUT_MS, step_ms=50)

    def _are_replicas_complete(self):
        checker = self.world.checker
        return all(
            is_repaired(machine)
            and machine.process.core.is_serving
            and machine.process.core.applied_index == len(checker.chain.entries)
            and machine.log.get_last_index() == len(checker.chain.entries)
            and checker.retention.history[-1] <= machine.blob_sizes.keys()
            for machine in self.world.machines
        )

    def _require_progress(self):
        world, checker = self.world, self.world.checker
        # The first may have been submitted during the faults.
        expected_count = checker.lineage.accepted_turn_count + 2

        def has_new_versions():
            return checker.lineage.accepted_turn_count >= expected_count

        def are_turns_settled():
            return not (
                self._operator.pending_count
                or checker.settlement.open_turns
                or checker.lineage.undo_versions
            )

        def are_released_blobs_deleted():
            # A disk learns of the last entry's commit only with the next entry. So it keeps what
            # that entry releases, including the segments of a submission that the entry refuses.
            kept_hashes = frozenset().union(*checker.retention.history[-2:])
            hashes = set().union(*(machine.blob_sizes for machine in world.machines)) - kept_hashes
            return all(item.encode() in checker.chain.entries[-1].body for item in hashes)

        world.run_until(has_new_versions, HEALING_TIMEOUT_MS, step_ms=50)
        self._operator.send_request(commands.SetPaused(True))
        world.run_until(are_turns_settled, HEALING_TIMEOUT_MS, step_ms=50)
        world.run_until(self._are_replicas_complete, HEALING_TIMEOUT_MS, step_ms=50)
        world.run_until(are_released_blobs_deleted, HEALING_TIMEOUT_MS, step_ms=50)


def skip_signature_checks():
    """Simulated signatures are constants, and the ledger itself verifies those of vouchers."""
    return patch.object(SignedMessage, "verify_signature", lambda self, network_id, purpose: None)


def run_seed(
    seed, mutant=None, trace=None, *, has_frequent_snapshots=True, fault_name=None, schedule=None
):
    """`has_frequent_snapshots=False` gives the same faults and ledger in less CPU time."""
    changes = [skip_signature_checks(), cache_struct_fields(), disable_snapshot_warnings()]
    changes.append(patch("mirelay.contributor.core._logger.disabled", True))
    # The production value is longer than most faults.
    changes.append(patch.object(handover, "CONFIRMATION_MS", CONFIRMATION_TIMES_MS[seed % 5]))
    changes.append(patch("mirelay.ledger.rules.archives.CHECKPOINT_INTERVAL", 1))
    changes.append(patch("mirelay.scheduling.operator_uploads._RESERVATION_MS", 3000))
    if has_frequent_snapshots:
        changes += scale_snapshot_limits(seed)
    if mutant:
        changes += MUTANTS[mutant]()
    simulation_type = Simulation
    if schedule:
        simulation_type = pkgutil.resolve_name(f"tests.deterministic.schedules.{schedule}:Schedule")
    with ExitStack() as stack:
        for change in changes:
            stack.enter_context(change)
        simulation = simulation_type(seed, trace)
        world = simulation.world
        try:
            simulation.run_phases(fault_name)
        except ViolationError as error:
            return Result(seed, error.kind, str(error), world.coverage)
        except (InvariantError, InvalidMessageError, LedgerInvariantError) as error:
            return Result(seed, "invariant", repr(error), world.coverage)
        except Exception as error:
            error.add_note(f"simulation seed: {seed}")
            raise
        return Result(seed, None, world.checker.chain.entries[-1].hash, world.coverage)


@click.command()
@click.option("--first-seed", default=0, show_default=True)
@click.option("--seed-count", default=1000, show_default=True)
@click.option("--jobs", default=1, show_default=True, help="Number of worker processes.")
@click.option("--mutant", type=click.Choice(list(MUTANTS)), help="Run a defective build instead.")
@click.option("--fault", "fault_name", help="Inject only this kind, such as planned_stop.")
@click.option("--trace", is_flag=True, help="Print every fault, response and ledger event.")
@click.option("--schedule", help="Name of a module in tests/deterministic/schedules.")
def run_seeds(first_seed, seed_count, jobs, trace, **options):
    """Simulate a range of seeds. Print each one that fails, then the coverage."""
    coverage, failures = Counter(), Counter()
    simulate = partial(run_seed, trace=click.echo if trace else None, **options)
    with multiprocessing.Pool(jobs, gc.set_threshold, (100_000,)) as pool:
        seeds = range(first_seed, first_seed + seed_count)
        for result in pool.imap(simulate, seeds, chunksize=16):
            coverage.update(result.coverage)
            if result.violation_kind:
                failures[result.violation_kind] += 1
                click.echo(f"seed {result.seed} failed: {result.description}")
    for name, count in sorted(coverage.items()):
        click.echo(f"{count:12d} {name}")
    click.echo(f"{failures.total()} of {seed_count} seeds failed {dict(failures)}")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    run_seeds()
