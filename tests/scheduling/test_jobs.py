import pytest

from mirelay.protocol import commands, events
from mirelay.protocol.api import JobKind
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import UnconfirmedFinding
from mirelay.scheduling.jobs import JobTable
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness
from tests.support.findings import HARM
from tests.support.scheduling.jobs import poll_for_job


def create_job_table(*, is_accepted, **parameters):
    """Turn 1 awaits its gate, or was gated by validator 0 and awaits its audit."""
    harness = Harness(**parameters)
    turn = harness.assign_turn(harness.accounts[0])
    (harness.accept_turn if is_accepted else harness.submit_turn)(turn)
    return JobTable(harness.state)


def test_gate_precedes_audit_and_challenge():
    harness = Harness()
    first, second = harness.accounts
    harness.accept_turn(harness.assign_turn(first))
    harness.apply_request(first, commands.OpenChallenge(1, max_bond=100))
    harness.submit_turn(harness.assign_turn(second))
    table = JobTable(harness.state)
    job_ids = [poll_for_job(table, index, 0) for index in range(1, 5)]
    assert job_ids == ["gate-2", "audit-1", "challenge-1", None]


def test_first_audit_goes_to_a_validator_that_does_not_gate():
    table = create_job_table(is_accepted=True)
    table.record_poll(1, None, 0)
    assert [poll_for_job(table, index, 0) for index in range(2)] == [None, "audit-1"]


def test_challenges_of_one_turn_run_in_order_so_that_a_copy_cannot_take_the_award():
    harness = Harness()
    harness.accept_turn(harness.assign_turn(harness.accounts[0]))
    for account_id in harness.accounts:
        harness.apply_request(account_id, commands.OpenChallenge(1, 200, "trigger"))
    table = JobTable(harness.state)
    job_ids = [poll_for_job(table, index, 0) for index in range(1, 4)]
    assert job_ids == ["audit-1", "challenge-1", None]


def create_established_table(**parameters):
    """Validator 0 gates, 1 audits and 2 is idle. Turns 2 and 3 await their audit."""
    harness = Harness(gate_timeout_ms=120_000, **parameters)
    for account_id in [*harness.accounts, harness.accounts[0]]:
        harness.accept_turn(harness.assign_turn(account_id))
        harness.apply_request(account_id, commands.JoinQueue())
        harness.poll_presence(account_id, has_head=False)
    harness.report_audit(harness.state.turns[1])
    table = JobTable(harness.state)
    for index in range(3):
        table.record_poll(index, None, 0)
    return harness, table


def test_audits_wait_for_the_validator_that_has_the_cache_until_it_is_offline():
    _, table = create_established_table()
    assert poll_for_job(table, 1, 0) == "audit-2"
    table.record_poll(1, "audit-2", 50_000)
    assert [poll_for_job(table, index, 53_999) for index in (0, 2)] == [None, None]
    assert [poll_for_job(table, index, 54_000) for index in (0, 2, 3)] == [None, "audit-2", None]


def test_new_leader_keeps_audits_for_a_validator_that_has_not_polled_yet():
    table = JobTable(state := create_established_table()[0].state)
    job_ids = [poll_for_job(table, 2, state.time_ms + delay_ms) for delay_ms in (3999, 4000)]
    assert job_ids == [None, "audit-2"]


def test_gate_is_reserved_only_briefly():
    harness, table = create_established_table()
    harness.submit_turn(harness.assign_turn(harness.accounts[1]))
    assert [poll_for_job(table, 2, time_ms) for time_ms in (0, 249, 250)] == [None, None, "gate-4"]


@pytest.mark.parametrize(("online_indexes", "expected_index"), [((2, 1, 0), 0), ((2, 1), 1)])
def test_gates_stay_on_one_validator_and_fail_over_to_the_auditor(online_indexes, expected_index):
    harness, table = create_established_table()
    for index in online_indexes:
        table.record_poll(index, None, 4000)
    harness.submit_turn(harness.assign_turn(harness.accounts[1]))
    indexes = [index for index in online_indexes if table.take_job(index, 4000, [JobKind.GATE])]
    assert indexes == [expected_index]


