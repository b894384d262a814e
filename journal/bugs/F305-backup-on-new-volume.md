# F305: `backup create` refused a new volume

**Found by** an independent, model-run test of the operator's tools, which saw it once. The test below reproduced it.

**How it showed and cause.** A directory with only `lost+found` was "neither empty nor a backup".

**Fix.** That name is ignored, like the two directories that Windows creates on a volume. It costs nothing.

**Test.** `tests/operator/test_output_paths.py::test_new_volume_can_hold_a_backup`.
