"""The text that the contributor commands print."""

import shutil
import sys
import textwrap

from mirelay.contributor.account import AccountStatus
from mirelay.contributor.pay_forecast import PayForecast
from mirelay.contributor.terms import (
    describe_closure,
    describe_missing_deposit,
    describe_outdated_client,
)
from mirelay.protocol.evaluations import describe_evaluation
from mirelay.protocol.network import CLIENT_VERSION
from mirelay.protocol.overview import WaitEstimate
from mirelay.protocol.pages import PaySummary
from mirelay.protocol.pay import PayOutlook, describe_pay_outlook
from mirelay.protocol.receipts import Statement, TurnReceipt, create_turn_receipt
from mirelay.protocol.records import Turn, TurnState
from mirelay.protocol.stalls import Stall

_MIN_WIDTH = 40
_MAX_WIDTH = 100
_RECEIPT_INDENT = " " * len("  Evidence: ")


def wrap_text(text: str, first_indent: str, indent: str) -> str:
    width = max(min(shutil.get_terminal_size().columns, _MAX_WIDTH), _MIN_WIDTH)
    return textwrap.fill(
        text, width, initial_indent=first_indent, subsequent_indent=indent, break_on_hyphens=False
    )


def format_turn(turn: Turn, time_ms: int | None = None) -> str:
    """Format the turn's receipt. `time_ms` is the current ledger time, if it is known."""
    return _format_receipt(create_turn_receipt(turn), time_ms)


def _format_receipt(receipt: TurnReceipt, time_ms: int | None) -> str:
    lines = [f"Turn {receipt.turn_id} {receipt.status}: {receipt.summary}"]
    lines.append(f"  Reason:   {receipt.reason}")
    lines += [f"  Evidence: {item}" for item in receipt.evidence]
    lines.append(f"  Amount:   {_format_amounts(receipt)}")
    lines.append(f"  Release:  {_format_release(receipt, time_ms)}")
    lines.append(f"  Next:     {receipt.advice}")
    if sys.stdout.isatty():  # A log file keeps one line per item.
        lines = [wrap_text(line, "", _RECEIPT_INDENT) for line in lines]
    return "\n".join(lines)


def _format_amounts(receipt: TurnReceipt) -> str:
    if receipt.is_final:
        return (
            f"reward {receipt.reward}, refunded {receipt.refunded}, forfeited {receipt.forfeited}"
        )
    if receipt.status in (TurnState.REFUSED, TurnState.DEFERRED):
        return f"no reward, and the whole deposit of {receipt.deposit}"
    reward = (
        "a reward that the audit sets" if receipt.reward is None else f"reward {receipt.reward}"
    )
    return f"the locked deposit of {receipt.deposit} and {reward}, if every check passes"


def _format_release(receipt: TurnReceipt, time_ms: int | None) -> str:
    if receipt.release_ms is None:
        return "one challenge window after acceptance"
    release = f"ledger time {receipt.release_ms / 1000:.1f} s"
    if receipt.is_final:
        return f"settled at {release}"
    if time_ms is not None and time_ms >= receipt.release_ms:
        return "when its remaining checks end, also while you are offline"
    if time_ms is not None:
        release += f" (in {(receipt.release_ms - time_ms) / 1000:.1f} s)"
    return f"not before {release}, also while you are offline"


def format_stall(stall: Stall) -> str:
    warning = "" if stall.is_view_current else " The values shown may be outdated."
    return f"{stall.cause}{warning} [{stall.code}]"


def describe_pay(pay: PaySummary, outlook: PayOutlook | None) -> str:
    if not pay.settled_count:
        return "No turn is settled yet. An ordinary turn earns about a fifth of the maximum."
    text = (
        f"Of this network's last {pay.settled_count} turns, {pay.paid_count} were paid, with a "
        f"mean reward of {pay.rewards / max(pay.paid_count, 1):,.1f}, "
        f"and {pay.forfeit_count} lost the deposit."
    )
    return f"{text} {describe_pay_outlook(outlook)}"


