# F2244: exclusions from unreleased commits miss copies with typographic characters (no migration)

**Found by** an independent, model-run test of the fix of [F2214](F2214-typographic-copy.md), which caused it.

**Symptom.** After an upgrade from 1a03bedf, a turn used the exact copy of an excluded French text.

**Cause.** The windows changed, but the stored `file_keys` keep the excluded file from being read again.

**Decision.** Only the state directories of unreleased commits have such windows, so there is no migration and no test. After an upgrade from 0.4.0, the same test saw the copy skipped.
