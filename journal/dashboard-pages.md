# The dashboard's pages

## Problem

The dashboard was a monitor for someone who knew the system. As the link that an operator sends out, it
did not name the task, the terms or the way to join. A turn could not be linked to, a revert's
explanation and exclusions appeared nowhere, an account showed 10 turns without times, and the field for
an account refused the 8 digits that the page itself printed. A refresh replaced each table whose
countdown had changed, and the focus with it.

## Keeping the focus

| Option | Verdict |
|---|---|
| Replace only a panel's changed children | The previous design. A countdown changes its table every second. |
| Stop refreshing while a table has the focus | Not built: the page would say `Live` over old data. |
| Vendor a DOM diffing library | Not built: it would be the only third-party script, with no package manager to update it. |
| Patch the document in place, by key | Chosen, in 35 lines |

Rows are keyed by their turn or version, since new ones arrive at the top and a match by index would
change the target of a focused link. Obsolete nodes are removed before new ones are inserted, because
moving a node blurs it. The first draft copied all attributes, which would have collapsed an expanded
list of classes at each refresh.

## Short ids

Accounts are in a paged hash table, so a prefix needs a scan or a second index. An index would keep every
id resident, which the paging exists to avoid. The scan yields after each 32 pages, one runs at a time,
and the page then continues under the full id. Anyone can generate a key with another's first 32 bits, so
all matches are listed.

CPU time in ms, lowest to highest of 5 runs, on a loaded machine and with all pages in memory:

| Accounts and turns | Scan | Network page | 25 turns |
|---|---|---|---|
| 1,000 | 0.9 to 2.1 | 0.2 to 0.5 | 0.2 to 0.5 |
| 40,000 | 16 to 20 | 0.3 to 0.6 | 0.3 to 0.5 |
| 1,000,000 | 783 to 902 | 0.3 to 0.5 | 0.3 to 0.5 |

The guess for 40,000 was 3 ms. After the measurement, a search without a unique match stopped repeating
with each refresh, and the scan got a pause of 3 ms per batch. With a million accounts, most pages are on
disk, which was not measured, and a paged index by prefix would be the better design.

## Reverts

A revert's explanation was only in its ledger entry, and nothing mapped a version to that entry. The state
now keeps a list of reverts, derived from the existing event. The revert that undid a version is the first
later one that restores an earlier version. A test compares that rule with a walk of the lineage.

## Queue position and times

The rank among all tickets is in every replica's state, but offline tickets are skipped, so it would
disagree with `mirelay contribute`. A follower asks the leader instead. The routes are not under
`/v1/accounts/`, whose answers the workers cache until the next entry.

The ledger has no wall time. Subtracting an age from the browser's clock gives a date that is wrong by the
length of every later outage, so the pages show ages and name the clock.

## The reverse proxy

The docs named four path prefixes and gave no configuration, and downloads were not among them. The test
now runs the block that it extracts from the docs. nginx matches only DNS names and the common name, so a
replica with an IP address is verified by the latter. Pages are addressed by the URL's fragment, so
relative URLs work under any prefix.
