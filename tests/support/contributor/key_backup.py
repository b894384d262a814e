import asyncio

from mirelay.contributor.key_backup import encode_backup
from mirelay.protocol.tokens import Invite
from tests.contributor.selection_workspace import workspace as workspace
from tests.support.commands import (
    run_mirelay,
)

INVITE = Invite("a" * 64, "authority", ("https://127.0.0.1:1",))


async def restore_with_new_data(state, directory):
    backup_path = directory.path.with_name("key.txt")
    backup_path.write_text(encode_backup(state.load_key(), state.load_invite()))
    arguments = ("key", "restore", backup_path, "--new-data", "--directory", directory.path)
    assert (await asyncio.to_thread(run_mirelay, *arguments)).exit_code == 0
