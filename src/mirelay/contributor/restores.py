"""Moves a state directory to a ledger that was restored from a backup."""

from mirelay.client.restores import Restore, detect_restore, find_restored_urls
from mirelay.contributor.state import StateDirectory


async def accept_restore(directory: StateDirectory) -> Restore | None:
    """Return None, and discard nothing, if the ledger contains the directory's checkpoint."""
    with directory.lock_device():
        invite, earlier_urls = (
            directory.load_current_invite(),
            directory.generation_file.earlier_urls,
        )
        # An older release stored only the invite and the learned URLs.
        url_pairs = enumerate(zip(directory.load_invite().urls, invite.urls, strict=False))
        earlier_urls.add_urls(
            {index: [old] for index, (old, new) in url_pairs if old not in (new, "")}
        )
        directory.save_urls(await find_restored_urls(invite, earlier_urls=earlier_urls.load_urls()))
        restore = await detect_restore(
            directory.load_current_invite(), directory.checkpoint_file, directory.generation_file
        )
        if restore is not None:
            # First: its turn id may be reissued with another parent, and the gate would reject it.
            directory.submission_path.unlink(missing_ok=True)
            directory.checkpoint_file.replace_checkpoint(restore.checkpoint)
        return restore
