# F36: a change of address during an upload cost the turn

**Found by** an independent, model-run test of the record of clients' requests.

**Symptom.** The holder's established connections went silent. Her heartbeats reconnected, but the upload waited for up to 20 s, and
the turn expired for a fee of 100.

**Cause.** `discard_connections` affected only later requests, and a call with a body was never repeated before its timeout.

**Fix.** Two parts, because either can miss the change:

- When a poll succeeds only on a new connection, every attempt that has been silent since then times out and is repeated. That covers
  submissions and reads, also with a single replica.
- The poll that announces the result starts beside the upload, and may open a new connection, so it notices nothing. A chunk that is
  late is therefore also sent on a new connection ([F38](F38-slow-leader-link.md)).

**Rejected.** Cancelling the old attempts as soon as a poll is late. A saturated uplink delays polls too, and the upload would then
never finish. The repetition has to win first, despite its handshake.

**Cost.** A lost packet that delays one poll enough can repeat one chunk.

**Tests.** `client/test_slow_paths.py::test_poll_that_needs_a_new_connection_restarts_other_requests` and
`test_upload_leaves_a_stalled_connection`. Both fail without the fix.
