"""Checks what one machine has recorded against the final ledger."""

import asyncio
from collections import Counter

import click

from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.checker.promises import find_violations
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LEDGER_FILE_NAME, History
from mirelay.simulation.observers.replicas import observe_replica


async def export_final_ledger(invite, path):
    async with NetworkClient(invite, timeout_s=120) as client:
        while not (status := await client.get_status()).is_paused or status.open_turns:  # noqa: ASYNC110
            await asyncio.sleep(1)
        await export_ledger(client, path)


def check_promises(directory, replica_id=None):
    """With `replica_id`, also download and hash every version from that replica alone."""
    invite = NetworkLayout(directory).load_invite()
    asyncio.run(export_final_ledger(invite, directory / LEDGER_FILE_NAME))
    ledger = LedgerView.load(directory / LEDGER_FILE_NAME)
    if replica_id is None:
        history = History.load(directory / HISTORY_DIRECTORY_NAME)
    else:
        observation = asyncio.run(observe_replica(invite, replica_id, ledger.last_index, directory))
        if observation is None:
            raise click.ClickException(f"Replica {replica_id} did not serve its versions.")
        history = History([observation])
        turns = ledger.get_events("turn_closed")
        click.echo(
            f"{len(observation.weights_hashes)} versions hashed, "
            f"turns {dict(Counter(turn['outcome'] for turn in turns))}, "
            f"{sum(turn['forfeited'] for turn in turns)} credits lost"
        )
    # Every replica is observed, but each on its own machine.
    replica_count = len(ledger.list_members("replica"))
    minority_prefix = f"only {int(replica_id is not None)} of {replica_count} replicas"
    violations = [
        violation
        for violation in find_violations(ledger, history)
        if not violation.message.startswith(minority_prefix)
    ]
    click.echo(f"{len(history.records)} records, {len(violations)} violations: {violations[:3]}")
