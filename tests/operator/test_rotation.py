"""Commands that distribute a secret dataset refuse an unusable one before they change anything."""

import shutil

import numpy as np
import pytest

from mirelay.operator.administration import Operator
from mirelay.operator.recovery.replacement import replace_validator
from mirelay.operator.secret_data import rotation as rotation_module
from mirelay.operator.secret_data import secret_check
from mirelay.operator.secret_data.rotation import rotate_secret_data
from mirelay.operator.secret_data.used_examples import UsedExamples
from mirelay.protocol.config_files import ConfigError
from mirelay.storage.directories import create_temporary_directory
from mirelay.tasks.registry import load_task
from mirelay.validator.secret_data import load_secret_data
from tests.operator.regression_network import create_rows
from tests.support.operator.rotation import network as network

pytestmark = pytest.mark.slow


async def rotate_rows(network, rows, name="new.npy", **options):
    (np.savez if name.endswith("z") else np.save)(path := network.directory / name, rows)
    return await rotate_secret_data(network.directory / "network", path, **options)


async def check_refusal(network, message, rows, name="new.npy", **options):
    async def read_state():
        paths = {*network.validator_config.secret_data.parent.iterdir()}
        return paths, (await network.client.get_status()).secret_data_hash

    expected_state = await read_state()
    with pytest.raises(ConfigError, match=message):
        await rotate_rows(network, rows, name, **options)
    assert await read_state() == expected_state


async def test_dataset_that_validators_cannot_use_is_refused(network):
    rows = create_rows(1024, seed=3)
    await check_refusal(network, "cannot evaluate", rows[:, :32].copy())
    await check_refusal(network, "is invalid", rows, "new.npz")
    rows[5, 5] = np.nan
    await check_refusal(network, "not finite", rows)


async def test_committed_hash_is_that_of_the_distributed_copy(network, tmp_path):
    rotation = await rotate_rows(network, create_rows(1024, seed=3), "growing.npy")
    task = load_task("regression", {}, tmp_path / "task.py")
    path = network.validator_config.secret_data
    assert len(load_secret_data(task, path, rotation.secret_data_hash)) == 1024


async def test_used_examples_are_refused(network, tmp_path):
    second, unused = create_rows(1024, seed=3), create_rows(1024, seed=4)
    await rotate_rows(network, second)
    for used in (np.load(tmp_path / "secret.npy"), np.load(tmp_path / "training.npy"), second):
        await check_refusal(network, "already used", np.concatenate([unused, used[:200]]))
    await rotate_rows(network, unused)


@pytest.mark.parametrize(
    "name",
    [
        "secret.npy",
        pytest.param(
            "training.npy",
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="F58: earlier releases kept no record of training_data",
            ),
        ),
    ],
)
async def test_used_examples_are_refused_without_records(network, tmp_path, name):
    shutil.rmtree(network.operator.directory / "used-examples", ignore_errors=True)
    rows = np.concatenate([np.load(tmp_path / name)[:1000], create_rows(100, seed=3)])
    await check_refusal(network, "already used", rows)


async def test_only_a_committed_rotation_uses_examples(network, monkeypatch):
    rows, rotate_secret = create_rows(1100, seed=3), Operator.rotate_secret

    async def interrupt_before(*arguments):
        raise InterruptedError

    async def interrupt_after(*arguments):
        await rotate_secret(*arguments)
        raise InterruptedError

    for start, function in enumerate((interrupt_before, interrupt_after)):
        monkeypatch.setattr(Operator, "rotate_secret", function)
        with pytest.raises(InterruptedError):
            await rotate_rows(network, rows[start:])
    await check_refusal(network, "already used", rows[2:])
    await rotate_rows(network, rows[1:])


