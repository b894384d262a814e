# F1785: a salvaged log could not be backed up, a logout crashed `contribute`, and S3 stalled a mirror

**Found by** independent, model-run tests of suspected losses and of connectors.

**Salvaged log.** After an account's second refusal and a salvage, `backup create --offline` demanded a segment that every replica had deleted.
`turn_deferred` releases segments, but was missing from the events that show an entry to be committed. It is now among them, at no cost. The test is
`tests/replica/test_commit_index.py`.

**S3.** One unanswered request stalled `mirror publish --follow` for an hour, because obstore's only timeout had to suffice for the largest object. Each request, page and
chunk now has 60 s, and an upload has its size at 50 kB/s more. A slower link fails. The first version then ended the command, as a rerun of the reproduction showed, so an unanswered
lookup, upload or download is repeated once. The tests are `test_unanswered_request_*` in `tests/operator/test_object_store.py`.

**Logout.** wakepy raises `RuntimeError` if it cannot release an inhibitor, as after the desktop session has ended, and that ended `contribute`. The error is now ignored, at no cost,
and the next turn inhibits sleep again. The test is `test_inhibition_continues_after_a_failed_release` in `tests/contributor/test_machine_limits.py`.
