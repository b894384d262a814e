"""Promise 4: a turn is paid at most once, after a window that ran in real time with a majority."""

import itertools
import math
from collections.abc import Iterator

from mirelay.simulation.checker.exchanges import select_requests
from mirelay.simulation.checker.ledger_view import Event, LedgerView
from mirelay.simulation.history import Exchange, History, MajorityOutage, Outage

_Observation = tuple[int, bool, float]  # A ledger index, whether it was read, and the instant.
_VoterPeriod = tuple[set[int], float, float]

# The timestamp of an entry may be one clock step older than the entry.
CLOCK_TOLERANCE_S = 0.5
# A leader needs this long to detect that it has lost its majority.
OUTAGE_DETECTION_S = 1.0


def check_single_reward(ledger: LedgerView, history: History) -> Iterator[str]:
    """Rewards leave the pool only through a turn's reservation, when the turn closes as paid."""
    rewarded_turn_ids = set()
    for transfer in ledger.get_events("transfer"):
        source, destination = transfer["source"], transfer["destination"]
        if source == "reward_pool" and not destination.startswith("reserved:"):
            yield f"index {transfer.index} pays {destination} from the pool without a reservation"
        if not source.startswith("reserved:") or destination == "reward_pool":
            continue
        turn_id = int(source.removeprefix("reserved:"))
        if turn_id in rewarded_turn_ids:
            yield f"turn {turn_id} is rewarded again at index {transfer.index}"
        rewarded_turn_ids.add(turn_id)
        closings = ledger.get_turn_events("turn_closed", turn_id)
        if not any(e["outcome"] == "paid" and e.index == transfer.index for e in closings):
            yield f"index {transfer.index} rewards turn {turn_id} without closing it as paid"


def check_payment_conditions(ledger: LedgerView, history: History) -> Iterator[str]:
    for closed in ledger.get_events("turn_closed"):
        if closed["outcome"] == "paid":
            for problem in _find_payment_problems(ledger, closed):
                yield f"turn {closed['turn_id']} was paid at index {closed.index}, but {problem}"


def check_ledger_time(ledger: LedgerView, history: History) -> Iterator[str]:
    """Ledger time never decreases, and advances no more than real time with a majority.

    A read may lag, so it only shows that its entry existed when the response arrived. A write
    shows that its entry did not exist when it was first sent. Between a write and a read of a
    later entry, ledger time can have advanced by at most the time between those two instants.
    """
    for previous, entry in itertools.pairwise(ledger.entries):
        if entry["time_ms"] < previous["time_ms"]:
            yield f"ledger time decreases at index {entry['index']}"
    writes = [
        (ledger.applied_indices[request_id], False, min(attempt.sent_s for attempt in attempts))
        for request_id, attempts in select_requests(history).items()
        if request_id in ledger.applied_indices
    ]
    reads = [
        (exchange.ledger_index, True, exchange.received_s)
        for exchange in history.select_records(Exchange)
        if exchange.ledger_index and exchange.ledger_index <= ledger.last_index
    ]
    outages = find_majority_outages(history, _list_voter_periods(ledger, writes, reads))

    def compute_offset_s(index: int, instant_s: float) -> float:
        outage_s = sum(max(0.0, min(instant_s, end_s) - start_s) for start_s, end_s in outages)
        return float(ledger.get_entry(index)["time_ms"]) / 1000 - (instant_s - outage_s)

    lowest_offset_s, write_index = math.inf, 0
    for index, is_read, instant_s in sorted(writes + reads):
        offset_s = compute_offset_s(index, instant_s)
        if not is_read and offset_s < lowest_offset_s:
            lowest_offset_s, write_index = offset_s, index
        elif is_read and offset_s > lowest_offset_s + CLOCK_TOLERANCE_S:
            yield (
                f"from index {write_index} to index {index}, ledger time advanced "
                f"{offset_s - lowest_offset_s:.1f} s more than real time with a majority"
            )
            lowest_offset_s = math.inf


def _list_voter_periods(
    ledger: LedgerView, writes: list[_Observation], reads: list[_Observation]
) -> list[_VoterPeriod]:
    """Return each set of voters, with the earliest start and the latest end of its term."""
    periods, start_s = [], -math.inf
    for event in ledger.merge_events("member_promoted", "member_removed"):
        end_s = min((at_s for index, _, at_s in reads if index >= event.index), default=math.inf)
        periods.append((ledger.list_members("replica", event.position), start_s, end_s))
        start_s = max([start_s, *(at_s for index, _, at_s in writes if index <= event.index)])
    return [*periods, (ledger.list_members("replica"), start_s, math.inf)]


def find_majority_outages(
    history: History, periods: list[_VoterPeriod]
) -> list[tuple[float, float]]:
    """Return the intervals without a majority, each less the time that detection may take."""
    outages = history.select_records(Outage) + [
        Outage(replica_id, "no_majority", outage.start_s, outage.end_s)
        for outage in history.select_records(MajorityOutage)
        for replica_id in set[int]().union(*(period[0] for period in periods))
    ]
    boundaries = sorted({instant for o in outages for instant in (o.start_s, o.end_s)})
    intervals: list[tuple[float, float]] = []
    for start_s, end_s in itertools.pairwise(boundaries):
        down_ids = {o.replica_id for o in outages if o.start_s <= start_s and end_s <= o.end_s}
        voter_sets = [
            ids for ids, first_s, last_s in periods if first_s < end_s and start_s < last_s
        ]
        if all(2 * len(ids - down_ids) <= len(ids) for ids in voter_sets):
            is_continuation = bool(intervals) and intervals[-1][1] == start_s
            intervals.append((intervals.pop()[0] if is_continuation else start_s, end_s))
    return [(start_s + OUTAGE_DETECTION_S, end_s) for start_s, end_s in intervals]


def _find_payment_problems(ledger: LedgerView, closed: Event) -> Iterator[str]:
    def select_earlier_events(event_type: str) -> list[Event]:
        events = ledger.get_turn_events(event_type, closed["turn_id"])
        return [event for event in events if event.position < closed.position]

    for accepted in select_earlier_events("version_accepted"):
        window_end_ms = max(
            accepted["window_end_ms"],
            accepted.time_ms + ledger.get_terms(closed["turn_id"])["window_ms"],
        )
        if closed.time_ms < window_end_ms:
            yield f"its window ends at {window_end_ms} ms and the time was {closed.time_ms} ms"
    if not select_earlier_events("turn_audited"):
        yield "it had no audit"
    verdicts = {
        e["challenge_id"]: e["is_upheld"] for e in select_earlier_events("challenge_closed")
    }
    for confirmation in select_earlier_events("confirmation_reported"):
        verdicts[confirmation["challenge_id"]] = confirmation["finding"] is not None
    for opened in ledger.get_turn_events("challenge_opened", closed["turn_id"]):
        challenge_id = opened["challenge"]["challenge_id"]
        if verdicts.get(challenge_id) is not False:
            yield f"challenge {challenge_id} had not been dismissed"
