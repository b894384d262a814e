# F855: archived versions are lost with the archive (open)

**Found by** a model-run review of the history: promise 1 had gained the words "until the operator archives them".

**Symptom.** After `mirror archive` and the loss of that one store, a saved version's segment gets `storage_unavailable`.

**Cause.** The command exists to delete the replicas' copies. Nothing archives by default.

**Why no fix is possible with one store.** A segment comes from private data, and neither its hash nor later weights determine it. Once the replicas have freed its bytes, only the store has them.
Keeping them is the same as not running the command. Requiring several stores would be a new feature, and was not tried. The store must supply the redundancy.

**Test.** `tests/end_to_end/test_lost_archive.py` is expected to fail.
