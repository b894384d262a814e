"""Measures the CPU time and log bytes of an entry in `ReplicaCore`, without disk or network.

python -m benchmarks.entry_cost
"""

import argparse
import itertools
import random
import time

import click

from mirelay.protocol.commands import JoinQueue, LeaveQueue, RedeemVoucher, Voucher
from mirelay.protocol.signing import SignedMessage
from mirelay.replica.core import ReplicaCore
from tests.deterministic.network_definition import OPERATOR_KEY, compute_hash, create_message
from tests.deterministic.simulator import skip_signature_checks
from tests.deterministic.world import World


def measure_entries(batch_length: int, entry_count: int) -> str:
    world = World(1)
    world.start_machine(machine := world.machines[0])
    world.run_until(world.find_leader)
    core, now_ms = machine.process.core, machine.process.now_ms

    def commit_batch(messages: list[SignedMessage]) -> int:
        for message in messages:
            core.get_proposer().enqueue_request(message)
        machine.log.write(write := core.advance(now_ms).write)
        core.node.complete_write()
        if [item.refusal for _, item in core.advance(now_ms).outcomes] != [None] * len(messages):
            raise click.ClickException("A request was not applied.")
        return int(write.entries[0].payload_size)

    accounts = [compute_hash(str(index)) for index in range(batch_length)]
    vouchers = {key: create_message(OPERATOR_KEY, Voucher(1000)) for key in accounts}
    commit_batch([create_message(key, RedeemVoucher(item)) for key, item in vouchers.items()])
    request_types = itertools.islice(itertools.cycle([JoinQueue, LeaveQueue]), entry_count)
    batches = [[create_message(key, item()) for key in accounts] for item in request_types]
    start_s = time.process_time()
    size_bytes = sum(map(commit_batch, batches))
    commit_end_s = time.process_time()
    replica = ReplicaCore(core.network_id, core.node, core.inventory, core.peers, random.Random(0))
    while replica.applied_index < core.applied_index:
        replica.advance(now_ms)
    scale = 1e6 / entry_count
    return (
        f"{batch_length} requests per entry: leader {(commit_end_s - start_s) * scale:.0f} us, "
        f"replay {(time.process_time() - commit_end_s) * scale:.0f} us, "
        f"{size_bytes // entry_count} bytes"
    )


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with skip_signature_checks():
        click.echo(measure_entries(1, 10_000))
        click.echo(measure_entries(128, 200))
