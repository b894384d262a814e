# F884: the documented renewal loop emptied a certificate

**Found by** a developer, who followed a tester's lead.

**How it showed.** With shell functions as `ssh` and `mirelay`, a failed download or upload destroyed the installed certificate.

**Cause.** The loop in docs/deployment.md ignored exit codes, and truncated the installed file before it had the new content.

**Fix.** It stops at the first failure, and renames a complete upload over the installed file.

**Cost.** A failure can leave `certificate.pem.new`, which a repetition replaces.

**Test.** `tests/operator/test_renewal_loop.py` runs the documented text, and fails without the fix.
