# F381: a restore on the original machines locked the operator out (partly open)

**Found by** an independent, model-run attempt to break the fix of [F20](bug-F20-revoked-server-certificate.md), with the
reproduction `restore_keeps_lost_addresses`.

**How it showed.** Two replicas moved after the backup, which was then restored on the original machines. All three served, but
`accept-restore` failed with "1 of 3 replicas answered".

**Cause.** A replacement overwrites the stored URL, and a client never adopts the ledger's URL of generation 0, because the
invite may name a proxy.

**Fix.** Both `accept-restore` commands first probe the stored URLs. For a replica that does not answer, they store the ledger's
URL if that replica answers there. Adopting it always would break [F77](bug-F77-restore-before-all-replacements.md), where the
successors run.

**What remains.** If no stored address answers, nothing supplies the ledger's URLs, and the old invite is needed. By reading, a
revoked server at a stored address can name other addresses for replicas that are unreachable during `accept-restore`.

**Cost.** Up to two status requests for each replica, and one read, in `accept-restore` only.

**Test.** `tests/end_to_end/test_restored_addresses.py`. The case in which all three replicas had moved is an expected failure.

**An independent, model-run attempt to break the fix** found that validators kept the lost addresses, so the loss of the one unmoved replica stopped the chain.
A validator with learned URLs now makes the same probe at its start, which can delay it by the timeout of a silent address. The same test covers it.
