"""Writes a ledger without turns that has the operator's commands which rules 6 added.

`archives/administration-6.jsonl.xz` comes from
`python -m tests.releases.create_administration_ledger OUTPUT`.
"""

import lzma
import sys
from pathlib import Path

from mirelay.protocol import commands
from mirelay.protocol.network import Member, Role
from mirelay.protocol.records import ArchivePolicy
from tests.ledger.driver import OPERATOR, LedgerDriver, create_key


def create_ledger():
    driver, replica_key = LedgerDriver(), create_key("added replica")
    urls = "https://127.0.0.1:3", "https://127.0.0.1:4"
    store_urls = "https://first.example/relay", "https://second.example/relay"
    for request in (
        commands.SetArchivePolicy(
            ArchivePolicy(store_urls, 1000, create_key("archiver").public_key)
        ),
        commands.SetArchivePolicy(None),
        commands.AddMember(Member(Role.VALIDATOR, 2, 1, create_key("added validator").public_key)),
        commands.RemoveMember(Role.VALIDATOR, 0),
        commands.AddMember(Member(Role.REPLICA, 1, 1, replica_key.public_key, *urls)),
    ):
        driver.send(OPERATOR, request)
    driver.apply(commands.PromoteReplica(1))
    driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, 0))
    return driver.export_lines(replica_key)


if __name__ == "__main__":
    Path(sys.argv[1]).write_bytes(lzma.compress(b"\n".join(create_ledger())))
