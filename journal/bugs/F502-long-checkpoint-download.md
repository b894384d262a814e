# F502: a replica never obtained a base checkpoint that took over 300 s

**Found by** an independent, model-run test of the core (the reproduction `base_checkpoint_download_restarts_after_300_s`).

**How it showed.** A replica was stopped across `mirror archive`, and returned while the archive was down. Its link needed 330 s for the model, as 19 Mbit/s do
at 200M parameters. It discarded each download shortly before the end, and could not rebuild any version.

**Cause.** The session for peers had aiohttp's default total timeout, and a failed download started from its first byte.

**Fix.** A download has only its own limits for the response and for each chunk. A replica resumes an interrupted one, from a peer or the archive, for as long as each attempt adds bytes.
The other requests of that session have short limits of their own, or carry small bodies.

**Result.** In the reproduction, the replica was current after 844 s. It still downloads a later checkpoint that it could rebuild, while its timeout for the base grows.

**Limit.** An attempt that adds nothing still discards the file. An independent, model-run attempt to break the fix lost half of a download to an outage of 28 s; the next one completed. [F660](F660-outage-discards-checkpoint.md) fixed that.

**Cost.** A slow source that keeps delivering is no longer left for another one.

**Test.** `tests/end_to_end/test_long_downloads.py`. Both tests fail without the fix.