@pytest.mark.parametrize("start", [0, 1], ids=["same", "corrected"])
async def test_partial_copy_uses_no_examples(network, monkeypatch, start):
    rows = create_rows(1100, seed=3)

    def copy_partially(source, destination):
        np.save(destination, rows[:200])
        raise InterruptedError

    with monkeypatch.context() as patch:
        patch.setattr("mirelay.operator.secret_data.rotation.copy_private_data", copy_partially)
        with pytest.raises(InterruptedError):
            await rotate_rows(network, rows)
    rotation = await rotate_rows(network, rows[start:])
    assert (await network.client.get_status()).secret_data_hash == rotation.secret_data_hash
    assert len(np.load(rotation.copied_paths[0])) == 1100 - start


async def test_replacement_requires_the_committed_dataset(network, tmp_path):
    await rotate_rows(network, create_rows(1024, seed=3))
    arguments = network.operator, 0, tmp_path / "successor"
    with pytest.raises(ConfigError, match="but the ledger commits to"):
        await replace_validator(*arguments, tmp_path / "secret.npy")
    assert (await replace_validator(*arguments, tmp_path / "new.npy")).generation == 1


@pytest.mark.parametrize("command", ["replace", "rotate"])
async def test_repetition_deletes_the_secret_copy_of_a_killed_command(
    network, tmp_path, monkeypatch, command
):
    directory, stage_secret_file = network.operator.directory, secret_check.stage_secret_file

    async def run_command():
        if command == "rotate":
            return await rotate_rows(network, create_rows(1024, seed=3))
        return await replace_validator(
            network.operator, 0, tmp_path / "successor", tmp_path / "secret.npy"
        )

    def save_killed_state(*arguments):
        stage_secret_file(*arguments)
        shutil.copytree(directory, tmp_path / "killed")
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        for module in (secret_check, rotation_module):
            patch.setattr(module, "stage_secret_file", save_killed_state)
        await run_command()
    shutil.copytree(tmp_path / "killed", directory, dirs_exist_ok=True)
    assert list(directory.rglob("secret_data.npy"))
    await run_command()
    assert not list(directory.rglob("secret_data.npy"))


def test_temporary_directory_of_a_running_command_is_kept(tmp_path):
    with create_temporary_directory(tmp_path) as directory, create_temporary_directory(tmp_path):
        assert directory.is_dir()


async def test_appended_examples_are_accepted_only_on_request(network, tmp_path):
    first, added = np.load(tmp_path / "secret.npy"), create_rows(6000, seed=3)
    second, third = np.concatenate([first, added[:5000]]), np.concatenate([added, first])
    await check_refusal(network, "pass --append", second)
    await check_refusal(network, "all current examples", added, is_extension=True)
    rows = np.concatenate([second, np.load(tmp_path / "training.npy")[:500]])
    await check_refusal(network, "in the dataset training_data", rows, is_extension=True)
    for rows in (second, third, third):
        rotation = await rotate_rows(network, rows, is_extension=True)
        assert (await network.client.get_status()).secret_data_hash == rotation.secret_data_hash
    await check_refusal(network, "all current examples", third[:-1], is_extension=True)

    await rotate_rows(network, fresh := create_rows(1024, seed=4))  # After a leak.
    await check_refusal(network, "already used", np.concatenate([fresh, third]), is_extension=True)


async def test_lost_extensions_can_be_repeated_in_order(network, tmp_path, monkeypatch):
    rows = np.concatenate([np.load(tmp_path / "secret.npy"), create_rows(200, seed=3)])

    async def lose_entry(*arguments):
        pass

    with monkeypatch.context() as patch:
        patch.setattr(Operator, "rotate_secret", lose_entry)
        await rotate_rows(network, rows[:-100], is_extension=True)
    np.save(path := tmp_path / "later.npy", rows)
    dataset = load_task("regression", {}, tmp_path / "task.py").load_dataset(path)
    UsedExamples(network.operator.directory).save_record("later", dataset)
    rotation = await rotate_rows(network, rows[:-100], is_extension=True)
    assert (await network.client.get_status()).secret_data_hash == rotation.secret_data_hash
