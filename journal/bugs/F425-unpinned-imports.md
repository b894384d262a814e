# F425: the pin of a custom task covered neither its own modules nor the example's tokenizer

**Found by** a model-run review of the journal, and reproduced in a test.

**Symptom.** A contributor with another version of the task's package passed the pin if the entry module was unchanged, and trained another model.
The distilgpt2 example used whatever vocabulary the hub had under that name.

**Cause.** The genesis record had the hash of one file.

**Fix.** It also has `import_hashes`, one for each top-level package that is the task's own or lies outside the operator's `site-packages`. Each covers the modules
that `import` statements and a package's `__all__` reach, which are found without running them. Other machines check exactly those packages, wherever they installed them. The example names a commit of the tokenizer.

**Rejected.** Pinning all libraries: torch's builds differ between machines. Folding the imports into `source_hash`: each machine would have to guess which packages the operator counted.

**Cost.** A new optional field. It is omitted when empty, so stored networks keep their id and their pin. Earlier clients cannot join a network that has it.
A module with per-machine settings must now be equal everywhere. Libraries, computed imports, data files and other tasks' downloads are not covered, and cannot be in general.

**Test.** `tests/tasks/test_pinned_imports.py`. The tokenizer's commit was loaded once by hand, because tests have no hub.

An independent, model-run attempt to break the fix named a submodule with `__all__.extend`, which escaped the pin. Calls on `__all__` now count like assignments.
