"""`network rotate-secret` drops no photo without naming it."""

import pytest
from msgspec.structs import replace

from tests.contributor.network import run_network
from tests.support.commands import run_mirelay_process
from tests.tasks.photo_files import write_photos

pytestmark = pytest.mark.slow

OPTIONS = {"preset": "micro", "class_names": ["cat", "dog"]}


def write_classes(directory, start, count):
    write_photos(directory / "cat", range(start, start + count, 2))
    write_photos(directory / "dog", range(start + 1, start + count, 2))
    return directory


async def test_unknown_class_is_refused_and_skipped_files_are_listed(tmp_path):
    def use_photos(specification):
        return replace(
            specification,
            task="photo-classes",
            task_options=OPTIONS,
            training_data=write_classes(tmp_path / "training", 0, 256),
            secret_data=write_classes(tmp_path / "secret", 1000, 1040),
            initial_training_seconds=0,
        )

    async with run_network(
        tmp_path, has_validator=False, adapt_specification=use_photos
    ) as network:
        directory = write_classes(tmp_path / "secret", 3000, 100)
        write_photos(directory / "wolf", [5000])
        (directory / "cat/damaged.jpg").write_bytes(b"\xff\xd8\xff")
        (directory / ".git").mkdir()
        arguments = "rotate-secret", "--append", directory, "--directory", tmp_path / "network"
        code, _, message = await run_mirelay_process("network", *arguments)
        assert code == 1 and "['wolf'], which are not in the network's class_names" in message

        (directory / "wolf").rename(tmp_path / "wolf")
        code, output, message = await run_mirelay_process("network", *arguments)
        assert code == 0, message
        assert "1,140 usable photos" in message and "cat/damaged.jpg" in message
        assert (await network.client.get_status()).secret_data_hash in output
