"""The scores that set the scale of a turn's pay (journal/bugs/F63-scale-of-pay.md)."""

from collections import Counter
from collections.abc import Iterator

from msgspec import UNSET

from mirelay.ledger.rules.pay_scale import PAY_HISTORY_LENGTH, PayScale, derive_pay_scale
from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import ReportAudit
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.records import Audit, Turn

_MIN_QUOTA = 2  # Scores per account.


def compute_reward(state: LedgerState, turn: Turn, report: ReportAudit) -> int:
    scale = _derive_balanced_scale(state, turn.parent_version, turn.rules_version)
    max_reward = state.get_terms(turn).max_reward
    return scale.compute_reward(max_reward, report.score_micros, _get_size_percent(report))


def create_pay_outlook(state: LedgerState) -> PayOutlook | None:
    counts = (audit.example_count or 0 for _, audit in _iterate_audits(state, state.head.version))
    scale = _derive_balanced_scale(state, state.head.version, state.rules_version)
    return scale.create_outlook(next(counts, 0))


def _get_size_percent(audit: Audit | ReportAudit) -> int:
    return 100 if audit.size_percent is UNSET else audit.size_percent


def _derive_balanced_scale(state: LedgerState, last_version: int, rules_version: int) -> PayScale:
    """Use the newest scores, under the lowest quota per account that yields enough of them."""
    counts, ranked_audits = Counter[str](), []
    for account_id, audit in _iterate_audits(state, last_version):
        counts[account_id] += 1
        ranked_audits.append((max(counts[account_id], _MIN_QUOTA), audit))
    ranked_audits.sort(key=lambda item: item[0])
    audits = [audit for _, audit in reversed(ranked_audits)]
    scores_micros = [audit.score_micros or 0 for audit in audits]
    return derive_pay_scale(scores_micros, list(map(_get_size_percent, audits)), rules_version)


def _iterate_audits(state: LedgerState, last_version: int) -> Iterator[tuple[str, Audit]]:
    """Yield each audit with a comparable score, and its turn's account, newest first.

    Scores of earlier rules have no `example_count`, and those of a much smaller sample are lower.
    """
    max_count = 0
    for version in reversed(range(last_version + 1)[-PAY_HISTORY_LENGTH:]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        turn = state.turns[turn_id]
        if turn.audit and (count := turn.audit.example_count) and not turn.is_overturned:
            if 3 * count <= 2 * (max_count := max(max_count, count)):
                return
            yield turn.account_id, turn.audit
