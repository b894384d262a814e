# F25: an operator's class name opened a contributor's trash

**Found by** an independent, model-run test of suspected security holes (promise S4).

**How it showed.** On a network with a class `trash`, the 100 photos of an export's own `Trash` were trained on.

**Cause.** A class directory counted as the user's explicit choice, but the operator chooses the class names.

**Fix.** For a contributor, the exclusions also apply to class directories and to links into them. The listed reason says how to
contribute to such a class: name the directory `class-trash`. The operator's own datasets keep the exemption, because she chose both names,
and her secret directory must keep its hash.

Refusing such class names in `network init` was rejected: it protects nobody on an existing network, and waste classifiers need the name.

**Cost.** A contributor who really has such a class renames one directory.

**Tests.** `test_class_name_does_not_open_an_excluded_directory` in `tests/tasks/test_private_files.py`, and
`test_each_call_follows_the_photo_directory` in `tests/contributor/test_changing_data.py`.

**An independent, model-run attempt to break the fix** found that a custom subclass's `load_dataset` was bypassed. Calling it again dropped the contributor's arguments, and a second attempt
trained on the trash through a subclass that only called `super()`. A context variable now carries them past the override (`test_subclass_of_a_photo_task_does_not_open_the_trash`).
