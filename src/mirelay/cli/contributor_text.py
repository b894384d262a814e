"""The text that the contributor commands print."""

from __future__ import annotations

from typing import TYPE_CHECKING

from mirelay.contributor.account import AccountStatus
from mirelay.protocol.network import Parameters
from mirelay.protocol.records import Turn, TurnState

if TYPE_CHECKING:
    from mirelay.contributor.practice import PracticeReport


def format_turn(turn: Turn) -> str:
    if (settlement := turn.settlement) is not None:
        return (
            f"Turn {turn.turn_id} {settlement.outcome}: reward {settlement.reward}, refunded "
            f"{settlement.refunded}, forfeited {settlement.forfeited}. {settlement.explanation}"
        )
    if turn.state is TurnState.ACCEPTED:
        return (
            f"Turn {turn.turn_id} accepted as version {turn.version}. The reward and the deposit "
            f"of {turn.deposit} are paid after the challenge window, also while you are offline."
        )
    return f"Turn {turn.turn_id} {turn.state}, with a deposit of {turn.deposit} locked."


def format_status(status: AccountStatus) -> str:
    account, deposit = status.account, status.parameters.deposit
    queue = "no ticket" if account.ticket is None else f"ticket {account.ticket.number}"
    lines = [
        f"Network: {status.network_name}, version {status.version}"
        + (" (paused by the operator)" if status.is_paused else ""),
        f"Account: {account.account_id}",
        f"Balance: {account.balance} credits, and {account.sponsored_balance} sponsored credits",
        f"Queue:   {queue}; {status.ticket_count} tickets in total",
        *map(format_turn, status.recent_turns),
    ]
    has_open_turn = any(turn.settlement is None for turn in status.recent_turns)
    if account.balance + account.sponsored_balance < deposit and not has_open_turn:
        lines.append(
            f"A turn needs a deposit of {deposit} credits. "
            "Redeem a voucher with `mirelay join INVITE --voucher VOUCHER`."
        )
    return "\n".join(lines)


def format_practice_report(report: PracticeReport) -> str:
    lines = [
        f"Practice turn on version {report.version} "
        f"{'passed' if report.has_passed else 'failed'}. {report.message}",
        f"Training: {report.step_count} of {report.full_step_count} steps "
        f"in {report.training_s:.1f} s",
        f"Data:     {report.unused_example_count} unused examples, "
        f"enough for {report.unused_example_count // report.examples_per_turn} turns",
    ]
    if report.has_passed:
        lines.append(f"Upload:   {report.upload_bytes / 1e6:.2f} MB per turn")
    return "\n".join([*lines, _format_stakes(report.parameters)])


def _format_stakes(parameters: Parameters) -> str:
    return (
        f"A turn earns up to {parameters.max_reward} credits and locks a deposit of "
        f"{parameters.deposit}. You lose the deposit if the turn is rejected or overturned, "
        f"{parameters.withdrawal_fee} credits if it is withdrawn after a failed self-check, and "
        f"{parameters.expiry_fee} if this machine goes offline during it."
    )
