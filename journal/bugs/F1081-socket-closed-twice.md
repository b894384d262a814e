# F1081: a reset during a download made asyncio close its socket twice

**Symptom.** A replica logged an `AttributeError` from `_call_connection_lost`. Nothing was lost, but `simulate` exits with 1 after any traceback. It ended one run of
`classification.toml`, and the baseline's run of `masked-photos.toml`, so 0.3.0 has it too.

**Cause.** CPython's socket transport calls `resume_writing` when its buffer drains, and the TLS layer writes at once. If that write fails, the transport schedules its closing, and
then also closes directly, because its buffer is empty.

**Fix.** `Connection` writes in the next iteration of the event loop. Filtering the log was rejected, because it would hide other errors. The internal port uses asyncio's own TLS layer, and could still log it.

**Test.** `tests/replica/serving/test_resumed_writes.py`.
