"""Creates a network: its authority, keys, genesis record and one directory per process."""

import shutil
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path

from blake3 import blake3

from mirelay.ledger.machine import create_genesis_entry
from mirelay.operator.initial_model import InitialModel, calibrate_model
from mirelay.operator.layout import NetworkLayout
from mirelay.operator.node_files import NodeWriter, stage_directory
from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.network import Genesis, Member, Parameters, Role, TaskSpecification
from mirelay.protocol.node_config import ConfigError, Peer
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tls import create_authority
from mirelay.protocol.types import BlobReference, encode_canonical_json, to_micros
from mirelay.replica.data_directory import initialize_data_directory
from mirelay.weights.segment import get_turn_byte_budget
from mirelay.weights.snapshot import save_weights

# Lets a contributor split a turn into several segments, each with its own header and buffers.
_UPLOAD_HEADROOM_FACTOR = 2


def initialize_network(
    specification: NetworkSpecification,
    output_directory: Path,
    on_progress: Callable[[float], None] | None = None,
) -> NetworkLayout:
    """Run `calibrate_model`, then `write_network`, after checking that both can start."""
    specification.check_data_paths()
    with stage_directory(output_directory) as staging_directory:
        model = calibrate_model(specification, on_progress)
        _write_directories(specification, model, NetworkLayout(staging_directory))
    return NetworkLayout(output_directory.absolute())


def write_network(
    specification: NetworkSpecification, model: InitialModel, output_directory: Path
) -> NetworkLayout:
    """Create a network with new keys from a calibrated model, without importing torch.

    `output_directory` must be missing or empty. It appears complete or not at all.
    """
    specification.check_data_paths()
    with stage_directory(output_directory) as staging_directory:
        _write_directories(specification, model, NetworkLayout(staging_directory))
    return NetworkLayout(output_directory.absolute())


def _write_directories(
    specification: NetworkSpecification, model: InitialModel, layout: NetworkLayout
) -> None:
    operator_key = SigningKey.generate()
    member_keys = _generate_members(specification)
    with tempfile.TemporaryDirectory(dir=layout.directory) as name:
        weights_path, public_data_path = Path(name) / "weights", Path(name) / "public-data"
        save_weights(model.weights, weights_path)
        shutil.copyfile(specification.public_data, public_data_path)
        genesis = Genesis(
            name=specification.name,
            operator_key=operator_key.public_key,
            members=tuple(member_keys),
            parameters=_create_parameters(specification, model),
            task=TaskSpecification(
                name=specification.task,
                options_json=encode_canonical_json(specification.task_options).decode(),
                calibration_json=encode_canonical_json(model.calibration).decode(),
                secret_data_hash=model.secret_data_hash,
                public_data=_compute_blob_reference(public_data_path),
            ),
            weights_hash=model.weights.compute_hash(),
            weights=_compute_blob_reference(weights_path),
        )
        network_id = create_genesis_entry(genesis).hash
        _write_nodes(specification, layout, network_id, operator_key, member_keys)
        for index in range(len(specification.replicas)):
            data_directory = layout.get_data_directory(Role.REPLICA, index)
            initialize_data_directory(data_directory, genesis, [weights_path, public_data_path])


def _write_nodes(
    specification: NetworkSpecification,
    layout: NetworkLayout,
    network_id: str,
    operator_key: SigningKey,
    member_keys: Mapping[Member, SigningKey],
) -> None:
    replicas = specification.replicas
    peers = tuple(Peer(replica.internal_url) for replica in replicas)
    writer = NodeWriter(network_id, create_authority(specification.name), peers)
    urls = tuple(replica.url for replica in replicas)
    writer.write_operator(layout.operator_directory, operator_key, urls, specification.pool_funding)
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
        keys[Member(Role.REPLICA, index, 0, key.public_key, replica.url, replica.internal_url)] = (
            key
        )
    for index in range(specification.get_validator_count()):
        key = SigningKey.generate()
        keys[Member(Role.VALIDATOR, index, 0, key.public_key)] = key
    return keys


def _create_parameters(specification: NetworkSpecification, model: InitialModel) -> Parameters:
    bits_per_parameter = specification.create_uncalibrated_parameters().bits_per_parameter
    byte_budget = get_turn_byte_budget(model.weights.manifest, bits_per_parameter)
    parameters = specification.create_parameters(
        max_upload_bytes=_UPLOAD_HEADROOM_FACTOR * byte_budget,
        reference_effect_micros=to_micros(model.calibration.reference_effect),
    )
    if parameters.max_upload_bytes < byte_budget:
        raise ConfigError(
            f"parameters.max_upload_bytes={parameters.max_upload_bytes} is below the "
            f"{byte_budget} bytes of one turn at {bits_per_parameter} bits per parameter"
        )
    return parameters


def _compute_blob_reference(path: Path) -> BlobReference:
    return BlobReference(blake3().update_mmap(path).hexdigest(), path.stat().st_size)
