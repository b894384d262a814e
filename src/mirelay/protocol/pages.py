"""The bodies of `GET /v1/pages/...`: what one page of the dashboard adds to the overview."""

from mirelay.protocol.api import QueueDeferral
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.overview import WaitEstimate
from mirelay.protocol.receipts import Statement, TurnReceipt
from mirelay.protocol.records import Revert, Ticket, Turn, Version
from mirelay.protocol.types import Message

SHORT_ID_LENGTH = 8
ROWS_PER_PAGE = 25


class TurnReward(Message, frozen=True):
    example_count: int
    reward: int  # 0 for a refused turn.


class PaySummary(Message, frozen=True):
    """Totals over the settlements of the recent turns."""

    settled_count: int
    paid_count: int
    rewards: int
    forfeit_count: int
    forfeits: int
    recent_rewards: tuple[TurnReward, ...] = ()  # Newest first. It includes unsettled turns.


class Exclusion(Message, frozen=True):
    account_id: str
    explanation: str


class NetworkPage(Message, frozen=True):
    task_name: str
    task_options_json: str
    invite: str
    pay: PaySummary
    revert_count: int
    reverts: tuple[Revert, ...]  # The newest `ROWS_PER_PAGE`, newest first.
    exclusion_count: int
    exclusions: tuple[Exclusion, ...]  # Any `ROWS_PER_PAGE`.
    link: str = ""
    enrollment: Enrollment = Enrollment()
    sponsored_deposit_count: int = 0  # That remain.
    next_sponsorship_ms: int = 0  # The ledger time before which the hourly limit refuses one.
    enrollment_revision: int | None = None
    is_private: bool = False  # Whether the recipe has `epsilon`.


class TurnPage(Message, frozen=True):
    turn: Turn
    receipt: TurnReceipt
    undone_by: Revert | None  # What inverted its version, or removed it from the lineage.
    is_author_excluded: bool
    remaining_percent: int = 0  # Of its delta, in the head.


class TurnList(Message, frozen=True):
    total_count: int
    turns: tuple[TurnPage, ...]  # Newest first.
    has_older_turns: bool


class VersionPage(Message, frozen=True):
    record: Version
    turn: TurnPage | None  # None for version 0, a restore and an inverse.
    revert: Revert | None  # Set for a restore and an inverse.
    undone_by: Revert | None


class QueuePosition(Message, frozen=True):
    """The leader's view of one ticket."""

    senior_count: int  # Of online tickets.
    is_online: bool
    deferral: QueueDeferral | None = None


class AccountPage(Message, frozen=True):
    statement: Statement
    exclusion_reason: str | None
    ticket: Ticket | None
    pending_turn_id: int | None
    turns: TurnList
    position: QueuePosition | None  # None without a ticket or a reachable leader, like the wait.
    wait: WaitEstimate | None
