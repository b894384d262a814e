"""The output of `ledger accept-restore` and `network accept-restore`."""

from mirelay.cli.common import print_result
from mirelay.client.restores import Restore


def print_restore(restore: Restore | None, as_json: bool, advice: str) -> None:
    text = "The ledger has every entry that this directory has seen. There is nothing to accept."
    if restore is not None and not restore.lost_checkpoint.ledger_index:
        text = f"Replaced the damaged checkpoint with entry {restore.checkpoint}."
    elif restore is not None:
        text = (
            f"Accepted the restored ledger at index {restore.checkpoint.ledger_index}, version "
            f"{restore.version}. It lacks entry {restore.lost_checkpoint}.\n{advice}"
        )
    print_result({"restore": restore}, as_json, text)
