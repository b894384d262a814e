"""Specification files, as `network init` reads them."""

import codecs
import configparser
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from mirelay.operator.configuration.specification import NetworkSpecification, ReplicaSpecification
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from tests.support.commands import get_error_message, run_mirelay_json
from tests.support.models import create_stub_model
from tests.support.operator.specification import EXAMPLES_DIRECTORY


@pytest.fixture
def example_path(tmp_path):
    return shutil.copytree(EXAMPLES_DIRECTORY, tmp_path / "examples") / "network.toml"


def test_example_is_valid_also_with_byte_order_mark_and_crlf(example_path):
    expected = load_config(example_path, NetworkSpecification)
    expected.check_data_paths()
    example_path.write_bytes(codecs.BOM_UTF8 + example_path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_config(example_path, NetworkSpecification) == expected
    assert expected.get_validator_count() == 3


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        (
            "turn_seconds =",
            "turn_second =",
            "`turn_second`; the nearest valid key is `turn_seconds`",
        ),
        ("turn_seconds = 2", "turn_seconds = 0", "$.turn_seconds"),
        ("turn_seconds = 2", "turn_seconds = nan", "$.turn_seconds"),
        (
            "deposit =",
            "deposits =",
            "Unknown key `parameters.deposits`; the nearest valid key is `deposit`",
        ),
        ("port = 7402", "url = 7402", "`replicas[2].url`; no valid key is similar"),
        ("port = 7402", "Port = 7402", "`replicas[2].Port`; the nearest valid key is `port`"),
        ("port = 7402", "port = 7402\nseed = 1", "move `seed` above the first table header"),
        ("deposit = 400", "deposit = 400\nseed = 1", "move `seed` above the first table header"),
        ("max_reward = 100", "max_reward = 400", "deposit=400, which a rejected cheat loses"),
        ("deposit = 400", "withdrawal_fee = 0", "Unknown key `parameters.withdrawal_fee`"),
        ("deposit = 400", "window_ms = 1999", "window_ms=1999 must be at least turn_duration_ms"),
        ("deposit = 400", "pipeline_depth = 0", "pipeline_depth"),
        ("deposit = 400", "lease_ms = 999", "lease_ms=999 must be at least 1000"),
        ("deposit = 400", "min_client_version = 99", "min_client_version=99 exceeds"),
        ("deposit = 400", "max_upload_bytes = 1000", "max_upload_bytes=1000 is below"),
        ("turn_seconds = 2", "turn_seconds = 2\nuplink_mbit_s = 0.01", "at uplink_mbit_s=0.01"),
        ("deposit = 400", "deposit = 50", "deposit=50, which a rejected cheat loses"),
        ("deposit = 400", "deposit = 400\nlease_ms = 0", "$.lease_ms"),
        (
            "port = 7402",
            "port = 7500",
            "replicas[2].port=7500 duplicates replicas[0].internal_port",
        ),
        ("port = 7402", "port = 70000", "$.replicas[2].port"),
        ("port = 7402", 'port = 7402\nhost = "https://a"', "host='https://a' is not a DNS name"),
        ("port = 7402", 'port = 7402\nhost = "xn--mller-k.invalid"', "invalid `xn--` label"),
        ("port = 7402", 'port = 7402\nhost = "0.0.0.0"', "use it as bind_host"),
        ("[[replicas]]\nport = 7402\ninternal_port = 7502", "", "replicas has 2 entries"),
        ("data/training.json", "data/absent.json", "training_data does not exist"),
        ("data/secret.json", "", "got an empty string - at `$.secret_data`"),
        ("data/secret.json", "~no-such-user/secret.json", "Cannot expand the path"),
        ("data/training.json", "data/secret.json", "secret_data and training_data are the same"),
        ('"synthetic-images"', '"images"', "unknown task 'images'"),
        ("name = ", "name =\u00a0", r"""'name =\xa0"example"'"""),
        ('"synthetic-images"', "synthetic", "Invalid value (at line"),
    ],
)
def test_invalid_setting_is_refused_with_its_key(example_path, tmp_path, old, new, cause):
    text = example_path.read_text()
    assert text.count(old) == 1
    example_path.write_text(text.replace(old, new))
    assert cause in get_error_message("network", "init", example_path, "-d", tmp_path / "network")
    assert [path.name for path in tmp_path.iterdir()] == ["examples"]


