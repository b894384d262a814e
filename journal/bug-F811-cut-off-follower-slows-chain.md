# F811: a follower that is cut off from its peers, but not from clients, slows the chain

**Found by** an independent, model-run test of the core (the reproduction `cut_off_follower_slows_chain`; promises B22 and K6).

**Symptom.** With turns of 2 s, the rate fell from 72 to 16 versions a minute. With the follower killed instead, it went from 84 to 78.

**Probable cause,** from reading the code only. The follower holds a request while it waits for the client's index, and then answers `replica_behind`. Unlike `replica_recovering`, that does not make the client avoid it. A faster hedged read does, but only for 5 s.

**Open.** No fix was tried, for lack of time. Left to try: a replica without a leader refuses at once, and the client records `replica_behind` as a failure. Until then, stop that follower.

**Test.** `tests/client/test_lagging_replica_selection.py` is expected to fail for `replica_behind`. It shows the client's selection, not the chain's rate.
