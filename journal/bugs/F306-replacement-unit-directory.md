# F306: the manual did not say where a replacement's unit expects it

**Found by** an independent, model-run test of the operator's tools, as a lead. Reading both texts confirmed it.

**How it showed and cause.** The manual calls the directory `new-replica-2`, and its unit starts `/var/lib/mirelay/replica-2`.

**Fix.** The manual names that destination. Deriving the unit from `--output` was rejected, because the commands for renewing
certificates use the fixed name too.

**Test.** `tests/operator/test_output_paths.py::test_manual_moves_a_replacement_to_the_directory_of_its_unit`.
