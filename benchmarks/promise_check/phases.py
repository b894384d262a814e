"""The fixed sequences of phases. A phase is a barrier: all its nodes must complete it."""

from typing import NamedTuple

from benchmarks.promise_check.network import (
    CONTRIBUTORS,
    LINK_CONTRIBUTORS,
    NODES,
    REPLICAS,
    SERVERS,
    VALIDATORS,
)

BACKUP_REPLICA = REPLICAS[3]
LATE_CONTRIBUTOR = LINK_CONTRIBUTORS[-1]  # The backup lacks its second account.


class Phase(NamedTuple):
    name: str
    nodes: list[str]


PHASES = [
    Phase("start", SERVERS),
    Phase("partition_leader", REPLICAS),
    Phase("partition_leader_in_undo", REPLICAS),
    Phase("contribute", CONTRIBUTORS),
    Phase("pause_majority", REPLICAS[:3]),
    Phase("faults", NODES),
    *(Phase("upgrade", [name]) for name in SERVERS),
    Phase("heal", NODES),
    Phase("reboot", NODES),
    Phase("await_deletion", REPLICAS),
    Phase("erase", REPLICAS[:2] + VALIDATORS),
    Phase("erase", REPLICAS[2:4] + CONTRIBUTORS),
    Phase("erase", REPLICAS[4:]),
    *(Phase("damage_blobs", [name]) for name in REPLICAS),
    Phase("reboot", NODES),
    Phase("back_up", [BACKUP_REPLICA]),
    Phase("create_account", [LATE_CONTRIBUTOR]),
    Phase("withdraw", CONTRIBUTORS),
    Phase("stop", CONTRIBUTORS),
    Phase("isolate", REPLICAS),
    Phase("stop", SERVERS),
    Phase("restore", REPLICAS),
    Phase("accept_restore", VALIDATORS + CONTRIBUTORS),
    Phase("contribute", CONTRIBUTORS),
    Phase("reboot", NODES),
    Phase("withdraw", CONTRIBUTORS),
    Phase("stop", CONTRIBUTORS),
    Phase("isolate", REPLICAS),
    Phase("stop", SERVERS),
]
SERVER_FAULT_PHASES = [
    Phase("start", SERVERS),
    Phase("contribute", CONTRIBUTORS),
    Phase("separate_link_faults", REPLICAS[:1]),
    Phase("sustained_link_faults", REPLICAS[:1]),
    Phase("faults", SERVERS),
    Phase("heal", SERVERS),
    Phase("stop", CONTRIBUTORS),
    Phase("isolate", REPLICAS),
    Phase("stop", SERVERS),
]
