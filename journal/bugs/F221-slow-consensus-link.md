# F221: a follower on a slow link never received its backlog

**Found by** an independent, model-run test, which saw it once. The developer of consensus reproduced it, and a model-run test
of the core found it again as F314, with the reproduction `slow_link_follower_never_catches_up`.

**Symptom.** A follower restarted about 950 entries behind, on a link of 50 kB/s, and had received none after 60 s. A backlog
of 346 entries arrived in 9 s, which explains why it was rare.

**Cause.** A batch of up to 1 MiB is one WebSocket frame, which takes 20 s at that rate. The receiver allowed 10 s for a frame.
The sender closed the connection after 3 s without a pong, although its ping was waiting behind the batch. Each new connection
started with the same batch.

**Fix.** The receiver uses aiohttp's heartbeat, which any received byte resets, and sends an unsolicited pong each second while
its read loop runs. It closes the socket when that loop ends, so a pong still proves that somebody reads. The same backlog
arrived in 21 s.

**Rejected.** Smaller batches: one entry can have 1 MiB, and a ping waits behind the whole window.

**Cost.** One small frame per second and connection. A receiver drops a silent sender after 3 s instead of 10 s. Only the
receiver needs the upgrade.

**Test.** `tests/consensus/test_slow_link.py`, whose first test fails without the fix. The second checks that a connection that
loses the sender's bytes is still replaced.
