# F16: audits starved a challenge

**Found by** an independent, model-run test of the ledger's rules, scheduler and validators.

**How it showed.** With the only validator at 5% of a core, a valid challenge had no verdict for nine windows. Its overturn
then undid 39 to 48 versions, where one window held about 5.

**Cause.** Every audit outranked every challenge. Assignment resumes at a backlog of 4, so the audits never ran out.

**Fix.** `JobTable.take_job` serves audits and challenges in the order of their arrival. Once the challenged turn's window has
ended, its challenges and their confirmations precede all audits. That depends on the ledger alone, so neither a leader change
nor a queue of invalid challenges of the same turn resets it. A job that a validator has taken before counts as having arrived at
its release. That also fixes F81, in which a validator with a full disk took one confirmation again every second, and so never
released the audits that were reserved for it.

**Rejected.**
- Challenges always first: a challenge that fails on the validator would starve the audits, and stop the chain for one bond.
- No assignment while a challenge is overdue: the same stop, and it needs a rules version.

**Cost.** A saturated validator delays audits by each challenge's duration, which can stop assignment for as long. An audit that
a restart interrupted runs after the other waiting audits. Evaluations still come last. A confirmation that is reserved for an
offline validator still waits `gate_timeout_ms`.

**Tests.** `tests/scheduling/test_job_order.py`; all four fail without the fix. The reproduction `audits_starve_challenge` had its
verdict after 10.9 s and 10 versions, with a window of 10 s. In `failing_confirmation_blocks_audits` the longest gap was 2.1 s instead of about 50 s.
