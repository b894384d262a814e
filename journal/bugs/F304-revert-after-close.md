# F304: `revert` changed the model of a closed network

**Found by** an independent, model-run test of the operator's tools, which saw it once. The test below reproduced it.

**How it showed and cause.** Closing is final, but the rule for reverts did not read the closure, and appended a version.

**Fix.** Rules version 3 refuses it. A challenge of an open turn can still overturn that turn.

**Cost.** An operator who finds a backdoor after closing must publish an earlier version with `model export --version`.

**Tests.** The last two of `tests/ledger/test_operator_limits.py`.
