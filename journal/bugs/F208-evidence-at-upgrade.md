# F208: an upgrade dismissed an open, true challenge

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A challenge was open at the upgrade from the first release. That release overturned the turn, and 6b06b76 paid it.

**Cause.** The limit on a trigger's rise went from 5 to 9 for all turns.

**Fix.** A validator uses the rule of the turn's assignment. The upgrade overwrites the `rules_version` of open turns, so it recognizes those
of format 1 by `due_ms == deadline_ms`. All later turns have a positive slack.

**Rejected.** A new field of the turn, which released clients would refuse. The calibration's format, which later turns share until a recalibration.

**Cost.** None.

**Tests.** `tests/validator/test_evidence_terms.py` fails without the fix. `tests/releases/test_open_turns.py` checks the equality on stored turns.
