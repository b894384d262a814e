# F501: the documented upgrade installed nothing

**Found by** an independent, model-run test of the operator's tools (the reproduction `upgrade_install_is_skipped`).

**How it showed.** `pip install -q WHEEL` exited with 0, and left the code of 6b06b76 in place. By reading, every later step of the upgrade then passed too,
and `activate-rules` said that rules version 2 is already active.

**Cause.** Both commits had the version 0.2.0.

**Fix.** This release is 0.3.0. The deployment's commands can be repeated for an upgrade: they remove earlier wheels, which their pattern would match too, and tolerate the existing user.

**Cost.** None.

**Test.** `tests/releases/test_version_number.py`.
