"""Each cause of a stalled chain, starting from a network without findings."""

import pytest
from msgspec.structs import replace

from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.operator.monitoring.health import LedgerStop, NetworkHealth, ReplicaHealth
from mirelay.protocol.pay import PayOutlook
from tests.ledger.driver import MAX_UPLOAD_BYTES
from tests.support.operator.diagnosis import BOOKS, NETWORK, NOW_S, REPLICA, SCHEDULER, VALIDATOR


def list_codes(health):
    """A blocking finding is in upper case."""
    findings = list_findings(health, NOW_S)
    return " ".join(item.code.upper() if item.is_blocking else item.code for item in findings)


@pytest.mark.parametrize(
    ("part", "changes", "expected"),
    [
        ("network", {}, ""),
        ("network", {"pause_reason": "Paused."}, "PAUSED"),
        ("network", {"close_reason": "", "ticket_count": 0}, "CLOSED"),
        ("network", {"books": replace(BOOKS, reward_pool=99)}, "POOL_EMPTY"),
        ("network", {"books": replace(BOOKS, reward_pool=100)}, "pool_low"),
        ("network", {"pay": PayOutlook(False, 1024, 4096)}, "gain_low"),
        ("network", {"pay": PayOutlook(False, 1024, 0)}, ""),
        ("network", {"pay": PayOutlook(True, 1024, 4096)}, "NO_GAIN"),
        ("network", {"parameters": replace(NETWORK.parameters, max_version=3)}, "MAX_VERSION"),
        ("network", {"audit_backlog": 32}, "AUDIT_BACKLOG"),
        ("network", {"ticket_count": 0}, "QUEUE_EMPTY"),
        ("scheduler", {"online_ticket_count": 0}, "NOBODY_ONLINE"),
        ("scheduler", {"ready_count": 0}, "ALL_DOWNLOADING"),
        ("scheduler", {"ready_count": 0, "pending_turn_count": 1}, ""),
        ("scheduler", {"ready_count": 0, "has_recent_turn": True}, ""),
        ("scheduler", {"is_clock_stopped": True}, "NOT_COMMITTING"),
        ("scheduler", {"ready_count": 0, "is_new_leader": True}, "LEADER_PENDING"),
        ("validator", {"is_online": False}, "NO_VALIDATOR validator_offline"),
        ("validator", {"is_online": False, "problem": ""}, "NO_VALIDATOR validator_misconfigured"),
        ("validator", {"certificate_expiry_s": NOW_S - 1}, "certificate_expired"),
        ("replica", {"certificate_expiry_s": NOW_S + 1}, "certificate_expiring"),
        ("replica", {"free_disk_bytes": MAX_UPLOAD_BYTES - 1}, "disk_full"),
        ("replica", {"free_disk_bytes": MAX_UPLOAD_BYTES}, "disk_low"),
    ],
)
def test_cause_is_found(part, changes, expected):
    parts = {"network": NETWORK, "scheduler": SCHEDULER, "validator": VALIDATOR, "replica": REPLICA}
    parts[part] = replace(parts[part], **changes)
    scheduler = replace(parts["scheduler"], validators=(parts["validator"],))
    health = NetworkHealth([ReplicaHealth(0, parts["replica"])], parts["network"], None, scheduler)
    assert list_codes(health) == expected


def test_causes_are_found_without_a_ledger():
    health = NetworkHealth([ReplicaHealth(0, None, "refused")], None, LedgerStop("", ""), None)
    assert list_codes(health) == "NO_MAJORITY replica_unreachable"


@pytest.mark.parametrize(
    ("states", "code", "is_expiry_the_cause"),
    [
        ("valid expired expired", "not_committing", True),
        ("valid expired down", "not_committing", True),
        ("expired expired expired", "no_majority", True),
        ("valid valid expired", "not_committing", False),
        ("valid down down", "no_majority", False),
    ],
)
def test_stall_names_expired_certificates_that_prevent_a_majority(
    states, code, is_expiry_the_cause
):
    """F2104"""
    errors = {"expired": "certificate verify failed: certificate has expired", "down": "refused"}
    status = replace(REPLICA, has_recent_leader=code == "not_committing")
    replicas = [
        ReplicaHealth(index, status if state == "valid" else None, errors.get(state))
        for index, state in enumerate(states.split())
    ]
    scheduler = replace(SCHEDULER, is_clock_stopped=True) if code == "not_committing" else None
    headline = list_findings(NetworkHealth(replicas, None, LedgerStop("", ""), scheduler), NOW_S)[0]
    assert headline.code == code
    assert ("certificate" in headline.cause) is is_expiry_the_cause
    assert ("network renew" in headline.remedy) is is_expiry_the_cause
