# F57: re-encoded training photos passed as secret data

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`secret_copies_of_training_photos`).

**Symptom.** `init` reported 94% accuracy on `secret_data`, against about 45% with disjoint data.

**Cause.** `count_shared_examples` compared only hashes.

**Fix.** It also uses `find_copies`, the contributors' test for resized and re-encoded photos. That found 1,040 of the reproduction's
1,050 copies, and one suffices for a refusal. No tolerance was needed: between CIFAR-10's 50,000 training photos and its 10,000
test photos, it found none.

**Cost.** 3 s for those 60,000 photos, at each comparison.

**Test.** `tests/operator/test_final_checks.py::test_reencoded_and_resized_photos_count_as_shared`.
