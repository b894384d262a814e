# F470: `--model-directory .` failed only after the download

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** In an empty directory, the export filled it with `model.safetensors`, and then refused it as not empty. This was read, and not run.

**Cause.** Nothing compared the output paths.

**Fix.** `model export` first refuses an output or a code file inside that directory.

**Cost.** None.

**Test.** `contributor/test_export_outputs.py::test_model_directory_that_would_contain_the_output_is_refused`.
