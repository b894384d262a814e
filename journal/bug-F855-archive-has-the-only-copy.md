# F855: archived versions are lost with the archive (open)

**Found by** a model-run review of the history: promise 1 had gained the words "until the operator archives them".

**Symptom.** After `mirror archive` and the loss of that one store, a saved version's segment gets `storage_unavailable`. The chain also needs the archive for 320 turns after a revert to a version in or near it.

**Cause.** The command exists to delete the replicas' copies. Nothing archives by default.

**No fix was built.** Keeping the copies removes the feature, and several archives would be a new one. The store must supply the redundancy.

**Test.** `tests/end_to_end/test_lost_archive.py` is expected to fail.