def describe_pay_forecast(forecast: PayForecast) -> str:
    text = (
        f"A turn with {forecast.examples_per_turn:,} of your examples will probably earn "
        f"{forecast.low_reward:,} to {forecast.high_reward:,} credits, and "
        f"{forecast.mean_reward:,} on average, judging by recent turns."
    )
    if forecast.turn_count > 1:
        text += f" At its last scan, your data sufficed for {forecast.turn_count:,} such turns."
    return text


def format_status(status: AccountStatus) -> str:
    """The summary is last, because the receipts fill more than a screen."""
    account, deposit = status.account, status.parameters.deposit
    time_ms = status.time_ms if status.stall is None or status.stall.is_view_current else None
    queue = "no ticket" if account.ticket is None else f"ticket {account.ticket.number}"
    lines = [
        *(f"{_format_receipt(receipt, time_ms)}\n" for receipt in status.receipts),
        f"Network: {status.network_name}, version {status.version}",
        f"Chain:   {format_stall(status.stall) if status.stall else 'Advancing.'}",
        f"Account: {account.account_id}",
        f"Balance: {account.balance} credits, and {account.sponsored_balance} sponsored credits",
        f"Queue:   {queue}; {status.ticket_count} tickets in total",
    ]
    if (position := status.position) and status.wait:
        wait = format_wait(status.wait) if position.is_online else "no turn starts while offline"
        lines.append(f"Wait:    position {position.senior_count + 1:,}; {wait}")
    if turn_ids := ", ".join(map(str, status.undone_turn_ids)):
        lines.append(f"Undone:  the version of turn {turn_ids}. That does not affect payment.")
    if account.exclusion_reason is not None:
        lines.append(f"The operator has excluded this account: {account.exclusion_reason!r}")
    if status.close_reason is not None:
        return "\n".join([*lines, describe_closure(status.close_reason)])
    if status.pay is not None:
        lines.append(wrap_text(describe_pay(status.pay, status.pay_outlook), "Pay:     ", " " * 9))
    if forecast := status.pay_forecast:
        lines.append(wrap_text(describe_pay_forecast(forecast), " " * 9, " " * 9))
    if status.evaluation is not None:
        lines.append(f"Model:   {describe_evaluation(status.evaluation)}")
    if status.parameters.min_client_version > CLIENT_VERSION:
        lines.append(describe_outdated_client(status.parameters.min_client_version))
    has_open_turn = not all(receipt.is_final for receipt in status.receipts)
    if account.total_balance < deposit and not has_open_turn:
        lines.append(describe_missing_deposit(deposit))
    return "\n".join(lines)


def format_statement(statement: Statement) -> str:
    rows = [
        (" ", statement.vouchers, "Vouchers"),
        ("+", statement.rewards, "Rewards"),
        ("+", statement.challenge_awards, "Challenge awards"),
        ("-", statement.forfeited_deposits, "Lost deposits and fees"),
        ("-", statement.forfeited_bonds, "Lost challenge bonds"),
        ("-", statement.withdrawn, "Withdrawn"),
        ("-", statement.locked, "Locked in open turns and challenges"),
        ("=", statement.balance, "Balance"),
        (" ", statement.withdrawable, "Withdrawable now, with `mirelay withdraw`"),
    ]
    width = max(len(str(amount)) for _, amount, _ in rows)
    lines = [f"Account {statement.account_id}"]
    lines += [f"{sign} {amount:>{width}}  {label}" for sign, amount, label in rows]
    if statement.withdrawable < statement.balance:
        lines.append("The rest is sponsored, or is the deposit that a queue ticket reserves.")
    lines += [
        f"Turn {receipt.turn_id} {receipt.status}: {_format_amounts(receipt)}"
        for receipt in statement.recent_receipts
    ]
    return "\n".join(lines)


def format_wait(wait: WaitEstimate) -> str:
    if wait.low_s is None or wait.high_s is None:
        return f"unknown, because {wait.unknown_reason}"
    if not wait.high_s:
        return "none, as nobody else in the queue is online"
    if not wait.low_s:
        return f"probably under {_format_duration(wait.high_s)}"
    return f"probably {_format_duration(wait.low_s)} to {_format_duration(wait.high_s)}"


def _format_duration(duration_s: float) -> str:
    for unit, unit_s in (("days", 86_400), ("h", 3600), ("min", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:.0f} {unit}"
    return f"{duration_s:.0f} s"
