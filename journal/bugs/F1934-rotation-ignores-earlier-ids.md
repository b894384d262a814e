# F1934: after the upgrade, `rotate-secret` accepted used chat records

**Found by** an independent, model-run test of the fix of [F1844](F1844-misread-data.md), which caused it. No release had it.

**Symptom.** With OpenOrca's fields, the ledger committed to the used secret examples, and in another run to the training data.

**Cause.** Such records now have other ids, and the operator's record of 0.4.0 has the earlier ones. Only the contributor resolved those aliases.

**Fix.** The rotation resolves them too. That alone passed its test but not the reproduction, because the command compared the staged pack, which has no aliases.
It now also compares the original files.

**Cost.** A rotation reads conversations and recordings twice.

**Test.** `test_rotation_refuses_records_that_0_4_0_used` in `tests/operator/test_chat_network.py`, and
`test_rotation_knows_the_ids_of_the_released_format` in `tests/tasks/test_record_fields.py`.
