"""Prints the progress of `network init` to standard error."""

import click

from mirelay.operator.genesis.phases import Progress

_LINE_INTERVAL_S = 10.0


class PhaseReporter:
    def __init__(self) -> None:
        self._label, self._printed_s = "", 0.0

    def report_progress(self, progress: Progress) -> None:
        label, share, elapsed_s, remaining_s, is_restored = progress
        if is_restored:
            state = "restored from the interrupted run"
        elif share == 1:
            state = f"finished in {elapsed_s:,.0f} s"
        elif label == self._label and elapsed_s < self._printed_s + _LINE_INTERVAL_S:
            return
        elif remaining_s is None:
            state = f"running for {elapsed_s:,.0f} s" if label == self._label else "started"
        else:
            state = f"{share:.0%}, about {remaining_s:,.0f} s left"
        self._label, self._printed_s = label, elapsed_s
        click.echo(f"{label}: {state}", err=True)
