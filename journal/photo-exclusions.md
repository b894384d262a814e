# What a picture directory must not contribute

## Problem

The scan skipped only names that start with a dot. `contribute ~/Pictures` therefore trained on a Google
Takeout's `Trash` and on the inside of a `.photoslibrary`.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Detection | Directory names, marker files and Takeout sidecars | Names alone: they are translated, and a sidecar's flags are not |
| An ambiguous name, such as `Bin` | Skip and report it: a skipped album can be renamed, and a leak cannot be undone | Skip it only below `Takeout`: users move and rename exports |
| A class called `trash` | The class directory is exempt, also as a link's target | Exempt the name at any depth: `glass/Trash` is still trash |
| Naming `Trash` explicitly | It is used, and the rules apply below it | Check all ancestors: a dataset in `~/.cache` would be refused |
| Naming a library bundle | Refused, with the advice to export | Read its `originals`: hidden and recently deleted photos are there too |
| A link to a file | The target's directories are checked, except those that also contain the link | Skip all links: git-annex trees and dataset splits consist of links |

A sidecar cannot be found by appending `.json`. Takeout truncates names to 51 characters, moves the `(1)`
of a repeated name, and gives `-edited` copies no sidecar. The scan reads each directory's sidecars instead,
and matches stems.

## Sources and limits

The sidecar names were checked against the issue trackers of PhotoPrism and GooglePhotosTakeoutHelper.
The Synology, QNAP and Windows names were checked against public exclusion lists, including immich-go's,
and `.lrdata` against Adobe's forum. **Most translations and several bundle names are unverified**, and no
real export was available.

Not recognized: a sidecar in another part of a split export,
and a deletion that only a program's database records, outside a bundle.
