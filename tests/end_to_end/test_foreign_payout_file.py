"""After a restore, the operator supplies another network's file for a lost batch."""

import shutil

from mirelay.protocol import commands
from tests.support.commands import run_mirelay_process
from tests.support.networks import connect_network, run_replicas
from tests.support.restores import back_up_network, restore_network


async def run_payouts(network, number, *arguments):
    """Return the exit code, the error output and the path of the batch's file."""
    path = network.directory / f"payouts-{number}.csv"
    exit_code, _, error = await run_mirelay_process(
        *("network", "payouts", number, "--output", path, *arguments),
        *("--directory", network.cluster.layout.directory),
    )
    return exit_code, error, path


async def pay_first_batch(network, amount):
    """Return the batch's content. Neither the backup nor the operator's directory keeps it."""
    await (await network.add_contributor()).send_request(commands.WithdrawCredits(amount, "payee"))
    await back_up_network(network)
    old_directory = shutil.copytree(network.operator.directory, network.directory / "old-operator")
    exit_code, error, path = await run_payouts(network, 1)
    assert exit_code == 0, error
    shutil.rmtree(network.operator.directory)
    old_directory.rename(network.operator.directory)
    return path.read_bytes()


async def test_foreign_file_repeats_no_payment_and_blocks_no_batch(start_network, tmp_path):
    (other_directory := tmp_path / "other").mkdir()
    with run_replicas(other_directory, 1) as cluster:
        async with connect_network(cluster, other_directory) as other_network:
            foreign_content = await pay_first_batch(other_network, 111)
    network = await start_network()
    own_content = await pay_first_batch(network, 777)
    await restore_network(network)
    await network.operator.accept_restore()
    (archive_path := network.operator.directory / "payouts" / "payouts-1.csv").parent.mkdir()

    archive_path.write_bytes(foreign_content)
    for total_arguments in ((), ("--paid-total", 111), ("--paid-total", 777)):
        exit_code, error, path = await run_payouts(network, 2, "--confirm-unpaid", *total_arguments)
        assert (exit_code, path.exists()) == (1, False)
        assert "is not batch 1 of this network" in error

    archive_path.write_bytes(own_content)
    (tmp_path / "payouts-1.csv").unlink()
    exit_code, error, path = await run_payouts(network, 1, "--paid-total", 777)
    assert exit_code == 0, error
    assert path.read_bytes() == own_content
    exit_code, error, path = await run_payouts(network, 2, "--confirm-unpaid", "--paid-file", path)
    assert (exit_code, path.exists()) == (0, False), error
