# F86: a download whose replies were always cut off never ended

**Found by** an independent, model-run test of the client.

**Symptom.** Behind a proxy that closed each connection after 200 kB, `model export` ran for over 100 s and stored nothing.

**Cause.** A partial range was discarded, and every received block restarted the timeout, even a repeated one.

**Fix.** The prefix of a range is a usable response, so the download resumes after it. For every call, only bytes beyond its longest earlier body count as progress.
The timeout alone would have turned the hang into an error, although the file can be had.

**Cost.** None known. The file's hash is verified as before.

**Tests.** `client/test_slow_paths.py::test_download_resumes_after_each_truncated_response` and `test_read_whose_responses_are_always_truncated_times_out`.
Both fail without the fix.
