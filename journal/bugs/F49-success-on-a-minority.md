# F49: `network set` succeeded on a minority, and set nothing

**Found by** an independent, model-run check of clients' recorded requests (promise O11).

**How it showed.** An operator who was cut off with two of five replicas set a value that they still had. The command exited with 0, while the ledger had another value.

**Cause.** A result without a commit came from the most advanced replica that answered, which can belong to a minority.

**Fix.** `client/confirmed_reads.py` asks all replicas for their status. If a majority, none of them recovering, follows one leader in the highest
term, no later leader exists, and the client's later reads wait for that leader's applied index. If only the leader's own port is unreachable, they wait for
the longest log of that majority. `Operator.connect` requires this, except for `replace`, which must also work on a stopped ledger and always commits.

Rejected:

- The highest applied index of a majority of followers. They apply an entry only after its acknowledgment.
- The leader's answer alone. A paused or cut-off leader does not yet know its successor.
- A new route with the leader's own confirmation. It would need only one reachable replica, but replicas of 6b06b76 lack it during a rolling upgrade.
- An empty ledger entry for each read.

**Cost.** One status request to each replica for each command. `network parameters` and the like fail, after 30 s, on a machine that reaches no majority.

**Tests.** `tests/client/test_confirmed_reads.py`, and `test_commands_fail_on_a_minority` in `tests/end_to_end/test_outdated_views.py`.
