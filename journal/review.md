# Reviewing, excluding and labelling examples

## Problem

A contributor could not see what a turn would use, could exclude only by patterns of names, and could not give an unlabelled camera roll to a classifier.

## What an exclusion stores

| Option | Failure |
|---|---|
| A pattern of `--exclude` | The index skips copies, so excluding a photo would promote its copy. A renamed file returns. Each path is compared with each pattern. |
| The content's hash | An edited photo returns, the file must be opened to recognize it, and an album's later files are not covered. |
| **The exact path, and the hashes of the item and of its known copies** | Built first. A copy that was re-encoded later was new, so [more is stored now](data-selection.md). |

A record of JSONL has no stable path, so only its hashes count. A text file is one item, because an edit shifts all of its later examples.
Hashes apply under every data path of the state directory, since a user may review a directory and then contribute its parent.
The decisions have a file of their own: `check` rewrites the selection's file after a prompt, which would have lost an exclusion made meanwhile.

## While a turn runs

The contributor compares that file's stamp before each step, upload and submission, and withdraws if a loaded example is excluded. Skipping the
example in later steps would not remove it from the delta. She does not depend on the page's process, and the check also covers a result that was saved before a restart.
That missed patterns and newer files, which [the last check](data-selection.md#the-last-check) covers.

## Labels

A label is stored with the file's size and modification time, so a camera that reuses a name does not inherit it. A hash would need a read of every
photo in each scan, so only candidates are hashed ([F1834](bugs/F1834-reverted-label.md)). Suggestions exist only in memory, and the page sends the class that it showed, so nothing is labelled implicitly.
Labels that merely confirm the model teach it less than corrections do. That effect on pay was not measured.

## The page

The list comes from the readers that a turn uses, so no rule exists twice. That scan is too slow to wait for, so a decision is saved and applied to
the list in memory, and the scan repeats in the background. Pages of 96 cards replace a virtual list. Thumbnails are decoded on request and never stored.
The token is in the path, because a cookie would reach every other port of the machine.

With 20,000 CIFAR-10 photos, half of them unlabelled, on three busy cores, the first start took 24 s and the second 5 s. Four exclusions of 96 photos
showed in Chromium after 0.19 to 0.27 s, while the scan and the suggestions ran. Photos from a camera take longer to index, which was not measured here.
