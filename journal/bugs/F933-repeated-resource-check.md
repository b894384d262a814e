# F933: the check of memory and disk ended a contributor that could have continued

**Found by** a developer, from a lead of an independent, model-run test of the clients.

**How it showed.** On real processes, in two ways. Neither repeated with the fix.
- With a model of 70 MB and a disk 21 MB above the minimum, a called device exited with a lack of disk space after 10 changes of a parameter. It now continued through 34.
- A holder crashed, and other files reduced its free space below the minimum. Its restart was refused, and the turn was voided, since no other device polled. It is now accepted.

**Cause.** The check ran at each preparation, so also after a change of terms and for an assigned turn. It counted the device's own spilled weights and saved submission as unavailable.

**Fix.** Those files count as available. An assigned turn omits the check, because the deposit is already locked and the turn may succeed.
A called device that really lacks memory or space still stops, at no cost.

**Cost.** A resumed turn that does run out of memory or space fails later, with a less specific message.

**Tests.** The last two in `tests/contributor/test_disk_use.py`.
