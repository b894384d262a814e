"""Turns each measurement of `mirelay check` into a verdict and a remedy."""

import math
from enum import StrEnum

from rich.filesize import decimal as format_size

from mirelay.contributor.check.practice import PracticeResult
from mirelay.contributor.pacing import MAX_UPLOAD_SHARE, MIN_STEP_COUNT
from mirelay.contributor.requirements import (
    BYTES_PER_UNIT,
    LinkRequirements,
)
from mirelay.protocol.api import Account
from mirelay.protocol.network import Parameters
from mirelay.protocol.types import Message

_MAX_OK_MEMORY_SHARE = 0.9
_MIN_OK_STEP_SHARE = 0.75
_MIN_OK_RATE_FACTOR = 3
_MIN_PACED_SHARE = 0.5  # A download below this share of its paced rate is limited by the link.


class Verdict(StrEnum):
    OK = "ok"
    WARNING = "warning"
    FAILED = "failed"


class Finding(Message, frozen=True):
    topic: str
    verdict: Verdict
    detail: str
    remedy: str | None = None


def _create_finding(
    topic: str, detail: str, remedy: str, *, is_ok: bool, is_usable: bool
) -> Finding:
    if is_ok and is_usable:
        return Finding(topic, Verdict.OK, detail)
    return Finding(topic, Verdict.WARNING if is_usable else Verdict.FAILED, detail, remedy)


def assess_data(result: PracticeResult) -> Finding:
    turn_count = result.unused_example_count // result.examples_per_turn
    detail = (
        f"{result.unused_example_count:,} unused examples, enough for {turn_count:,} turns. "
        f"{result.message}"
    )
    remedy = "Use more varied data of the kind that the network trains on, and check again."
    return _create_finding("Data", detail, remedy, is_ok=True, is_usable=result.has_passed)


def assess_speed(result: PracticeResult, parameters: Parameters) -> Finding:
    step_share, slot_s = result.step_count / result.full_step_count, parameters.slot_ms / 1000
    if result.shortest_turn_s > (timeout_s := parameters.turn_timeout_ms / 1000):
        return Finding(
            "Speed",
            Verdict.FAILED,
            f"The scan of DATA and the fewest steps of a turn need {result.shortest_turn_s:.1f} s "
            f"({timeout_s:g} s allowed).",
            "Use fewer files or a local disk, move files that keep changing out of DATA, plug in, "
            "or allow more --threads. If the task's minimum of examples takes too long, ask the "
            "operator to raise turn_timeout_ms, which `mirelay network activate-rules` does after "
            "an upgrade.",
        )
    min_step_count = min(MIN_STEP_COUNT, result.full_step_count)
    detail = (
        f"{result.step_count} steps ({result.full_step_count} are typical) on {result.backend}, "
        f"in {result.training_s:.1f} s "
        f"({parameters.turn_duration_ms / 1000:g} s allowed), then {result.checking_s:.1f} s to "
        f"encode and check ({slot_s:g} s allowed)."
    )
    remedy = (
        "Plug in, close other programs, or allow more --threads. Fewer steps earn less, a turn "
        f"needs {min_step_count}, and others overtake a slow one."
    )
    return _create_finding(
        "Speed",
        detail,
        remedy,
        is_ok=step_share >= _MIN_OK_STEP_SHARE
        and result.checking_s <= (1 - MAX_UPLOAD_SHARE) * slot_s,
        is_usable=result.step_count >= min_step_count and result.checking_s <= slot_s,
    )


def assess_memory(peak_bytes: int, available_bytes: int, *, is_measured: bool) -> Finding:
    demand = "The peak was" if is_measured else "A turn needs more than"
    return _create_finding(
        "Memory",
        f"{demand} {format_size(peak_bytes)}, of {format_size(available_bytes)} available.",
        "Close other programs. A turn that runs out of memory earns nothing.",
        is_ok=peak_bytes <= _MAX_OK_MEMORY_SHARE * available_bytes,
        is_usable=peak_bytes <= available_bytes,
    )


def assess_disk(required_bytes: int, min_bytes: int, available_bytes: int) -> Finding:
    return _create_finding(
        "Disk",
        f"Up to {format_size(required_bytes)}, of {format_size(available_bytes)} available.",
        "Free some space, move the --directory to another drive, or pass "
        f"--max-disk {math.ceil(min_bytes / 1e7) / 100:g}, which is the minimum.",
        is_ok=required_bytes <= available_bytes,
        is_usable=min_bytes <= available_bytes,
    )


def assess_download(
    bytes_per_s: float | None, requirements: LinkRequirements, paced_bytes_per_s: float = math.inf
) -> Finding:
    minimum, size_bytes = requirements.min_download_bytes_per_s, requirements.snapshot_bytes
    consequence = (
        f"The model currently changes by {format_size(round(requirements.chain_bytes_per_s))} a "
        "second. On a slow link you take long to catch up with it, at no cost."
    )
    finding = _assess_rate("Download", bytes_per_s, minimum, "The model's", size_bytes, consequence)
    if finding.verdict is Verdict.OK or (bytes_per_s or 0) < _MIN_PACED_SHARE * paced_bytes_per_s:
        return finding
    remedy = "The replica is busy, and limited this download, unlike a turn's. Check again later."
    return Finding(finding.topic, Verdict.WARNING, finding.detail, remedy)


def assess_upload(bytes_per_s: float | None, requirements: LinkRequirements) -> Finding:
    minimum, size_bytes = requirements.min_upload_bytes_per_s, requirements.turn_bytes
    consequence = "On a slow link a turn sends fewer bytes, and others can overtake it."
    return _assess_rate("Upload", bytes_per_s, minimum, "A full turn's", size_bytes, consequence)


def _assess_rate(
    topic: str,
    bytes_per_s: float | None,
    minimum: float,
    subject: str,
    size_bytes: int,
    consequence: str,
) -> Finding:
    if bytes_per_s is None:
        return Finding(topic, Verdict.WARNING, "Not measured.", "Check again in a few minutes.")
    unit = BYTES_PER_UNIT["Mbit/s"]
    return _create_finding(
        topic,
        f"{bytes_per_s / unit:,.1f} Mbit/s ({math.ceil(10 * minimum / unit) / 10:g} needed). "
        f"{subject} {format_size(size_bytes)} take {size_bytes / bytes_per_s:,.1f} s.",
        f"Use a faster connection, or raise any --max-{topic.lower()}. {consequence}",
        is_ok=bytes_per_s >= _MIN_OK_RATE_FACTOR * minimum,
        is_usable=bytes_per_s >= minimum,
    )


def assess_credits(account: Account, parameters: Parameters) -> Finding:
    if account.exclusion_reason is not None:
        detail = f"The operator has excluded this account: {account.exclusion_reason!r}"
        return Finding("Credits", Verdict.FAILED, detail, "Ask the operator to readmit it.")
    balance = account.total_balance
    return _create_finding(
        "Credits",
        f"You have {balance}, and a turn locks {parameters.deposit}.",
        "Ask the operator for a voucher, and run `mirelay join INVITE --voucher VOUCHER`.",
        is_ok=balance >= parameters.deposit,
        is_usable=True,
    )


def assess_power(is_on_battery: bool) -> Finding:
    return _create_finding(
        "Power",
        "On battery." if is_on_battery else "Plugged in.",
        "Plug in: `mirelay contribute` takes no turn on battery without --allow-battery.",
        is_ok=not is_on_battery,
        is_usable=True,
    )
