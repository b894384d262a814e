"""The report that `mirelay check` prints."""

import click
from rich.filesize import decimal as format_size

from mirelay.cli.contributor_text import (
    describe_pay,
    describe_pay_forecast,
    format_stall,
    format_wait,
    wrap_text,
)
from mirelay.cli.privacy_text import list_privacy_notices
from mirelay.contributor.check.findings import Finding, Verdict
from mirelay.contributor.check.readiness import ReadinessReport

_COLORS = {Verdict.OK: "green", Verdict.WARNING: "yellow", Verdict.FAILED: "red"}
_FINDING_INDENT = " " * 20


def format_report(report: ReadinessReport) -> str:
    failed_topics = [
        item.topic.lower() for item in report.findings if item.verdict is Verdict.FAILED
    ]
    conclusion = (
        "This machine, link and data will do. Next: `mirelay contribute DATA`, or "
        "`mirelay service install DATA`."
    )
    if failed_topics:
        conclusion = f"Not ready: fix {' and '.join(failed_topics)}, and check again."
    if report.practice is None:
        conclusion += " The practice turn did not run."
    position = f" at position {report.position:,}" if report.position else ""
    wait = f"Your wait{position}: {format_wait(report.wait)}. Waiting is free."
    stall = report.stall
    sections = [
        "\n".join(map(_format_finding, report.findings)),
        _format_section(
            "What you can earn and lose",
            [*_list_payment_terms(report), wait],
        ),
        _format_section("What leaves this machine", _list_disclosures(report)),
        *(
            [_format_section("Why the chain is not advancing", [format_stall(stall)])]
            if stall
            else []
        ),
        click.style(conclusion, bold=True),
    ]
    return "\n\n".join(sections)


def _format_finding(finding: Finding) -> str:
    verdict = click.style(f"{finding.verdict:<8}", fg=_COLORS[finding.verdict])
    paragraphs = [finding.detail, *([f"Remedy: {finding.remedy}"] if finding.remedy else [])]
    text = "\n".join(wrap_text(item, _FINDING_INDENT, _FINDING_INDENT) for item in paragraphs)
    return f"{finding.topic:<10}{verdict}  {text.lstrip()}"


def _format_section(title: str, items: list[str]) -> str:
    lines = (wrap_text(item, "- ", "  ") for item in items)
    return "\n".join([click.style(title, bold=True), *lines])


def _list_payment_terms(report: ReadinessReport) -> list[str]:
    parameters = report.parameters
    return [
        f"A turn locks a deposit of {parameters.deposit} credits. If it is accepted, the deposit "
        f"returns with a reward of up to {parameters.max_reward}, after a challenge window of "
        f"{parameters.window_ms / 1000:,g} s. If it is rejected or overturned, you lose the "
        "deposit.",
        describe_pay(report.pay, report.pay_outlook),
        *([describe_pay_forecast(report.pay_forecast)] if report.pay_forecast else []),
        "The reward grows with the number of new examples in your turn, relative to recent turns. "
        "A small dataset earns less. One of a single class earns little, and can earn 0.",
        "A turn that you stop, that goes offline, that fails its self-check or that is refused "
        "costs nothing. After two of those in a row, the deposit returns later, and others "
        "get their turns first.",
    ]


def _list_disclosures(report: ReadinessReport) -> list[str]:
    return [
        f"In each turn, the change to the model's weights: about {format_size(report.turn_bytes)} "
        "or less.",
        *list_privacy_notices(report.task_name),
        "Signed messages with your account id, a random device id, the client version, hashes of "
        "weights, your progress, and whether you can take a turn. Your turns, their rounded "
        "numbers of examples, and your credits are public. The operator also sees your IP "
        "address, and the versions of Python and of its HTTP library. Each turn sends random "
        "bytes to measure the upload.",
        "Never a file, thumbnail, label, file name or metadata. This check sent only requests "
        "for public data and for your balance, and random bytes to measure the upload.",
    ]
