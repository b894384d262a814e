# F443: a checkpoint download from a peer was discarded after 300 s

**Found by** an independent, model-run test of the core, with the reproduction `base_checkpoint_download_restarts_after_300_s`.

**Symptom.** A replica that had been stopped across `mirror archive` returned while the archive was down. Its link needed 330 s for the model, and it restarted the download at 85% for ever.

**Cause.** The peers' session has aiohttp's default total timeout, and `append_from_url` did not override it. The other downloads do.

**Fix.** That request has no total timeout. Each chunk keeps its own.

**Not changed.** An interrupted download starts from 0, and after a failure of the base the replica also downloads later checkpoints that it could rebuild. Both cost only time.

**Test.** `tests/replica/test_slow_checkpoint_download.py`, which fails without the fix.
