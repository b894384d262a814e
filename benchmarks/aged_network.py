"""Writes a network of three replicas whose ledger has many paid turns, without running it.

Usage: python -m benchmarks.aged_network DIRECTORY VERSION_COUNT [--kept-count 1024]

The task is real and the segments decode, so real validators and contributors can continue the
chain. Its deltas are noise, and its scores are constant. All versions but about `--kept-count`
are in DIRECTORY/archive, which any HTTP server on the two archive ports must serve.
"""

import asyncio
import itertools
import os
from pathlib import Path

import click
import msgspec
import numpy as np
from blake3 import blake3

from benchmarks.verdicts import create_verdicts
from mirelay.client.lineage_average import LineageAverage
from mirelay.client.mirrors import get_blob_key, get_weights_key
from mirelay.ledger.lineage import CHECKPOINT_INTERVAL
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol import commands
from mirelay.protocol.averages import StoredAverage
from mirelay.protocol.config_files import load_config
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.records import Archive, Version
from mirelay.protocol.signing import Purpose
from mirelay.protocol.types import BlobReference
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.light_clients.accounts import derive_key
from mirelay.simulation.light_clients.prefill import prefill_ledger, sign_registrations
from mirelay.storage.blobs import get_blob_path
from mirelay.storage.keys import load_key
from mirelay.storage.snapshots import SnapshotCache
from mirelay.tasks.registry import load_task
from mirelay.weights.segment import encode_turn
from mirelay.weights.snapshot import iterate_snapshot_parts
from tests.support.models import create_specification

ACCOUNT_COUNT = 2000
ARCHIVE_URLS = ("http://127.0.0.1:7480", "http://127.0.0.1:7481")
TASK_OPTIONS = {
    "image_size": 8,
    "class_count": 8,
    "prototypes_per_class": 8,
    "channel_count": 4,
    "hidden_size": 16,
}
TURN_INTERVAL_MS = 1000


def create_real_specification(directory, replicas, hidden_size):
    options = TASK_OPTIONS | {"hidden_size": hidden_size}
    task = load_task("synthetic-images", options)
    paths = {name: directory / f"{name}.json" for name in ("training", "secret", "contributor")}
    for seed, path in enumerate(paths.values()):
        task.write_synthetic_dataset(path, seed=seed, example_count=200_000)
    return create_specification(
        directory,
        replicas,
        {"window_ms": 10 * TURN_INTERVAL_MS, "pipeline_depth": 4},
        task="synthetic-images",
        task_options=options,
        step_count=8,
        turn_seconds=4.0,
        training_data=paths["training"],
        secret_data=paths["secret"],
    )


class ChainWriter:
    """Stores each version's files where a running network would have them."""

    def __init__(self, layout, archived_count):
        self._archive_directory = layout.directory.parent / "archive"
        self._archived_count = archived_count
        self._directories = [
            DataDirectory(layout.get_data_directory(Role.REPLICA, index))
            for index in range(layout.count_nodes(Role.REPLICA))
        ]

    def store_segment(self, version, segment):
        blob = BlobReference(blake3(segment).hexdigest(), len(segment))
        if version < self._archived_count:
            self._write_archive_file(get_blob_key(blob.hash), segment)
        else:
            path, *links = (get_blob_path(d.blob_directory, blob.hash) for d in self._directories)
            path.write_bytes(segment)
            for link in links:
                os.link(path, link)
        return blob

    def store_checkpoint(self, record, weights):
        if 0 < self._archived_count >= record.version:
            data = b"".join(iterate_snapshot_parts(weights))
            self._write_archive_file(get_weights_key(record), data)
        if record.version >= max(self._archived_count, 1):
            for directory in self._directories:
                SnapshotCache(directory.checkpoint_directory).save(weights, record.weights_hash)

    def store_average(self, record, average):
        item = StoredAverage(
            record.version,
            record.weights_hash,
            average.weights.compute_hash(),
            tuple(average.version_ranges),
        )
        for directory in self._directories:
            SnapshotCache(directory.average_directory).save(average.weights, item.average_hash)
            (directory.average_directory / "index.json").write_bytes(msgspec.json.encode([item]))

    def _write_archive_file(self, key, data):
        (path := self._archive_directory / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)


