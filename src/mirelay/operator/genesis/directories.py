"""Writes a network: its authority, keys, genesis record and one directory per process."""

import tempfile
from collections.abc import Mapping
from contextlib import AbstractContextManager
from pathlib import Path

from blake3 import blake3
from msgspec import UNSET, ValidationError

from mirelay.ledger.machine import create_genesis_entry
from mirelay.operator.configuration.layout import (
    NetworkLayout,
    OperatorConfig,
)
from mirelay.operator.configuration.minimum_turn import fit_default_timeout, save_minimum_turn_ms
from mirelay.operator.configuration.node_files import NodeWriter
from mirelay.operator.configuration.parameter_rules import (
    check_upload_size,
    check_upload_time,
)
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.estimates import DailyEstimate, estimate_day
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.operator.genesis.model import InitialModel
from mirelay.operator.genesis.staging import find_cache_directory
from mirelay.operator.genesis.weights import write_genesis_weights
from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.entries import decode_body
from mirelay.protocol.network import Genesis, Member, Role, TaskSpecification
from mirelay.protocol.node_config import Peer
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.steering import Steering
from mirelay.protocol.tls import create_authority
from mirelay.protocol.types import BlobReference, encode_canonical_json
from mirelay.replica.disk.data_directory import initialize_data_directory
from mirelay.storage.directories import stage_directory
from mirelay.tasks.custom.source_imports import compute_import_hashes
from mirelay.tasks.registry import find_task_source
from mirelay.tasks.sequences.options import SEQUENCE_SUFFIXES
from mirelay.tasks.training.recipe import encode_recipe
from mirelay.validation.public_limits import encode_limits
from mirelay.weights.manifest import Manifest, TensorRole


def estimate_network(
    specification: NetworkSpecification, manifest: Manifest, step_ms: int = 0
) -> DailyEstimate:
    """Refuse parameters that an upload cannot fit, and estimate a day."""
    parameters, turn_bytes, handoff_ms = derive_handoff_budget(specification, manifest, step_ms)
    check_upload_size(parameters, turn_bytes)
    check_upload_time(parameters, turn_bytes, specification.uplink_mbit_s)
    return estimate_day(
        parameters,
        handoff_ms=handoff_ms,
        turn_bytes=turn_bytes,
        snapshot_bytes=sum(
            spec.byte_count for spec in manifest.tensors if spec.role is not TensorRole.FROZEN
        ),
        node_count=len(specification.replicas) + specification.get_validator_count(),
    )


def write_network(
    specification: NetworkSpecification, model: InitialModel, output_directory: Path
) -> NetworkLayout:
    """Create a network with new keys from an initial model, without importing torch.

    `output_directory` must be missing or empty. It appears complete or not at all.
    """
    specification.check_data_paths()
    with stage_network(output_directory) as staging_directory:
        write_directories(specification, model, NetworkLayout(staging_directory))
    return NetworkLayout(output_directory.absolute())


def stage_network(output_directory: Path) -> AbstractContextManager[Path]:
    return stage_directory(output_directory, record_directory=find_cache_directory())


def write_directories(
    specification: NetworkSpecification, model: InitialModel, layout: NetworkLayout
) -> None:
    operator_key = SigningKey.generate()
    member_keys = _generate_members(specification)
    import_hashes = None
    if model.source_hash is not None:  # Otherwise the task is not pinned.
        source = find_task_source(specification.task, specification.task_file)
        import_hashes = compute_import_hashes(specification.task, source)
    parameters, turn_bytes, _ = derive_handoff_budget(
        specification, model.weights.manifest, model.step_ms
    )
    check_upload_size(parameters, turn_bytes)
    with tempfile.TemporaryDirectory(dir=layout.directory) as name:
        weights_path = Path(name) / "weights"
        frozen_paths = write_genesis_weights(specification, model.weights, weights_path)
        options = dict(specification.task_options)
        has_processor = specification.task in SEQUENCE_SUFFIXES
        processor_paths = [Path(options.pop("processor_file"))] if has_processor else []
        metric_paths = [Path(name) / "metric"] if model.metric_blob else []
        if model.metric_blob:
            metric_paths[0].write_bytes(model.metric_blob)
        genesis = Genesis(
            name=specification.name,
            operator_key=operator_key.public_key,
            members=tuple(member_keys),
            parameters=fit_default_timeout(specification, parameters, model.minimum_turn_ms),
            task=TaskSpecification(
                name=specification.task,
                options_json=encode_canonical_json(options).decode(),
                calibration_json=encode_limits(model.limits),
                secret_data_hash=model.secret_data_hash,
                recipe_json=encode_recipe(model.recipe),
                source_hash=model.source_hash,
                import_hashes=import_hashes or UNSET,
                processor=_compute_blob_reference(*processor_paths) if has_processor else UNSET,
                steering=Steering(metric=_compute_blob_reference(*metric_paths))
                if metric_paths
                else UNSET,
            ),
            weights_hash=model.weights.compute_hash(),
            weights=_compute_blob_reference(weights_path),
            frozen_blobs=tuple(frozen_paths) or UNSET,
        )
        try:
            network_id = decode_body(create_genesis_entry(genesis).body).hash
        except ValidationError as error:
            raise ConfigError(f"Replicas could not read the genesis entry: {error}") from error
        _write_nodes(specification, layout, network_id, operator_key, member_keys, turn_bytes)
        save_minimum_turn_ms(layout.operator_directory, model.minimum_turn_ms)
        for index in range(len(specification.replicas)):
            data_directory = layout.get_data_directory(Role.REPLICA, index)
            initialize_data_directory(
                data_directory,
                genesis,
                [weights_path, *processor_paths, *frozen_paths.values(), *metric_paths],
            )


def _write_nodes(
    specification: NetworkSpecification,
    layout: NetworkLayout,
    network_id: str,
    operator_key: SigningKey,
    member_keys: Mapping[Member, SigningKey],
    turn_bytes: int,
) -> None:
    replicas = specification.replicas
    peers = tuple(Peer(replica.internal_url) for replica in replicas)
    config = OperatorConfig(
        pool_funding=specification.pool_funding,
        turn_bytes=turn_bytes,
        uplink_mbit_s=specification.uplink_mbit_s,
        validator_metrics=specification.validator_metrics,
        certificate_days=specification.certificate_days,
    )
    authority = create_authority(specification.name)
    writer = NodeWriter(network_id, authority, peers, config, specification.task_file)
    urls = tuple(replica.url for replica in replicas)
    writer.write_operator(layout.operator_directory, operator_key, urls)
    for member, key in member_keys.items():
        directory = layout.get_node_directory(member.role, member.index)
        if member.role is Role.REPLICA:
            writer.write_replica(directory, member, key, replicas[member.index])
        else:
            writer.write_validator(directory, member, key, specification.secret_data)


def _generate_members(specification: NetworkSpecification) -> Mapping[Member, SigningKey]:
    keys = {}
    for index, replica in enumerate(specification.replicas):
        key = SigningKey.generate()
        member = Member(Role.REPLICA, index, 0, key.public_key, replica.url, replica.internal_url)
        keys[member] = key
    for index in range(specification.get_validator_count()):
        key = SigningKey.generate()
        keys[Member(Role.VALIDATOR, index, 0, key.public_key)] = key
    return keys


def _compute_blob_reference(path: Path) -> BlobReference:
    return BlobReference(blake3().update_mmap(path).hexdigest(), path.stat().st_size)
