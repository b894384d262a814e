# F931: the text task trained on Java's EC keys, and on aligned labeled values

**Found by** an independent, model-run test of the clients.

**How it showed.** `check` did not skip P-256 and P-384 keys from Java's `getEncoded`, nor `private_key` with ten spaces before `=`.

**Cause.** The patterns had the lengths of OpenSSL's encodings, which include the public key, and allowed eight blanks after a label.

**Fix.** The second search of [F930](F930-wrapped-keys.md) accepts the shorter PKCS #8 and SEC 1 encodings, and reads each run of blanks as one. `check` now skips every key of that case.

**Cost.** It is included in that of F930.

**Test.** `test_file_with_a_key_is_skipped` in `tests/tasks/test_key_formats.py`, with the keys "without the public key" and "aligned label".
