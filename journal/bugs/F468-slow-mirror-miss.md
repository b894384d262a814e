# F468: a mirror that answered 404 slowly was never skipped

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** In the test only: it delayed each file of a download.

**Cause.** A miss is normal for new versions, so it never counted as a failure.

**Fix.** A mirror whose miss takes over 1 s is skipped for 300 s, like one that fails.

**Cost.** The replicas serve the files that such a mirror has.

**Test.** `client/test_mirrors.py::test_mirror_whose_misses_are_slow_is_asked_once`.
