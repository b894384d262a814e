# F444: a huge `lease_ms` stopped the chain, even after its correction

**Found by** a model-run developer, with contributors of 6b06b76 and `lease_ms` of 10^12.

**Symptom.** No turn started until the contributors were restarted.

**Cause.** The leader told waiting devices to poll again after a quarter of the lease, so they never learned of the correction. The same value kept vanished devices online,
and made a new leader wait that long for the front of the queue.

**Fix.** The heartbeat interval is at most 30 s. A device without a turn is offline at most 120 s after its poll was due. Both are the leader's, so released clients benefit.

**Cost.** More polls with a lease above 120 s, which by default takes turns of over 36 minutes.

**Tests.** The last two of `tests/scheduling/test_parameter_changes.py`, which fail without the fix.
