# F2171: a running contributor kept publishing text that an exclusion had come to cover

**Found by** an independent, model-run test of the fix of F2150, which caused it. No release had it.

**Symptom.** The user copied a diary into an excluded directory while `contribute` ran. The later turns were accepted with it. A new process skipped
it.

**Cause.** The dataset was loaded again only for other excluded ids, and that fix had moved the text's windows out of them.

**Fix.** One function compares both.

**Cost.** None.

**Test.** `contributor/test_excluded_text_records.py::test_running_contributor_reloads_for_new_fingerprints`
