"""Elections, partitions and outages, as each command reports them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from mirelay.cli import activities
from mirelay.cli.contributor_text import format_status
from mirelay.client import overviews
from mirelay.contributor.account import AccountStatus
from mirelay.protocol import api
from mirelay.protocol.overview import LedgerOverview, Overview
from mirelay.protocol.receipts import create_turn_receipt
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.stalls import list_stalls
from mirelay.replica.leadership import GRACE_PERIOD_MS, HANDOFF_GRACE_PERIOD_MS, LeadershipMonitor
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.waiting import estimate_wait
from tests.support.operator.diagnosis import NETWORK, SCHEDULER
from tests.support.operator.diagnosis import REPLICA as LEADER

FOLLOWER = replace(LEADER, replica_id=1, is_leader=False)
CANDIDATE = replace(FOLLOWER, leader_id=None)
LEADERLESS = replace(CANDIDATE, has_recent_leader=False)
UNREADY_LEADER = replace(LEADER, is_leader=False, has_recent_leader=False)
NEW_SCHEDULER = replace(SCHEDULER, validators=(), online_ticket_count=0, is_new_leader=True)
TURN = Turn(1, "", 0, "", 400, 0, 1, 0)


def create_overview(leader=LEADER, source=FOLLOWER, scheduler=SCHEDULER, **status_fields):
    replicas, status = (leader, source, None), replace(NETWORK, **status_fields)
    stall = next(iter(list_stalls(replicas, status, scheduler, source)), None)
    ledger = LedgerOverview(status, (), (), (), ())
    wait = estimate_wait(ledger, scheduler, stall)
    return Overview(1, replicas, scheduler, 0, ledger, stall, wait)


ADVANCING = create_overview()
ELECTION = create_overview(None, CANDIDATE, None)
NO_MAJORITY = create_overview(None, LEADERLESS, None)
NO_VALIDATOR = create_overview(scheduler=replace(SCHEDULER, validators=()))


@pytest.mark.parametrize(
    ("overview", "expected_code"),
    [
        (ELECTION, "leader_pending"),
        (create_overview(None, FOLLOWER, None), "leader_pending"),
        (create_overview(scheduler=NEW_SCHEDULER), "leader_pending"),
        (create_overview(scheduler=NEW_SCHEDULER, ticket_count=0), "leader_pending"),
        (create_overview(scheduler=NEW_SCHEDULER, pause_reason=""), "paused"),
        (NO_VALIDATOR, "no_validator"),
        (NO_MAJORITY, "no_majority"),
        (create_overview(None, LEADERLESS, None, pause_reason=""), "no_majority"),
        (create_overview(UNREADY_LEADER, FOLLOWER, None), "no_majority"),
        (create_overview(source=LEADERLESS), "replica_cut_off"),
        (create_overview(source=replace(FOLLOWER, is_serving=False)), "replica_recovering"),
        (create_overview(scheduler=replace(SCHEDULER, is_clock_stopped=True)), "not_committing"),
    ],
)
def test_stall_has_one_cause_and_no_wait(overview, expected_code):
    assert (overview.stall.code, overview.wait.high_s) == (expected_code, None)


def test_monitor_applies_the_grace_period():
    monitor, clock = LeadershipMonitor(), LedgerClock(7, 0)
    for now_ms, current_clock, is_following, expected in [
        (0, None, False, (False, False, False)),
        (0, None, True, (True, False, False)),
        (GRACE_PERIOD_MS - 1, None, False, (True, False, False)),
        (GRACE_PERIOD_MS, None, False, (False, False, False)),
        (2 * GRACE_PERIOD_MS, clock, False, (True, True, False)),
        (3 * GRACE_PERIOD_MS, clock, False, (True, False, True)),
        (4 * GRACE_PERIOD_MS, LedgerClock(7, 0), False, (True, True, False)),
    ]:
        monitor.record_state(now_ms, current_clock, is_following=is_following)
        flags = (monitor.has_recent_leader, monitor.is_new_leader, monitor.is_clock_stopped)
        assert flags == expected


def test_monitor_tolerates_an_ordinary_handoff():
    monitor = LeadershipMonitor()
    monitor.record_turns(0, 1)
    monitor.record_turns(HANDOFF_GRACE_PERIOD_MS - 1, 0)
    assert monitor.has_recent_turn
    monitor.record_turns(HANDOFF_GRACE_PERIOD_MS, 0)
    assert not monitor.has_recent_turn


LEADER_ID = 2


class ScriptedClient:
    """Returns the overviews in order, and then blocks."""

    replica_ids = range(3)

    def __init__(self, responses):
        self.responses = list(responses)
        self.preferred_ids = []
        self.is_exhausted = asyncio.Event()

    async def get_overview(self, preferred_replica_id=None):
        if not self.responses:
            self.is_exhausted.set()
            await asyncio.sleep(60)
        self.preferred_ids.append(preferred_replica_id)
        return self.responses.pop(0)


@pytest.mark.parametrize(
    ("responses", "expected_ids"),
    [
        ([ADVANCING] * 2, [None, LEADER_ID]),
        ([ELECTION, ELECTION, ADVANCING, ADVANCING], [None, None, None, LEADER_ID]),
        ([NO_MAJORITY, ADVANCING, ADVANCING], [None, 0, LEADER_ID]),
        ([ELECTION, *[NO_MAJORITY] * 3], [None, None, 0, 2]),
    ],
)
async def test_client_outlasts_an_election_and_a_cut_off_replica(
    monkeypatch, responses, expected_ids
):
    monkeypatch.setattr(overviews, "_RETRY_INTERVAL_S", 0)
    monkeypatch.setattr(overviews, "confirm_current_view", AsyncMock(return_value=LEADER_ID))
    client = ScriptedClient(responses)
    assert await overviews.fetch_conclusive_overview(client) == responses[-1]
    assert client.preferred_ids == expected_ids


@pytest.mark.parametrize(
    ("overview", "time_ms", "expected_release", "expected_chain"),
    [
        (ADVANCING, 1000, "9.0 s (in 8.0 s),", "Advancing."),
        (NO_VALIDATOR, 1000, "9.0 s (in 8.0 s),", "jobs. [no_validator]"),
        (NO_VALIDATOR, 9000, "when its remaining checks end", "jobs. [no_validator]"),
        (NO_MAJORITY, 1000, "9.0 s,", "may be outdated. [no_majority]"),
    ],
)
def test_status_counts_down_only_while_ledger_time_runs(
    overview, time_ms, expected_release, expected_chain
):
    receipt = create_turn_receipt(replace(TURN, state=TurnState.ACCEPTED, window_end_ms=9000))
    account = api.Account("", 0, 0, None, (1,))
    fields = ("", "", 1, None, time_ms, None, None, 0, NETWORK.parameters, account, (receipt,))
    text = format_status(AccountStatus(*fields, undone_turn_ids=(), stall=overview.stall))
    assert expected_release in text
    assert expected_chain in text


@pytest.mark.parametrize(
    ("responses", "turn", "silence_ms", "expected"),
    [
        ([ADVANCING, ELECTION], None, 0, "Waiting in the queue"),
        ([NO_VALIDATOR, ELECTION], None, 0, "[no_validator]"),
        ([NO_VALIDATOR, ADVANCING], None, 0, "Waiting in the queue"),
        ([NO_VALIDATOR], TURN, 0, "Turn 1: training."),
        ([NO_VALIDATOR], replace(TURN, state=TurnState.SUBMITTED), 0, "[no_validator]"),
        ([NO_MAJORITY] * 3, TURN, 60_000, "[no_majority]"),
        ([NO_VALIDATOR], None, 60_000, "does not answer"),
    ],
)
async def test_contribute_displays_the_cause(monkeypatch, responses, turn, silence_ms, expected):
    monkeypatch.setattr(activities, "_MIN_OVERVIEW_INTERVAL_S", 0)
    state = api.QueueState.ASSIGNED if turn else api.QueueState.WAITING
    reply, client = api.PresenceReply(state, 0, 0, 3, "", turn=turn), ScriptedClient(responses)
    contributor = SimpleNamespace(
        client=client,
        core=SimpleNamespace(
            reply=reply,
            is_available=True,
            stop_mode=None,
            turn_machine=None,
            has_refusal_since=lambda start_ms: False,
        ),
        head_tracker=SimpleNamespace(synchronizer=SimpleNamespace(missing_bytes=0)),
        estimate_time_ms=lambda: silence_ms,
        upload_progress=None,
        is_too_slow=False,
        is_reload_too_slow=False,
    )
    activity = activities.ContributorActivity(contributor)
    task = asyncio.create_task(activity.refresh_overview())
    await client.is_exhausted.wait()
    task.cancel()
    assert expected in activity.get_activity().headline
