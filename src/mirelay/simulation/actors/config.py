"""What the harness tells one actor process to do."""

from mirelay.protocol.types import Message
from mirelay.protocol.vouchers import VoucherToken
from mirelay.simulation.scenario import TaskSettings


class AccountPlan(Message, frozen=True):
    account_id: str
    behavior: str
    share: str  # The entry of a scenario's `machines` that selects the account.
    release_version: int  # The account joins the queue when the head reaches this version.
    queue_position: int  # At version 0, it joins once the queue has this many tickets.
    turn_count: int | None  # None: until the process ends.
    state_directory: str
    data_path: str
    voucher: VoucherToken
    seed: int  # The account's index in the run. Honest accounts come first.
    cpu_speed: float  # A share of one core. It applies to honest accounts.
    colluder: "AccountPlan | None" = None  # Joins the queue after this account's verdict.
    # Of the last contributor of a process, which then announces that its collections are served.
    stage_voucher: VoucherToken | None = None


class ActorConfig(Message, frozen=True, kw_only=True):
    name: str
    task: TaskSettings
    is_pool_member: bool  # Its accounts run one after another, and each leaves after one turn.
    min_step_s: float
    slot_pipe_path: str | None  # With faults: where honest accounts report their slots.
    accounts: tuple[AccountPlan, ...]  # In the order of `release_version`.
