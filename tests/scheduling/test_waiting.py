import random

import pytest
from msgspec.structs import replace

from mirelay.ledger.overview import create_ledger_overview
from mirelay.protocol.api import DRAW_SIZE, SchedulerStatus, ValidatorStatus
from mirelay.protocol.records import Turn
from mirelay.protocol.stalls import list_stalls
from mirelay.scheduling.waiting import count_turns_ahead, estimate_wait
from tests.scheduling.harness import Harness

CALL_COUNT = 3
INTERVAL_MS = 2000


def simulate_turns_ahead(generator, position, ticket_count):
    """The first called ticket gets each turn, and its owner queues again."""
    queue = list(range(ticket_count))
    called = generator.sample([item for item in queue[:DRAW_SIZE] if item != position], CALL_COUNT)
    while called[0] != position:
        queue.append(queue[-1] + 1)
        queue.remove(called.pop(0))
        while (number := generator.choice(queue[:DRAW_SIZE])) in called:
            pass
        called.append(number)
    return queue[-1] + 1 - ticket_count


@pytest.mark.parametrize(("position", "ticket_count"), [(0, 40), (100, 1000), (600, 1000)])
def test_range_covers_about_eight_of_ten_waits(position, ticket_count):
    generator = random.Random(0)
    low_count, high_count = count_turns_ahead(position, ticket_count, CALL_COUNT)
    counts = [simulate_turns_ahead(generator, position, ticket_count) for _ in range(300)]
    assert 0.72 < sum(low_count <= count <= high_count for count in counts) / len(counts) < 0.88


def compute_wait(
    accepted_count=4, idle_ms=0, is_validator_online=True, jitter_ms=0, **status_fields
):
    ledger = create_ledger_overview(Harness().state)
    turns = tuple(
        Turn(
            index,
            "",
            0,
            "",
            400,
            0,
            index,
            0,
            accepted_ms=index * INTERVAL_MS - index % 2 * jitter_ms,
        )
        for index in range(accepted_count, 0, -1)
    )
    ledger = replace(ledger, recent_turns=turns, status=replace(ledger.status, **status_fields))
    validators = (ValidatorStatus(0, is_validator_online, None, None),)
    time_ms = accepted_count * INTERVAL_MS + idle_ms
    scheduler = SchedulerStatus(validators, 1, 40, 0, time_ms)
    stall = next(iter(list_stalls((), ledger.status, scheduler)), None)
    return estimate_wait(ledger, scheduler, stall, 10), stall and stall.code


def test_deferred_account_is_told_how_many_turns_go_first():
    harness = Harness()
    harness.poll_presence(harness.accounts[1], has_head=False)
    harness.scheduler.presence.record_failures(deferred_id := harness.accounts[0], 2)
    reply = harness.scheduler.create_presence_reply(deferred_id)
    scheduler = SchedulerStatus((ValidatorStatus(0, True, None, None),), 1, 1, 0, 0)
    ledger = create_ledger_overview(harness.state)
    wait = estimate_wait(ledger, scheduler, None, reply.position, reply.deferral)
    assert wait.high_s is None
    assert wait.unknown_reason.endswith("all other tickets go first for 3 more turns")


def test_wait_follows_the_observed_rate():
    wait, _ = compute_wait()
    expected_counts = count_turns_ahead(10, 40, CALL_COUNT)
    assert (wait.low_s, wait.high_s) == tuple(2.0 * count for count in expected_counts)


def test_uneven_intervals_widen_the_range():
    even, _ = compute_wait(accepted_count=9)
    uneven, _ = compute_wait(accepted_count=9, jitter_ms=1500)
    assert 0 < uneven.low_s < even.low_s < even.high_s < uneven.high_s


@pytest.mark.parametrize(
    ("fields", "expected_code", "reason"),
    [
        ({"pause_reason": "Maintenance."}, "paused", "no turn can start"),
        ({"is_validator_online": False}, "no_validator", "no turn can start"),
        ({"audit_backlog": 32}, "audit_backlog", "no turn can start"),
        ({"idle_ms": 60_000}, None, "stalled"),
        ({"accepted_count": 2}, None, "too few turns"),
        ({"ticket_count": 40_000}, None, "still counting"),
    ],
)
def test_wait_is_unknown_without_a_moving_chain(fields, expected_code, reason):
    wait, code = compute_wait(**fields)
    assert (wait.low_s, wait.high_s, code) == (None, None, expected_code)
    assert reason in wait.unknown_reason
