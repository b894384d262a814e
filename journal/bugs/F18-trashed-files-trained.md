# F18: files that were trashed during the wait were trained on

**Found by** an independent, model-run test of real photos and text (promises S4 and B19).

**How it showed.** With every photo in the trash for 20 s, a waiting `contribute` trained two more public versions on them.

**Cause.** A process loaded its dataset once. Text stayed in memory, and photos in a snapshot of the index. A corrected class kept
its old label for the same reason.

**Fix.** The trainer keeps a stamp of each file: path, class, size and both times. It compares them at each call, every 5 s while it is
ready for a turn, and when the session starts, and loads the dataset again if they differ. This covers custom tasks too.

- Scanning only at the call, as first suggested, is not enough: a paused network keeps a device called for any time.
- Scanning only at the session's start would charge a fee for an emptied directory. So the device also checks while it is ready,
  and withdraws its readiness during a reload.
- At the session's start only removed and changed files count, because indexing new ones could outlast the turn.
- Loading the dataset unconditionally was rejected, as it takes seconds for large collections.
- The built-in tasks use their own scan, so that no directory outside the classes is opened.

**Cost.** One directory scan at the start of each turn, and scans for at most a tenth of the time while ready.
A file that is removed after its turn has started is still used in that turn. Files that a custom task reads outside `DATA` are not watched.

**Tests.** `tests/contributor/test_changing_data.py`.

**An independent, model-run attempt to break the fix** found three gaps, each fixed with a test in that file:

- One removed file made the session's start decode every new one, and the turn expired. That reload now decodes nothing.
- Nothing was scanned during the model's download, so an emptied directory cost a fee. The scans now cover the whole call, and one precedes readiness.
- `contribute .` followed its working directory into the trash. The path is now absolute.

Emptying the directory in the last seconds before an assignment still costs the minimum fee.
