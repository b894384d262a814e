# F661: blocked output still made `check` and `contribute` ignore some stop signals

**Found by** a developer, from a lead of an independent, model-run attempt to break the fix of [F471](F471-blocked-output-ignores-stop.md).

**How it showed.** With a full pipe as its output, a process kept running after:
- SIGHUP or SIGQUIT, once `contribute --once` had finished;
- SIGTERM just before it finished, or when its cleanup then failed;
- SIGTERM during `check`, or during the first messages of `contribute`.

The lead itself, SIGTERM some time after the end, already ended the process.

**Cause.** The final wait for the output blocked the event loop, and restored the default handlers of only two signals. A signal that the loop had not yet handled was lost.
`check` and the start of `contribute` wrote from the event loop.

**Fix.** The wait is asynchronous, so every stop signal cancels it. It has its limit of 10 s after any cancellation. `check` and the start of `contribute` use the output thread too.

**Cost.** A finished process with blocked output ends 10 s after the signal instead of at once, unless a second one arrives.

**Tests.** The two `test_stop_signal_ends_*` in `tests/contributor/test_terminal.py`. Six of their first eight cases fail without the fix.

**An independent, model-run attempt to break the fix** found two more faults. Both reproductions now pass, and the same file tests them.
- Outside the event loop, during indexing or the report of `check`, SIGINT led to a message or a flush that blocked too. Both commands now end by that signal after their cleanup, so a shell sees 130 instead of 1.
- A task that used `sys.stdout.buffer` crashed `contribute`, and with this fix `check` too, because the queued stream hid that attribute. It now has a binary stream on the same queue.

**All other commands** write from the event loop, so only SIGKILL ended `withdraw`, `challenge` or a server whose write blocked. asyncio's handlers restart such a write.
The first stop signal now also starts a watchdog thread. If standard output or error stays unwritable for 10 s, it exits with 128 plus the signal number.
`check` and `contribute` are exempt while their output is queued, since a turn's result may still be on its way. Outside the loop, an interruption with blocked output exits at once.
Redirecting the output to the null device was rejected: `withdraw` would forget a request whose result nobody saw, and its repetition would pay twice.

That exit skips the cleanup, like SIGKILL, and Windows has no watchdog. A replica and a validator with a full pipe as standard error now end after 10.1 s.
The test of `withdraw` in `test_terminal.py` passes unchanged. `tests/contributor/test_stop_signals.py` has seven more cases, which all fail without the fix.
