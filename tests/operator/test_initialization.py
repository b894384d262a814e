"""The directories that `write_network` creates."""

import re
import stat

import pytest
from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis.creation import initialize_network
from mirelay.operator.genesis.directories import write_network
from mirelay.operator.recovery.backup import create_backup
from mirelay.operator.recovery.backup_files import BackupError
from mirelay.protocol.commands import VOUCHER_DECODER
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.protocol.signing import Purpose
from mirelay.storage.keys import load_key
from tests.support.models import create_specification, create_stub_model

REPLICAS = (
    ReplicaSpecification(port=1, internal_port=2),
    ReplicaSpecification(host="replica.example", port=1, internal_port=2),
    ReplicaSpecification(host="192.0.2.1", bind_host="0.0.0.0", port=1, internal_port=2),
)


@pytest.fixture
def specification(tmp_path):
    (tmp_path / "input").mkdir()
    return create_specification(tmp_path / "input", REPLICAS, validator_count=2)


@pytest.fixture
def layout(specification, tmp_path):
    return write_network(specification, create_stub_model(), tmp_path / "network")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    ("role", "config_type"), [(Role.REPLICA, ReplicaConfig), (Role.VALIDATOR, ValidatorConfig)]
)
def test_node_directory_is_self_contained_with_keys_outside_data(
    layout, tmp_path, role, config_type
):
    directory = layout.get_node_directory(role, 1).rename(tmp_path / "moved")
    config = load_config(directory / "config.toml", config_type)
    assert (config.index, config.network_id) == (1, layout.load_invite().network_id)
    assert config.data_directory == directory / "data"
    for path in (
        config.ca_file,
        config.certificate_file,
        config.tls_key_file,
        config.signing_key_file,
    ):
        assert (path.parent, path.is_file()) == (directory, True)


def test_replica_binds_to_loopback_unless_specified(layout):
    paths = [layout.get_config_path(Role.REPLICA, index) for index in range(3)]
    hosts = [load_config(path, ReplicaConfig).host for path in paths]
    assert hosts == ["127.0.0.1", "replica.example", "0.0.0.0"]
    assert layout.load_invite().urls[2] == "https://192.0.2.1:1"


def test_secrets_are_private_and_only_where_they_are_needed(layout, specification):
    files = read_files(layout.directory)

    def list_holders(content):
        return sorted(path.parent.name for path, data in files.items() if data == content)

    assert list_holders(specification.secret_data.read_bytes()) == ["validator-0", "validator-1"]
    assert list_holders(specification.training_data.read_bytes()) == []
    assert list_holders((layout.operator_directory / "ca.key").read_bytes()) == ["operator"]
    key_paths = list(layout.directory.glob("*/signing-key.json"))
    assert len({load_key(path).public_key for path in key_paths}) == 3 + 2 + 1
    for path in (
        *key_paths,
        *layout.directory.glob("*/*.key"),
        *layout.directory.glob("*/secret*"),
    ):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700


def test_secret_data_can_be_a_directory(specification, tmp_path):
    (tmp_path / "photos" / "cats").mkdir(parents=True)
    (tmp_path / "photos" / "cats" / "1.jpg").write_bytes(b"image")
    specification = replace(specification, secret_data=tmp_path / "photos")
    layout = write_network(specification, create_stub_model(), tmp_path / "network")
    config = load_config(layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)
    assert (config.secret_data / "cats" / "1.jpg").read_bytes() == b"image"


def test_existing_network_is_refused_before_calibration(layout, specification):
    files = read_files(layout.directory)
    # The task "stub" does not exist, so calibration would raise a different error.
    with pytest.raises(FileExistsError, match="never overwritten"):
        initialize_network(specification, layout.directory)
    assert read_files(layout.directory) == files


def test_failure_after_files_were_written_leaves_nothing(specification, tmp_path):
    output_directory = tmp_path / "network"
    output_directory.mkdir()
    invalid = replace(specification, parameters={"max_upload_bytes": 10})
    with pytest.raises(ConfigError, match=r"max_upload_bytes=10 is below"):
        write_network(invalid, create_stub_model(), output_directory)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["input", "network"]
    assert not any(output_directory.iterdir())
    assert write_network(specification, create_stub_model(), output_directory).load_invite()


def test_vouchers_are_issued_offline_from_the_operator_directory_alone(layout, tmp_path):
    operator = Operator.load(layout.operator_directory.rename(tmp_path / "offline"))
    first, second = (
        operator.issue_voucher(5).voucher.decode_verified(
            operator.invite.network_id, Purpose.VOUCHER, VOUCHER_DECODER
        )
        for _ in range(2)
    )
    assert (first.amount, first.is_sponsored) == (5, False)
    assert first.serial != second.serial
    with pytest.raises(ValueError, match=r"\$\.amount"):
        operator.issue_voucher(0)
    with pytest.raises(ConfigError, match=r"has no invite\.txt"):
        Operator.load(layout.directory)


async def test_funding_with_an_unknown_outcome_names_a_reference_for_the_retry(layout, monkeypatch):
    requests = []

    async def lose_reply(operator, request):
        requests.append(request)
        raise NetworkUnavailableError("No reply")

    monkeypatch.setattr(Operator, "_submit_request", lose_reply)
    operator = Operator.load(layout.directory)
    with pytest.raises(NetworkUnavailableError) as failure:
        await operator.fund_pool(5)
    reference = re.search(r"reference (\w+)", str(failure.value))[1]
    with pytest.raises(NetworkUnavailableError):
        await operator.fund_pool(5, reference)
    assert requests[0] == requests[1]


def test_network_that_never_started_is_not_backed_up(layout, tmp_path):
    """Its restore would not hold the payouts."""
    config = load_config(layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    with pytest.raises(BackupError, match="only the genesis entry"):
        create_backup(config, tmp_path / "backup")
