# F1973: one shared reply made a whole collection used

**Found by** an independent, model-run test of the fix of F1742, which had introduced it.

**How it showed.** 600 conversations ended with the same long reply, and 0.4.0 had used about 100. After the upgrade, or after one `check` of other data, the file had
0 unused examples for ever.

**Cause.** Only examples that the signature file lacked were compared with used ones. After an upgrade or a load of other data, it lacked all of them.
Removing one used example, or adding new ones with the same closing reply, had the same effect.

**Fix.** The comparison no longer depends on when an example arrived. It ignores a reply, first exchange or window that more than 4 different examples of the dataset share.
A used example's own windows do not match its neighbors. The number 4 is a judgment, and was not tuned.

**Limit.** Boilerplate can be published again in each turn. An edited conversation whose only long reply is boilerplate counts as new.

**Cost.** See [F1974](F1974-edited-copy-in-the-data.md).

**Tests.** The two of `tests/contributor/test_used_text.py` that name this id.
