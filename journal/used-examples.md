# Which examples count as used

## Problem

Examples were marked before the submission, because it can be accepted while the process is stopped.
Only the process's memory knew which ones to release. A restart before a rejection left a whole turn's
examples marked, and an overturned or reverted turn never released any.

## Options

They were decided by argument.

| Option | Fault |
|---|---|
| Mark after the verdict | An acceptance while offline leaves the examples unmarked, and reusing them risks the deposit. |
| Store the turn id, and look up its outcome after a restart | A paid turn can leave the lineage with its ancestor, and a restored ledger reuses turn ids. |
| **Store each submission's version number and weights hash, and check them against the lineage** | Chosen. |

One rule covers every outcome, also the undoing of a revert. The file remembers the newest version that
it has checked, so an update reads only the later ones. If that version has left the lineage, it reads
again from the account's first submission.

The update runs at the start and after each turn as holder, and not at each new version, which would
add a read for every waiting contributor. A revert is therefore noticed up to one turn late. Format 1
stored no versions, so its ids stay used.
