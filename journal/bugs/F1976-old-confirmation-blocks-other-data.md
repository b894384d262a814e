# F1976: a confirmation of 0.4.0 emptied an unrelated directory (partly fixed)

**Found by** an independent, model-run test of the fix of F1737, which had introduced it.

**How it showed.** With 0.4.0, a user had confirmed `Camera/CLASS`, and a script contributed `Pictures/CLASS/2020`. After the upgrade, all 1,200 photos were unconfirmed.

**Cause.** A record of 0.4.0 has only the hash of its path. It was taken for that of a renamed directory if the confirmed names existed, and each DATA of a classifier has the same ones.

**Fix.** The thumbnail cache of 0.4.0 has the path. If that directory is still there, the record's confirmations and `--include` apply only to a copy of its files.
Otherwise most confirmed directories must directly contain files, since they were confirmed for those.

**Still open.** Without that cache, as for text or after a deletion, an unrelated directory with files in the same subdirectories looks exactly like a renamed one. It inherits the
confirmations, because the other error would publish unconfirmed files. No rule can separate the two, because the state directory and DATA have the same bytes in both. A lost directory of this release [behaves alike](F1977-renamed-and-replaced-data.md). One `mirelay check` of either directory on a terminal ends that.
Such a record's exclusions deliberately apply to every DATA until then, since their content is not recorded yet.

**Tests.** The two of `tests/contributor/test_other_data_paths.py` that name version 0.4.0, with one xfail case.
