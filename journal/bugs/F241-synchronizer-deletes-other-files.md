# F241: `WeightsSynchronizer` deleted unrelated files

**Found by** a model's reading of the client, and confirmed by the test below.

**How it showed.** With a directory that also held other files, the synchronizer deleted them once it exceeded its size
limit, and failed on a subdirectory.

**Cause.** Eviction took every entry of the directory for one of its downloads.

**Fix.** It counts and deletes only names of the form that it writes.

**Cost.** None.

**Test.** `client/test_synchronizer_faults.py::test_eviction_spares_files_that_it_did_not_write`.

**Removed tests.** Commit 81908ab9 ("Apply the design review's names") removed `test_eviction_spares_files_that_it_did_not_write`.
