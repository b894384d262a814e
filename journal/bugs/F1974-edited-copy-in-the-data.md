# F1974: an edited copy that was in DATA from the start was trained on too

**Found by** an independent, model-run test of the fix of F1742.

**How it showed.** `draft.txt` and `final.txt` differed by a line at the top. One turn read 2,426 sequences of a text that has 1,213.

**Cause.** Only examples that arrived after a turn were compared, and only with used ones.

**Fix.** An example is left out if all its windows occur earlier in the dataset, at one distance. So is a conversation that another one continues. The first occurrence stays.
Each load also compares all other examples with the used ones.

**Limit.** An example that contains the edit stays, and so do two conversations that only share a reply. They can be in one turn, or in two turns between which nothing was loaded again.
A `next-byte` pack has no text order, so it is not searched for duplicates.

**Cost.** Measured once on the top-level modules of Python 3.11's standard library (4.7 MB, 73,287 sequences of 64 bytes), in CPU time:

| Used examples | Left out, before and now | Search, before and now |
|---|---|---|
| 0 | 0, 4,264 | 0.17 s, 0.45 s |
| 2,000 | 0, 4,854 | 0.13 s, 0.83 s |

A dataset with duplicates repeats the search after each turn.

**Tests.** The two of `tests/contributor/test_used_text.py` that name this id.
