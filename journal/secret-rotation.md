# Rotating the secret dataset

Replacing the file in place was the first idea. A dataset that reads its files lazily would then mix
two sets within one gate, and report on the new one before the ledger commits to it. Each dataset
therefore has its own path, named by its hash. The validator names its hash in each poll and the leader
refuses an outdated one, so a rotation takes effect at once and such a validator does not count as
online. A job that has already started ends on the old set.

## Appending examples

Pay needs more secret examples as the chain grows, and a rotation refused more than 1% of used ones, so every step from 1,024 to 65,536 would have
discarded all earlier labels.

| Option | Failure |
|---|---|
| Accept any superset of the current dataset | An operator who rotates after a leak, and adds the new files to the old directory, keeps the leaked examples without noticing. That was refused before. |
| Take only the new examples, and merge | A task has no operation that joins two datasets, and the operator's machine need not have the current one. |
| Delete the record of an extended dataset | The validators' files would record it again, and a repeated rotation after a restore would be compared with its own extension. |
| **`--append`, with the whole dataset** | Chosen |

A record lists the datasets that it includes, and only the current one and that list are exempt. So `training_data` and a dataset that an ordinary rotation has
retired stay refused. The dataset must be larger than the current one, and have more than half of it by the estimate of overlap. That catches passing only the new
examples. It is no exact test, because the estimate subtracts chance matches, and samples datasets without ids. A hash that this directory has committed before is not compared again, so lost
rotations can be repeated in their order.

## Skipped files

A rotation with 55 photos in a new `wolf/` exited with 0, and stored the dataset without them. It now prints the report of `init`, for photos, text, chat and speech, and refuses
a subdirectory that is no class. Hidden and programs' directories, such as `.git`, are only listed.

## The quality curve

The dashboard drew one line through 56%, 61% and 66%, although the last point was of another dataset. Deleting the earlier points would blank the curve at each
extension, and a hash in each evaluation would not repair existing ledgers. So the state notes the last evaluated version at each rotation, and the chart leaves a gap there.
An evaluation that is pending at the rotation can end on either dataset, so it stands alone.
