from mirelay.operator.monitoring.diagnosis import CERTIFICATE_WARNING_S
from mirelay.protocol import api
from tests.ledger.driver import create_genesis

NOW_S = 10**9
BOOKS = api.Books(10**8, 0, 0, 10**8, 0, 0, 0)
VALIDATOR = api.ValidatorStatus(0, True, None, NOW_S + CERTIFICATE_WARNING_S)
REPLICA = api.ReplicaStatus(0, True, True, 0, 1, 9, 9, free_disk_bytes=10**12)
SCHEDULER = api.SchedulerStatus((VALIDATOR,), 0, online_ticket_count=2, ready_count=1)
NETWORK = api.NetworkStatus(
    name="test",
    version=3,
    time_ms=0,
    is_paused=False,
    account_count=2,
    ticket_count=2,
    audit_backlog=4,
    open_turns=(),
    books=BOOKS,
    secret_data_hash="",
    challenge_bond=1,
    open_challenge_count=0,
    pause_reason=None,
    close_reason=None,
    parameters=create_genesis().parameters,
    parameters_revision=0,
)
