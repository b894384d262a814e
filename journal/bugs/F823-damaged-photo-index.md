# F823: one damaged block of the photo index cost a fee in every run

**Found by** an independent, model-run test of the clients (promises T15 and K23).

**How it showed.** With 4 KiB of zeros among the thumbnails, three runs of `contribute` each passed their checks, crashed in a training step, and paid a fee.

**Cause.** Only an update rebuilt a corrupt index, and it reads no thumbnail.

**Fix.** A thumbnail that cannot be read or decoded comes from its source file, if that still has the indexed content. That also covers damage during the wait.
The start of a command runs SQLite's `quick_check`, and rebuilds the index if that fails.

**Cost.** Each start reads the whole index. A turn with damaged thumbnails has slower steps. Damage that still decodes at the right size is not noticed, and alters that photo.

**Tests.** `tests/tasks/test_damaged_photo_index.py`. All five cases fail without the fix.
