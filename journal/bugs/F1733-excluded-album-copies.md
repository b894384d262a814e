# F1733: an excluded album was trained on through its copies

**Found by** an independent, model-run test of the contributor's client. In a Google Takeout, excluding `Wedding` left all of its photos in use under
`Photos from 2019`.

**Cause.** The index keeps the first path of each photo, and an exclusion stored the ids of only the items that were listed under the album.
`--exclude` stored no ids.

**Fix.** Every rule stores the content of all files that it covers ([the design](../data-selection.md)). The page lists a photo under each of its
albums.

**Cost.** Excluded files are read once: 2.3 s for 1,000 small photos. Excluding a directory of duplicates excludes the originals too.

**Test.** `test_exclusion_covers_copies_and_survives_a_move` and `test_album_of_copies_is_listed` in `tests/contributor/test_lasting_decisions.py`.
