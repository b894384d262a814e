# F1963: one flipped bit in `sketches.sqlite` kept a validator from starting

**Found by** an independent, model-run test of this round's fixes of the validator.

**Symptom.** With the high bit set in one character of the last `weights_hash`, the validator failed with "Could not decode to UTF-8" at each attempt, and never became ready.

**Cause.** Python raises `OperationalError` for undecodable text and for an unknown column, as it does for a full disk. The recorder kept the file after every such error, and gates now need it too.

**Fix.** As for the photo index, only the errors of a full, locked or failing disk keep the file. After any other, it is deleted and rebuilt.

**Cost.** A replay of the chain, as after any other damage.

**Tests.** The last two of `tests/validator/test_delta_recorder.py`.
