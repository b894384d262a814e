# F2239: a contributor that repeated a result was locked out

**Found by** an independent, model-run test of the fix of F1943, which caused it. No release had it.

**Symptom.** A turn was voided. The next one, in a new process on the same parent and data, was overtaken twice. It withdrew, and every later start was refused as an outdated copy.

**Cause.** Training is deterministic, so the second turn repeated the first one's weights hash. Replacing that overtaken result removed the first turn's entry from the record.
The simulated cheaters had shown the same refusal, and were exempted instead.

**Fix.** A replaced entry keeps its hash, and loses only its ids. So the record has every hash that the directory has ever saved.

**Cost.** About 75 bytes in the record for each overtaken result.

**Test.** `contributor/test_examples.py::test_overtaken_result_keeps_its_hash_but_not_its_ids`
