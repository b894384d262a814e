# U7: a key backup was not encrypted

**Problem.** The backup is made to be mailed or synchronized, and whoever read it controlled the account's credits.

**Fix.** Format 2 encrypts the content of format 1 with libsodium's secret box. Its key is Argon2id of the passphrase, with
3 passes over 256 MiB. The marker lines and the checksum are unchanged, so a wrong passphrase and a damaged text have
different messages, and the scanner of training data still recognizes a backup. Format 1 still restores.

| Without a terminal and without `MIRELAY_PASSPHRASE` | Result |
|---|---|
| Write plaintext, and warn | The leak remains the default in every script. |
| Generate a passphrase, and print it | A script that discards the output keeps a backup that nobody can restore, which shows only after the key is lost. |
| Store a generated one in the state directory | It is lost with the key. |
| **Refuse, and name the variable and `--unencrypted`** | Chosen. It breaks existing scripts, but at once and visibly. |

**Cost.** A forgotten passphrase makes the backup useless.

**Tests.** `tests/contributor/test_key_backup.py`, one of them on a pseudoterminal.
