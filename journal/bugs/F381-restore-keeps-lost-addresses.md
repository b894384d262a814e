# F381: a restore on the original machines locked the operator out

**Found by** an independent, model-run attempt to break the fix of [F20](F20-revoked-server-certificate.md), with the
reproduction `restore_keeps_lost_addresses`.

**How it showed.** Two replicas moved after the backup, which was then restored on the original machines. All three served, but
`accept-restore` failed with "1 of 3 replicas answered".

**Cause.** A replacement overwrites the stored URL, and a client never adopts the ledger's URL of generation 0, because the
invite may name a proxy.

**Fix.** Both `accept-restore` commands first probe the stored URLs. For a replica that does not answer, they store the ledger's
URL if that replica answers there. Adopting it always would break [F77](F77-restore-before-all-replacements.md), where the
successors run.

**Cost.** Up to two status requests for each replica, and one read, in `accept-restore` only.

**Test.** `tests/end_to_end/test_restored_addresses.py`.

**An independent, model-run attempt to break the fix** found that validators kept the lost addresses, so the loss of the one unmoved replica stopped the chain.
A validator with learned URLs now makes the same probe at its start, which can delay it by the timeout of a silent address. The same test covers it.

**Second fix.** If no stored address answered, nothing supplied the ledger's URLs. A client with a directory now records in `earlier-urls.json` the URLs that each replaced replica had, including that of the genesis entry,
and a validator has those of its configuration. They are tried before the ledger's, by a validator also while it waits for its first response. Only an address that a client never knew needs the new invite.

Two leads had related causes.

- During a proxy's outage, `accept-restore` stored the direct address. A replica that was never replaced now keeps its URL. `test_proxy_outage_stores_no_direct_address` fails without that.
- A revoked server could name other addresses. Each probe now [asks the other replicas first](F20-revoked-server-certificate.md#newcomers), and needs that replica's own certificate.

It costs one more round of probes for each earlier address.

**Regression, fixed.** An independent, model-run attempt to break the second fix found that directories of 6b06b76, which lack that file, no longer tried the ledger's URLs. The file now also names the replicas
that are known to be unreplaced, and only those keep an address that does not answer. The test's case `is_older_release` fails without that.
