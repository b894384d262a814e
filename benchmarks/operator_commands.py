"""Times each operator's and auditor's command as a process, against one replica on loopback.

python -m benchmarks.operator_commands --account-count 40000 --parameter-count 200000000
"""

import asyncio
import itertools
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np

from benchmarks.verdicts import create_verdicts
from mirelay.client.transfers import describe_blob
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import CERTIFICATE_FILE, SIGNING_KEY_FILE, NetworkLayout
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.directories import write_network
from mirelay.operator.genesis.model import InitialModel
from mirelay.protocol import commands
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tokens import encode_invite
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.prefill import prefill_ledger, sign_registrations
from mirelay.storage.blobs import BlobStore
from mirelay.storage.keys import load_key
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn

_VERSION_COUNT = 8
_ROW_LENGTH = 1000


# No validator runs, so any limits do.
_LIMITS = GateLimits(
    step_count=1,
    max_step_count=1,
    reference_norm=1,
    min_norm=0,
    max_norm=1,
    euclidean_norm=1,
    max_buffer_changes={},
)


def create_weights(parameter_count: int) -> Weights:
    shape = (parameter_count // _ROW_LENGTH, _ROW_LENGTH)
    weights = Weights.allocate(Manifest((TensorSpec("w", shape, "float32", TensorRole.PARAMETER),)))
    np.random.default_rng(0).standard_normal(dtype=np.float32, out=weights.parameters)
    return weights


def sign_history(layout: NetworkLayout, weights: Weights, account_count: int) -> Iterator[Proposal]:
    """Every account registers, joins the queue and withdraws, and the first ones take a turn."""
    operator = Operator.load(layout.directory)
    validator = load_key(layout.get_node_directory(Role.VALIDATOR, 0) / SIGNING_KEY_FILE)
    blobs = BlobStore(DataDirectory(layout.get_data_directory(Role.REPLICA, 0)).blob_directory)

    def propose_request(key: SigningKey, request: commands.Request) -> Proposal:
        return Proposal(0, (key.sign(operator.invite.network_id, Purpose.REQUEST, request),))

    yield propose_request(operator.key, commands.FundPool(10**6))
    yield from sign_registrations(operator, account_count, 400)
    for key in map(derive_key, itertools.repeat(operator), range(account_count)):
        yield propose_request(key, operator.issue_voucher(5).create_request(key.public_key))
        yield propose_request(key, commands.JoinQueue())
        yield propose_request(key, commands.WithdrawCredits(5, f"payee-{key.public_key[:8]}"))
    for turn_id in range(1, _VERSION_COUNT + 1):
        key, trained = derive_key(operator, turn_id), weights.copy()
        trained.parameters += 0.01 * np.roll(weights.parameters, turn_id)
        parent_hash = weights.compute_hash()
        segments, weights = encode_turn(weights, parent_hash, turn_id, trained, 2.25)
        for segment in segments:
            blobs.put(segment)
        references = tuple(map(describe_blob, segments))
        submission = commands.SubmitTurn(
            turn_id, turn_id - 1, parent_hash, references, weights.compute_hash()
        )
        yield Proposal(0, (commands.AssignTurn(key.public_key, turn_id - 1),))
        yield propose_request(key, submission)
        for verdict in create_verdicts(key.public_key, submission, 0):
            yield propose_request(validator, verdict)


def list_commands(layout: NetworkLayout, voucher_count: int) -> list[list[str]]:
    operator = Operator.load(layout.directory)
    invite, account_id = encode_invite(operator.invite), derive_key(operator, 0).public_key
    replica_directory = layout.get_node_directory(Role.REPLICA, 0)
    lines = f"""
        network invite
        network voucher 1000 --count {voucher_count} -o vouchers.txt
        network renew {replica_directory / CERTIFICATE_FILE}
        network status
        network fund 1
        network pause
        network resume
        network parameters
        network set deposit=500 --explanation benchmark
        network exclude {account_id} --explanation benchmark
        network readmit {account_id} --explanation benchmark
        network payouts 1
        network payouts 2 --paid-file payouts-1.csv
        model export --version {_VERSION_COUNT} --invite {invite}
        model export --invite {invite}
        ledger export --invite {invite}
        ledger verify ledger.jsonl
        backup create {layout.get_config_path(Role.REPLICA, 0)} backup
        backup verify backup
        network recipe
        network set-recipe decay_version_count=80 --explanation benchmark
        network activate-rules
        network accept-restore
        mirror publish mirror --invite {invite}
        mirror set
        network revert {_VERSION_COUNT} --explanation benchmark
        network close --yes --explanation benchmark
    """
    return [line.split() for line in lines.strip().splitlines()]


def time_command(arguments: list[str], directory: Path) -> None:
    start_time = time.monotonic()
    command = [sys.executable, "-m", "mirelay", *arguments]
    process = subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise click.ClickException(f"{arguments[:2]} failed.")
    label = " ".join(argument for argument in arguments[:4] if len(argument) < 16)
    cpu_s = usage.ru_utime + usage.ru_stime
    click.echo(f"{label:<40}{time.monotonic() - start_time:7.2f} s {cpu_s:7.2f} CPU s")


@click.command()
@click.option("--account-count", type=click.IntRange(_VERSION_COUNT + 1), default=10)
@click.option("--parameter-count", type=click.IntRange(_ROW_LENGTH), default=2_000_000)
def main(account_count: int, parameter_count: int) -> None:
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        directory, weights = Path(name), create_weights(parameter_count)
        paths = {key: directory / key for key in ("training_data", "secret_data")}
        for key, path in paths.items():
            path.write_text(key)
        specification = NetworkSpecification(
            name="benchmark", task="none", turn_seconds=180, replicas=replicas, **paths
        )
        model = InitialModel(weights, RecipeSettings(optimizer="task"), _LIMITS, "0" * 64)
        layout = write_network(specification, model, directory / "network")
        asyncio.run(prefill_ledger(layout, sign_history(layout, weights, account_count)))
        with LocalCluster(layout) as cluster:
            cluster.start_nodes(Role.REPLICA)
            asyncio.run(cluster.wait_until_serving(600))
            for arguments in list_commands(layout, account_count):
                time_command(arguments, directory)
        size_bytes = (directory / "ledger.jsonl").stat().st_size
        click.echo(f"The export has {size_bytes:,} bytes. Load average: {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
