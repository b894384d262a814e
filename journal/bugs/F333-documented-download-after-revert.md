# F333: the documented download failed after a revert

**Found by** an independent, model-run test of the clients (promise C19).

**How it showed.** A client that applied every later segment, as docs/protocol.md said, got weights with another hash.

**Cause.** No page explained `restored_version`.

**Fix.** The step explains it. No code changed, so there is no test and no cost. The reproduction follows the old text, and so still fails.
