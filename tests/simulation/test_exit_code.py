"""A run fails if the gate refused many honest turns, even though no promise was violated."""

from contextlib import nullcontext

import click
import msgspec
import pytest

from mirelay.cli.simulation import _report_on_run


class PartialReport(msgspec.Struct):
    honest_refusal_count: int
    honest_submission_count: int
    promise_violations: tuple = ()
    process_failures: tuple = ()


@pytest.mark.parametrize(
    ("counts", "is_failure"),
    [((655, 655), True), ((218, 655), True), ((3, 3), True), ((9, 90), False), ((0, 0), False)],
)
def test_run_fails_after_many_honest_refusals(tmp_path, monkeypatch, counts, is_failure):
    monkeypatch.setattr("mirelay.simulation.report.load_report", lambda _: PartialReport(*counts))
    message = f"refused {counts[0]} of {counts[1]} honest"
    with pytest.raises(click.ClickException, match=message) if is_failure else nullcontext():
        _report_on_run(tmp_path, None, as_json=True)