@pytest.mark.parametrize(
    ("max_audit_backlog", "last_version", "expected_versions"),
    [(32, 8, [2, None, None]), (32, 17, [2, 9, None]), (32, 18, [2, 9, 17]), (5, 6, [2, 3, 4])],
    ids=["one-block", "second-block", "half-of-the-limit", "limit"],
)
def test_audit_backlog_spreads_over_validators(max_audit_backlog, last_version, expected_versions):
    harness, table = create_established_table(max_audit_backlog=max_audit_backlog)
    while harness.state.head.version < last_version:
        harness.accept_turn(harness.assign_turn(harness.add_account()))
    jobs = [table.take_job(index, 0, [JobKind.AUDIT]) for index in (1, 2, 0)]
    assert [job and job.turn.version for job in jobs] == expected_versions


def test_confirmation_goes_to_the_idle_validator():
    harness, table = create_established_table()
    harness.apply_request(harness.accounts[1], commands.OpenChallenge(1, max_bond=1000))
    harness.state.apply_event(
        events.ChallengeSupported(1, 1, UnconfirmedFinding(0, HARM, harness.state.time_ms))
    )
    job_ids = [poll_for_job(table, index, 0) for index in range(3)]
    assert job_ids == [None, "audit-2", "confirmation-challenge-1"]


def test_poll_for_gates_keeps_the_claim_on_an_audit():
    table = create_job_table(is_accepted=True)
    assert poll_for_job(table, 0, 0) == "audit-1"
    table.record_poll(0, None, 10, [JobKind.GATE])
    assert table.take_job(0, 10, [JobKind.GATE]) is None
    assert table.record_poll(0, "audit-1", 20) is not None


def test_validator_with_the_old_secret_is_refused_and_counts_as_offline():
    harness = Harness()
    table, old_hash = JobTable(harness.state), harness.state.secret_data_hash
    table.record_poll(0, None, 0)
    harness.apply_request(OPERATOR_KEY, commands.RotateSecret("1" * 64))
    with pytest.raises(RequestError, match="secret_outdated"):
        table.require_current_secret(0, old_hash)
    assert not table.list_online_validators(0)
    table.require_current_secret(0, "1" * 64)


def test_only_validator_audits_its_own_verdict():
    assert poll_for_job(create_job_table(is_accepted=True), 0, 0) == "audit-1"


@pytest.mark.parametrize(("job_id", "timeout_ms"), [("gate-1", 1501), ("audit-1", 4000)])
def test_job_of_a_silent_validator_moves_to_another(job_id, timeout_ms):
    table = create_job_table(is_accepted=job_id == "audit-1", gate_timeout_ms=60_000)
    assert poll_for_job(table, 0, 0) == job_id
    assert table.record_poll(0, job_id, 1000).job_id == job_id
    assert poll_for_job(table, 1, 999 + timeout_ms) is None
    assert poll_for_job(table, 1, 1000 + timeout_ms) == job_id
    assert table.record_poll(0, job_id, 1100 + timeout_ms) is None


def test_heartbeats_do_not_keep_an_overdue_job():
    table = create_job_table(is_accepted=True)
    assert poll_for_job(table, 1, 0) == "audit-1"
    assert table.record_poll(1, "audit-1", 2000) is not None
    assert table.record_poll(1, "audit-1", 2001) is None


def test_restarted_validator_releases_its_job():
    table = create_job_table(is_accepted=False)
    assert poll_for_job(table, 0, 0) == "gate-1"
    assert poll_for_job(table, 1, 10) is None
    assert poll_for_job(table, 0, 20) is None
    assert poll_for_job(table, 1, 30) == "gate-1"


@pytest.mark.parametrize(("job_id", "is_kept"), [("gate-1", True), ("gate-7", False)])
def test_validator_keeps_an_open_job_across_a_leader_change(job_id, is_kept):
    table = create_job_table(is_accepted=False)
    assert (table.record_poll(0, job_id, 0) is not None) == is_kept
    assert (poll_for_job(table, 1, 0) is None) == is_kept
