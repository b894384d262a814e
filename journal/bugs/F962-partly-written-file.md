# F962: a download into `DATA` ended `contribute`

**Found by** an independent, model-run test of the clients.

**How it showed.** A Cyrillic text was written in blocks of 16 KiB while the device was called. A block ended within a character, and the client stopped with `unexpected end of data`.

**Cause.** After [F826](F826-file-removed-during-reload.md), a load was repeated only if a file changed during it. A partly written pack or file of a custom task, a truncated file with too few examples,
and a briefly missing directory had the same effect.

**Fix.** For every task, a failed load leaves the previous dataset in place, and the device announces no weights. It tries again after each change, for up to an hour.
The error is final after 30 s without a change, or [sooner in a turn](F980-retries-let-a-turn-expire.md). Changes do not extend the 30 s for too few examples. A turn that was already assigned uses the previous dataset's unchanged files.

**Cost.** A real error ends the run 30 s later. A download that stalls for longer still ends it, without a fee. `check`, and the check at the start of `contribute`, report an error at once.

**Tests.** The tests of unfinished files, of a failed reload and of a partly written dataset in `tests/contributor/test_unfinished_files.py`.
