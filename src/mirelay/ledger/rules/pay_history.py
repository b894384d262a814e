"""The recent audits that set the scale of a turn's pay (journal/bugs/F63-scale-of-pay.md)."""

from collections import Counter
from collections.abc import Iterator

from mirelay.ledger.rules.pay_formula import (
    MAX_SAMPLE_SIZE,
    PayScale,
    count_history_versions,
    derive_pay_scale,
    has_measurable_gain,
)
from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.pay import LEVEL_MICROS, MAX_LEVEL, MIN_LEVEL, Grade, PayOutlook
from mirelay.protocol.records import Audit, Turn

_MIN_QUOTA = 2  # Audits per account.
_EXAMPLE_FACTOR = 4  # It doubles each level.


def create_grade(audit: Audit | ReportAudit) -> Grade:
    level = min(max((audit.score_micros or 0) // LEVEL_MICROS, MIN_LEVEL), MAX_LEVEL)
    percents = audit.size_percent, audit.agreement_percent, audit.density_percent
    return Grade(level, *(item or 0 for item in percents))


def compute_reward(state: LedgerState, turn: Turn, report: ReportAudit) -> int:
    scale = derive_turn_scale(state, turn, grade := create_grade(report))
    return scale.compute_reward(state.get_terms(turn).max_reward, grade)


def derive_turn_scale(state: LedgerState, turn: Turn, grade: Grade) -> PayScale:
    recent = map(create_grade, _list_recent_audits(state, turn.parent_version))
    return derive_pay_scale([grade, *recent], state.cohort, turn.parent_version)


def _list_recent_audits(state: LedgerState, last_version: int) -> list[Audit]:
    """Return first the newest two of each account, then the third newest of each, and so on."""
    counts, ranked_audits, first_rank_count = Counter[str](), [], 0
    for account_id, audit in _iterate_audits(state, last_version):
        counts[account_id] += 1
        ranked_audits.append((max(counts[account_id], _MIN_QUOTA), audit))
        first_rank_count += counts[account_id] <= _MIN_QUOTA
        if first_rank_count > MAX_SAMPLE_SIZE:  # No older audit would be in the sample.
            break
    return [audit for _, audit in sorted(ranked_audits, key=lambda item: item[0])]


def create_pay_outlook(state: LedgerState) -> PayOutlook | None:
    if not (audits := _list_recent_audits(state, state.head.version)):
        return None if has_measurable_gain(state.cohort) else PayOutlook(True, 0, 0)
    scale = derive_pay_scale([*map(create_grade, audits)], state.cohort, state.head.version)
    if scale.baseline >= 0 and has_measurable_gain(state.cohort):
        return None
    example_count = audits[0].example_count or 0
    return PayOutlook(
        not has_measurable_gain(state.cohort),
        example_count,
        _EXAMPLE_FACTOR * example_count if scale.cohort_factor < 1 else 0,
        scale.compute_reward(state.parameters.max_reward, scale.standard.median._replace(level=0)),
    )


def _iterate_audits(state: LedgerState, last_version: int) -> Iterator[tuple[str, Audit]]:
    """Yield each audit of the current rules, and its turn's account, newest first."""
    for version in reversed(range(last_version + 1)[-count_history_versions(last_version) :]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        turn = state.turns[turn_id]
        if turn.audit and turn.audit.cohort and not turn.is_overturned:
            yield turn.account_id, turn.audit
