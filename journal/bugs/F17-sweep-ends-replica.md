# F17: a client without an account ended any replica

**Found by** an independent, model-run test of the HTTP layer (promise C6).

**How it showed.** A client requested 200 kB, closed its side, and read the rest just as the idle timeout swept its other
connections. The replica exited with `AttributeError: 'NoneType' object has no attribute 'call_soon'`.

**Cause.** The sweep lists expired connections, yields, and aborts each. A transport of asyncio that closes after draining
its buffer drops its loop without counting the connection as lost, so its `abort()` raises. The sweep is in the
replica's task group. Two more callers abort late: the queued reaction to an end of file, and a download that fails.

**Fix.** `Connection.abort` does not touch a socket that has closed, and a download aborts through it. A general
exception handler around the replica's tasks was rejected, because it would also hide damage to the log.

**Cost.** None.

**Test.** `test_abort_after_a_drained_close_is_harmless` in `tests/replica/serving/test_connections.py`.
