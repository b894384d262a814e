# F930: the text task trained on keys that were wrapped across lines

**Found by** a developer, from a lead of an independent, model-run test of the clients.

**How it showed.** `check` skipped `PrivateKey = VALUE`, but none of four variants: a line break in the value or in the label, a quoted mail, and a YAML block.

**Cause.** Only the markers of armored keys ignored line breaks. Labeled values and keys without armor had to be on one line.

**Fix.** A second search reads the text without its line breaks, JSON's escaped ones, and the indentation, quotation and comment marks around them. `check` skips all five.
A secret directory that was committed with the earlier selection still loads, through `pack_format3_dataset`.

**Cost.** The search of 949 ordinary files (9.6 MB) took 0.54 s instead of 0.19 s, and skipped none of them. A value that other text interrupts, such as line numbers, is still trained on.

**Tests.** The tests of wrapped keys in `tests/tasks/test_key_formats.py`.
