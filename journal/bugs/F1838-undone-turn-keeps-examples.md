# F1838: the examples of an undone turn stayed used

**Found by** an independent, model-run test of the contributor's client. After `network undo`, `contribute` found 0 unused examples of 120.

**Cause.** The lineage still contains a version that an inverse has subtracted.

**Fix.** A submission is released once the inverses in the lineage subtract 100% of it. A new inverse of one of the account's versions makes the
update read from the first submission.

**Cost.** One request for each such inverse.

**Test.** `test_whole_inverse_releases_the_examples`.
