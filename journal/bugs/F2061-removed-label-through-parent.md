# F2061: a removed or corrected label was trained on through the parent directory

**Found by** an independent, model-run test of the fix of F1843 (promise K7). No release had it.

**How it showed.** The user labelled 4 photos in `review photos/inbox` and ran `check photos`. She then removed 2 labels and corrected 2. `contribute photos` published all 4 with the old label.

**Cause.** A scan copies labels into the record of its own path of DATA, where they have priority. A decision changed only the record of the page's path.

**Fix.** A decision changes the label of that photo in every record, as restoring an item already did. That also stops the upload of a running turn that has a photo whose label was removed.
A scan that was copying the old label meanwhile takes the current one, which it reads under the state directory's lock.

**Not built.** A revision number in each label would need no write to other records. But a label is stored by path, so another photo at that path can overwrite the newest revision, and an older copy would apply again.

**Limit.** The records are separate files. A process that is killed between two of those writes has not confirmed the decision, which then applies only under some paths until it is made again.

**Cost.** A label decision reads every record. No format changes.

**Tests.** `tests/contributor/test_labels_across_paths.py`.
