# F83: viewers of account pages deposed the leader

**Found by** an independent, model-run test of the HTTP layer (promise C6).

**How it showed.** With 2,000 viewers of an account page on the followers, the leader had 843 descriptors and lost an election.

**Cause.** Each view asked the leader for the queue position, over an unbounded pool. Every concurrent view so cost a mutual TLS
handshake on both consensus loops, outside the fair queues.

**Fix.** A follower runs four lookups at a time. A view that waits for 0.5 s gets its page without a position, as it does
without a leader. The timeout ends only the wait: cancelling a running lookup would close its connection, and cause the next handshake.

**Cost.** In such a crowd, some pages lack the position and the estimated wait.

**Test.** `tests/replica/test_position_lookups.py`.
