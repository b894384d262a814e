# F1916: a branched conversation and an edited text file escaped their exclusion

**Found by** a reading during the fix of F1733 (promise K8).

**Cause.** A conversation matched only if it continued or began an excluded one. A text file matched only by its exact content, or for `chat` by its first lines.

**Fix.** A conversation also matches if it shares the messages up to the user's 32nd character, or the 256th of all. A greeting is shorter.
For a text file, an exclusion stores [hashes of its windows](F1937-shorter-copy-of-excluded-text.md) of 32 letters and digits, so wrapping, reordering and insertions hide nothing.
These three limits were chosen by argument.

**Cost.** Excluding one conversation excludes all that start with the same long prompt, and they are listed ([F1979](F1979-saved-prompt-excludes-all.md) limits that). With any exclusion, each load hashes all text files once more.

**Tests.** The last two of `tests/contributor/test_edited_copies.py`.
