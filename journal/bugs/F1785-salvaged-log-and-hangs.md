# F1785: a salvaged log could not be backed up, a logout crashed `contribute`, and S3 stalled a mirror

**Found by** independent, model-run tests of suspected losses and of connectors.

**Salvaged log.** After an account's second refusal and a salvage, `backup create --offline` demanded a segment that every replica had deleted.
`turn_deferred` releases segments, but was missing from the events that show an entry to be committed. It is now among them, at no cost. The test is
`tests/replica/test_commit_index.py`.
