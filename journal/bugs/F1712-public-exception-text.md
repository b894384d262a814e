# F1712: a validator's exception text was served to anyone

**Found by** an independent, model-run stress test, after a model-made reading of the design.

**Symptom.** After a rotation, a validator read a wrong file. `/v1/scheduler` and `/v1/overview` served the loader's error, with a cell of the secret
file and its path.

**Cause.** Validators reported `str(error)` as their problem, and the status is public. Replicas put the text of storage errors, with their paths,
into refusals and into `repair_error`.

**Fix.** One function describes an error for the public: the system's text for its `errno`, or only its type. A problem with the secret data is a
fixed sentence with the expected hash. The details stay in the process's log.

**Cost.** The operator reads the validator's log for the cause and the path.

**Test.** `tests/replica/test_public_errors.py`, and `tests/validator/test_public_problems.py`.