@pytest.mark.parametrize(("turn_seconds", "lease_ms"), [(0.5, 3000), (20, 10_000), (360, 20_000)])
def test_durations_follow_turn_seconds(example_path, turn_seconds, lease_ms):
    specification = replace(
        load_config(example_path, NetworkSpecification), turn_seconds=turn_seconds
    )
    parameters = specification.create_uncalibrated_parameters()
    assert (parameters.lease_ms, parameters.window_ms) == (lease_ms, 5000 * turn_seconds)
    assert parameters.turn_timeout_ms >= parameters.turn_duration_ms + 4000


@pytest.mark.parametrize("turn_seconds", [0.5, 8, 20, 50, 180])
def test_turn_timeout_tolerates_a_pause_that_the_lease_tolerates(example_path, turn_seconds):
    specification = replace(
        load_config(example_path, NetworkSpecification), turn_seconds=turn_seconds
    )
    parameters = specification.create_uncalibrated_parameters()
    assert parameters.turn_timeout_ms > parameters.turn_duration_ms + parameters.lease_ms


@pytest.mark.slow
def test_dry_run_estimates_a_day_and_writes_nothing(example_path, tmp_path):
    arguments = ("network", "init", example_path, "--dry-run", "-d", tmp_path / "network")
    estimate = run_mirelay_json(*arguments)["estimate"]
    turn_count = estimate["turn_count"]  # The handoff of 0.7 s exceeds the interval of 0.5 s.
    assert turn_count == pytest.approx(86_400 / 0.68, rel=0.02)
    assert estimate["reward_credits"] == 100 * turn_count
    bits_per_parameter = 32 * estimate["disk_bytes"] / turn_count / estimate["snapshot_bytes"]
    assert bits_per_parameter == pytest.approx(2.25 + 32 / 128, rel=0.1)  # With checkpoints.
    assert estimate["disk_bytes"] > turn_count * estimate["turn_bytes"]
    assert [path.name for path in tmp_path.iterdir()] == ["examples"]


@pytest.mark.parametrize(
    ("setting", "cause"),
    [("epoch_limt = 4", "unknown field `epoch_limt`"), ("learning_rate = -1", "$.learning_rate")],
)
def test_dry_run_refuses_an_invalid_recipe(example_path, setting, cause):
    example_path.write_text(f"{example_path.read_text()}[recipe]\n{setting}\n")
    assert cause in get_error_message("network", "init", example_path, "--dry-run")


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [("1000000", "100", "training_data has 100 examples"), ("{", "[", "training_data is invalid")],
)
def test_dry_run_refuses_unusable_data(example_path, old, new, cause):
    path = example_path.parent / "data/training.json"
    path.write_text(path.read_text().replace(old, new))
    assert cause in get_error_message("network", "init", example_path, "--dry-run")


def test_empty_file_is_refused(example_path):
    example_path.write_text("\n")
    assert "The file is empty" in get_error_message("network", "init", example_path)


def test_deployment_example_has_units_that_name_its_directories(tmp_path):
    path = EXAMPLES_DIRECTORY / "deployment" / "network.toml"
    specification = load_config(path, NetworkSpecification)
    layout = write_network(specification, create_stub_model(), tmp_path / "network")
    for role in Role:
        (unit_path,) = layout.get_node_directory(role, 4).glob("*.service")
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(unit_path)
        _, command, *_, config_path = unit["Service"]["ExecStart"].split()
        relative_path = Path(config_path).relative_to("/var/lib/mirelay")
        assert (command, layout.directory / relative_path) == (
            role,
            layout.get_config_path(role, 4),
        )
    assert load_config(layout.get_config_path(role, 4), ValidatorConfig).metrics.port == 7600


def test_ipv6_host_is_bracketed_in_urls():
    assert ReplicaSpecification(host="::1", port=1, internal_port=2).url == "https://[::1]:1"


def test_help_and_initialization_modules_do_not_import_torch():
    script = (
        "import sys, mirelay.cli.network.group, mirelay.operator.genesis.directories;"
        "from mirelay.cli.main import main; main(['--help'], standalone_mode=False);"
        "sys.exit('torch' in sys.modules)"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, check=True)
    assert b"replica" in result.stdout
