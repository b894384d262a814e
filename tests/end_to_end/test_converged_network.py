"""A network whose model has converged stops assigning turns by itself."""

import json
from fractions import Fraction

import msgspec
import pytest

from mirelay.ledger.rules import pay_formula
from mirelay.protocol import events
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, EventsObserved, History
from tests.smoke.processes import run_python

pytestmark = pytest.mark.slow

# Noise can exceed the product's limit of 1 for hundreds of turns, which would outlast the timeout.
MIN_Z_SCORE = 3
SITE_MODULE = f"""
from fractions import Fraction
from mirelay.ledger.rules import pay_formula
pay_formula._MIN_Z_SCORE = Fraction({MIN_Z_SCORE})
"""


def test_converged_model_pauses_its_network(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SITE_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(pay_formula, "_MIN_Z_SCORE", Fraction(MIN_Z_SCORE))
    arguments = ["scenarios/converged.toml", "--directory", tmp_path / "run", "--json"]
    report = json.loads(run_python("-m", "mirelay", "simulate", *arguments))

    has_gain, waiting_ids = True, set()
    history = History.load(tmp_path / "run" / HISTORY_DIRECTORY_NAME)
    for record in history.select_records(EventsObserved):
        for event in msgspec.convert(record.events, list[events.Event]):
            match event:
                case events.TicketIssued():
                    waiting_ids.add(event.account_id)
                case events.TurnAssigned():
                    assert has_gain
                    waiting_ids.remove(event.account_id)
                case events.TurnAudited():
                    has_gain = pay_formula.has_measurable_gain(event.audit.cohort)
                case events.PauseChanged():
                    pytest.fail("The harness paused the network.")
    assert waiting_ids and not has_gain
    assert report["honest_lost_credits"] == 0
