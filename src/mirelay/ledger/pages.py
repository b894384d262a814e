"""The ledger's part of each dashboard page. No page reads all turns or all versions."""

import bisect
import itertools
from collections.abc import Sequence

from msgspec import UNSET

from mirelay.ledger.overview import list_newest_turns
from mirelay.ledger.rules.sponsorship import compute_next_redemption_ms, count_remaining_deposits
from mirelay.ledger.rules.undoing import compute_remaining_percent
from mirelay.ledger.state import LedgerState
from mirelay.protocol import pages
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.links import encode_link
from mirelay.protocol.network import Role, arrange_by_index
from mirelay.protocol.receipts import create_turn_receipt
from mirelay.protocol.records import Revert, Version
from mirelay.protocol.tokens import Invite, encode_invite

_RECENT_REWARD_COUNT = 64


def create_invite(state: LedgerState, ca_pem: str) -> Invite:
    urls = {i: state.members[Role.REPLICA, i].url or "" for i in state.list_indexes(Role.REPLICA)}
    return Invite(state.network_id, ca_pem, arrange_by_index(urls, ""))


def create_network_page(state: LedgerState, ca_pem: str) -> pages.NetworkPage:
    invite = create_invite(state, ca_pem)
    exclusions = itertools.islice(state.exclusions.items(), pages.ROWS_PER_PAGE)
    return pages.NetworkPage(
        task_name=state.genesis.task.name,
        task_options_json=state.genesis.task.options_json,
        invite=encode_invite(invite),
        link=encode_link(invite),
        enrollment=state.enrollment,
        enrollment_revision=state.enrollment_revision,
        sponsored_deposit_count=count_remaining_deposits(state),
        next_sponsorship_ms=compute_next_redemption_ms(state),
        is_private=state.recipe_history[-1].epsilon is not None,
        pay=_summarize_pay(state),
        revert_count=len(state.reverts),
        reverts=tuple(reversed(state.reverts[-pages.ROWS_PER_PAGE :])),
        exclusion_count=len(state.exclusions),
        exclusions=tuple(itertools.starmap(pages.Exclusion, exclusions)),
    )


def _summarize_pay(state: LedgerState) -> pages.PaySummary:
    turns = list_newest_turns(state)
    recent_rewards = (
        pages.TurnReward(turn.submission.example_count, turn.reward or 0)
        for turn in turns
        if turn.submission and turn.submission.example_count is not UNSET
        if turn.audit or turn.refusal
    )
    settlements = [turn.settlement for turn in turns if turn.settlement]
    rewards = [item.reward for item in settlements if item.reward]
    forfeits = [item.forfeited for item in settlements if item.outcome.is_forfeiture]
    return pages.PaySummary(
        settled_count=len(settlements),
        paid_count=len(rewards),
        rewards=sum(rewards),
        forfeit_count=len(forfeits),
        forfeits=sum(forfeits),
        recent_rewards=tuple(itertools.islice(recent_rewards, _RECENT_REWARD_COUNT)),
    )


def create_turn_page(state: LedgerState, turn_id: int) -> pages.TurnPage:
    turn, undone_by, percent = state.get_turn(turn_id), None, 0
    if turn.version is not None:
        undone_by = _find_undoing_revert(state, state.versions[turn.version])
        percent = compute_remaining_percent(state, turn.version)
    is_author_excluded = turn.account_id in state.exclusions
    return pages.TurnPage(turn, create_turn_receipt(turn), undone_by, is_author_excluded, percent)


def create_turn_list(
    state: LedgerState, turn_ids: Sequence[int], before_turn_id: int
) -> pages.TurnList:
    """Return the last of the ascending `turn_ids` that are below `before_turn_id`."""
    stop = bisect.bisect_left(turn_ids, before_turn_id)
    start = max(stop - pages.ROWS_PER_PAGE, 0)
    turns = (create_turn_page(state, item) for item in reversed(turn_ids[start:stop]))
    return pages.TurnList(len(turn_ids), tuple(turns), has_older_turns=start > 0)


def create_version_page(state: LedgerState, version: int) -> pages.VersionPage:
    if version > state.head.version:
        raise RequestError(
            ErrorCode.NOT_FOUND, f"Version {version} is above the head {state.head.version}."
        )
    record = state.versions[version]
    turn = None if record.turn_id is None else create_turn_page(state, record.turn_id)
    revert = None
    if version and turn is None:
        revert = next(state.iterate_reverts_after(version - 1))
    return pages.VersionPage(record, turn, revert, _find_undoing_revert(state, record))


def _find_undoing_revert(state: LedgerState, record: Version) -> Revert | None:
    """Return the restore that removed `record` from the lineage, or else its newest inverse."""
    for revert in state.iterate_reverts_after(record.version):
        if revert.restored_version is not None and revert.restored_version < record.source_version:
            return revert
    return next(reversed(state.list_inverses_of(record.version)), None)
