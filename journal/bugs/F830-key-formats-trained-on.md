# F830: the text task trained on private keys in common formats

**Found by** an independent, model-run test of the clients.

**How it showed.** `check` skipped 2 of 23 files with a key. It missed PuTTY, SSH2, age, JWK, WireGuard, minisign, signify, OpenVPN, kubeconfig, other PEM labels and keys without armor.

**Cause.** [F24](F24-key-backup-trained.md) matched only Mirelay's formats and seven armor labels. UTF-16 and the position in the file were no cause.

**Fix.** `tasks/text/secrets.py` has the [documented formats](../../docs/privacy.md#what-is-skipped). `check` now skips all 23. Ids depend only on a sequence's bytes, so they are unchanged.
Validators get a pack, which is not filtered again. If a validator or the operator reads a directory and its hash differs from the committed one, the earlier selections are tried.

**Cost.** The scan makes more passes over each file. A key without any header or label looks like a hash, and is still trained on.

**Tests.** `tests/tasks/test_key_formats.py`. 64 cases fail without the fix.