def create_turns(layout, weights, version_count, archived_count, archive_urls):
    """Yield five proposals for each turn, and then those that record the archive."""
    operator, writer = Operator.load(layout.directory), ChainWriter(layout, archived_count)
    config = load_config(layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
    validator_key, generator = load_key(config.signing_key_file), np.random.default_rng(0)
    keys = [derive_key(operator, index) for index in range(min(ACCOUNT_COUNT, version_count))]
    average = LineageAverage(weights.copy())
    record = Version(0, None, weights.compute_hash())
    writer.store_checkpoint(record, weights)

    def sign_request(key, request):
        return key.sign(operator.invite.network_id, Purpose.REQUEST, request)

    yield Proposal(0, (sign_request(operator.key, commands.FundPool(10**9)),))
    for number in range(1, version_count + 1):
        key, trained, parent_hash = keys[number % len(keys)], weights.copy(), record.weights_hash
        trained.parameters += 1e-5 * generator.standard_normal(len(trained.parameters), np.float32)
        segments, weights = encode_turn(weights, parent_hash, number, trained, 2.25)
        blobs = tuple(writer.store_segment(number, segment) for segment in segments)
        record = Version(number, number - 1, weights.compute_hash())
        average.add_version(record, weights, weights)
        if number % CHECKPOINT_INTERVAL == 0:
            writer.store_checkpoint(record, weights)
            if number + CHECKPOINT_INTERVAL > version_count:
                writer.store_average(record, average)
        submission = commands.SubmitTurn(
            number, number - 1, parent_hash, blobs, record.weights_hash
        )
        verdicts = create_verdicts(key.public_key, submission, 100_000)
        for command in (
            sign_request(key, commands.JoinQueue()),
            commands.AssignTurn(key.public_key, number - 1),
            sign_request(key, submission),
            *(sign_request(validator_key, verdict) for verdict in verdicts),
        ):
            yield Proposal(number * TURN_INTERVAL_MS, (command,))
    if archived_count:
        archive = Archive(archive_urls[0], archived_count, archive_urls[1])
        # A state snapshot includes the release only if enough entries follow it.
        for request in (
            commands.ArchiveVersions(archive, 0),
            *map(commands.FundPool, range(1, 99)),
        ):
            yield Proposal(version_count * TURN_INTERVAL_MS, (sign_request(operator.key, request),))


def write_aged_network(
    directory, specification, model, version_count, kept_count, archive_urls=ARCHIVE_URLS
):
    layout = write_network(specification, model, directory / "network")
    for index in range(layout.count_nodes(Role.REPLICA)):
        path = layout.get_config_path(Role.REPLICA, index)  # Copies must not share a counter.
        path.write_text(f'write_counter_file = "write-counter"\n{path.read_text()}')
    archived_count = max(version_count - kept_count, 0) // CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL
    account_count = min(ACCOUNT_COUNT, version_count)
    proposals = itertools.chain(
        sign_registrations(Operator.load(layout.directory), account_count, 40_000),
        create_turns(layout, model.weights, version_count, archived_count, archive_urls),
    )
    asyncio.run(prefill_ledger(layout, proposals))
    return layout


@click.command()
@click.option("--kept-count", type=click.IntRange(32), default=1024, help="Unarchived versions.")
@click.option("--hidden-size", default=TASK_OPTIONS["hidden_size"], help="Of the model.")
@click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("version_count", type=click.IntRange(1))
def main(directory, version_count, kept_count, hidden_size):
    directory.mkdir(parents=True)
    replicas = tuple(
        ReplicaSpecification(port=7400 + index, internal_port=7500 + index) for index in range(3)
    )
    specification = create_real_specification(directory, replicas, hidden_size)
    model = create_initial_model(specification)
    write_aged_network(directory, specification, model, version_count, kept_count)
    click.echo(f"Wrote {version_count} versions of {len(model.weights.parameters)} parameters.")


if __name__ == "__main__":
    main()
