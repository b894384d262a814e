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

## Keys typed ahead

An independent, model-run test of 0.5.0 typed at 30 to 120 ms a key. In 3 of 3 runs labels landed on the next photo, because each decision reloaded the
list, and another tab or an arriving suggestion had changed it. A second tab overwrote labels, and "Exclude this album (76 in this view)" excluded 115 photos.

| Option | Failure |
|---|---|
| Reload, and keep the focus by key (0.5.0) | The focused photo can be gone, and its neighbours change. The user has already read the next three cards. |
| Reload only while no card has the focus (the polls of 0.5.0) | She reads a card, the poll replaces it, and her first arrow key follows. |
| Append new cards behind the remaining ones | A repeated "A, X" excludes photos that nobody has seen. |
| **No response changes the cards** | Chosen. It costs one key, U, when suggestions arrive. The status line and the button's color ask for it. |

A page is an offset, and the next one starts behind the remaining cards, since decided ones have left the list. After the last card the focus goes nowhere,
so surplus keys do nothing.

Each decision also carries what was shown: a photo's size, modification time and label, or an album's number of items in all views. The server refuses it if that
differs, which replaces the special case for confirmations. It also covers a file that a camera has replaced under the same name. The change time is left out, because a rename alters it.

`tests/contributor/test_review_keyboard.py` drives Chromium.
